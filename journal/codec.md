# The codec

Rates are measured with `codec_benchmark`, in Gbit/s of payload per core.

## Problem

A console must fill 2.5 Gbit/s within one core, with AVX2 only, and SHA-256 and the system calls need most of that core.
Dense decoding runs at 8-9 Gbit/s on such a CPU. The simulator needs decoders for 80,000 consoles.

## Eliminate coefficients, multiply payloads once

The decoder copies each payload into the buffer of the finished generation and keeps a tableau on coefficients only. A
source segment needs no row and no arithmetic. A coded slice adds one row of 32 bytes, and the pivot exchange stores the
inverse in the columns that are already eliminated. At full rank the rows are the decoding matrix, and one product computes
only the missing segments. I did not build a decoder that eliminates payloads on arrival: it needs a read-modify-write pass
over a slice per row operation, where the product keeps its sums in registers.

| Coded slices | 0% | 1% | 5% | 10% | 100% |
|---|---|---|---|---|---|
| Own AVX2 kernel | 179 | 155 | 82 | 56 | 9.2 |
| ISA-L 2.30 with scalar row operations | 178 | 129 | 67 | 48 | 4.3 |
| GFNI, on another, busy machine | 253 | 225 | 162 | 129 | 26.7 |

The rows are medians of three runs. Sending source segments first gains more than any kernel:
at 5% loss the console decodes 9 times faster than with dense slices.

A source segment can arrive for a slot that a repair already occupies. Treating it as a coded slice would make every later
segment coded too. The repair moves to another slot instead, for one copy.

Seeded coefficients have no zero factor, so any repair completes a stripe that lacks one segment.

## Kernels

The first AVX2 kernel called ISA-L. Most products have one to three rows, and ISA-L needs its tables copied for each call.
A tile of 4 rows by 64 bytes that reads one shared table encodes a single slice at 4.9 instead of 2.4 Gbit/s. It is slower
for 4 slices from DRAM, 3.4 against 4.6. ISA-L remains the portable kernel.

A single repair from DRAM reads 37 KB and takes 4-7 us with either kernel. Prefetching all 32 rows first changed nothing
(1.6-2.0 against 1.7-2.0 Gbit/s, three alternating runs on a busy machine), so I removed it.

## Identifying corrupt slices

Payloads are not kept. Each innovative slice is a slice of the decoded generation, so its error is its coefficients applied
to the difference from the correct generation. That fails if the padding of a short last segment is zeroed first: correct
coded slices then differ too. The decoder saves the decoded padding for this purpose.
