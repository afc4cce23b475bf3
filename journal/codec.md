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

## Reading a stripe from memory

With the AVX2 kernel, repairs were 26% of a router's time under `paced-250`, against 6% with GFNI. A tile of 64 bytes read one cache line from each of 32
slots. The slots are 8 KiB apart, so they evict each other from an L1 cache of 8 ways, and they are too many streams for the hardware prefetcher.
The lookup kernels now read 4 slots from start to end, add them to sums in the L1 cache, and prefetch the next 4. On a busy Zen 5 machine, one slice from
memory ran at 0.5-0.7 Gbit/s before, 1.0-1.2 with 8 slots, 1.3-1.5 with 4 and no prefetch, and 1.5-2.2 with it.

| AVX2 on an idle Zen 3 machine, 2 runs | 1 slice: cache / memory | 4 slices | 32 slices | Decoding 0 / 5 / 100% coded slices |
|---|---|---|---|---|
| `3e2d03f`, with ISA-L | 5.0 / 1.5 | 11.2 / 3.6 | 11.2 / 10.2 | 185 / 87 / 9.2 |
| `690014b` | 7.4 / 2.4 | 11.3 / 7.6 | 11.5 / 10.8 | 155 / 91 / 9.3 |

So the [suspected loss](client-library.md#the-cost-on-linux) for 32 slices does not exist in this kernel. Decoding without coded slices uses no kernel;
the probable cause of its loss is the decoder's prefetch, which this benchmark's cached buffer does not need.
