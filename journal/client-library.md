# One client library for three platforms

A launcher had to ship librankcast with OpenSSL, ISA-L, fmt, spdlog and zstd, and ran only on Linux x86-64.

## Where the platform interface cuts

| Option | Result |
|---|---|
| Socket primitives for every platform | Not built. The router's batching and offloads would have to pass through them, or the loop would exist twice |
| The whole event loop per platform | Not built. Each port would repeat the task queue, the timers and TLS |
| `NodeLoop` with two subclasses | Chosen. Linux keeps its batched UDP path, with two virtual calls per iteration. Other platforms implement `SocketDriver` |

## Dependencies

Debian has archives of OpenSSL and zstd, but none of ISA-L, fmt or spdlog. The client's few log calls became `base/log.hpp`. One file instantiates fmt.

ISA-L supplied a field multiplication, a fallback kernel and CRC-32C. Building it from source would have made the ordinary build need a source package and
an assembler. Keeping it only in the daemons would have left two implementations. The AVX2 kernel became a template for SSSE3 and NEON, and the CRC is ours.
Nanoseconds per call on an AMD EPYC with AVX-512, the best of 15 runs, with equal results:

| Bytes | Table | 3 streams of `crc32` | VPCLMULQDQ | ISA-L 2.30, `crc32` | ISA-L 2.30, its own choice |
|---|---|---|---|---|---|
| 60 | 114 | 6.5 | 6.6 | 8.3 | 6.1 |
| 1,228 | 2,605 | 42 | 22 | 52 | 51 |
| 262,143 | 568,646 | 11,398 | 5,811 | 9,455 | 5,453 |

Packets are faster, and large blocks are 7% to 21% slower.

The static library is one relocatable object with localized symbols. The first attempt left about 50 GNU unique symbols and one common symbol global,
which `objcopy` skips silently.

## What the emulators and the conformance test found

- libstdc++ 12.2 for Windows decodes narrow paths in the C locale, and encodes them as UTF-8. A fetch succeeded with wrong file names. The first guess,
  that `path::string()` returns the original bytes, was wrong. The build now corrects one line of the header, and the platform checks the conversion.
- Wine reports volume 0 for an open file after its rename, so the identity check of a commit failed. The file keeps the value from its opening.
- CLI11 on Windows takes `/game/1` for an option.
- Wine did not refuse an unassigned source address in the expected way, so the contract requires that only for an unknown interface.
- Read from the code, not observed: with pages of 16 or 64 KiB, as some ARM64 kernels have, `MADV_DONTNEED` would round up into the next coding buffer.

## Cross dependencies

Multiarch packages must have the versions of the native ones, so installing them can upgrade the host. The scripts use private package lists, and unpack
into the build directory. The Windows libraries compile from source in 47 s on a shared machine, with 4.5 minutes of CPU time.

## The cost on Linux

Three alternating runs on a shared machine, of real processes. The ranges overlap, but the AVX2 encoder's median is 17% lower, which needs an idle machine to confirm.

| Measurement | Before | After |
|---|---|---|
| `measure_fast_link 600000000`, client cores at 2.1 Gbit/s | 0.60, 0.52, 0.53 | 0.48, 0.44, 0.51 |
| The same with the AVX2 kernel | 0.54, 0.52, 0.63 | 0.56, 0.48, 0.53 |
| `codec_benchmark`, AVX2, encoding 32 slices from cache, Gbit/s | 17.7, 17.9, 15.8 | 14.0, 14.7, 16.4 |
| The same, decoding only coded slices | 12.4, 14.7, 12.3 | 15.1, 12.6, 14.2 |
