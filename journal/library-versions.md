# Assumptions about libraries

## ISA-L's tables

The `avx2` and `portable` kernels filled their nibble tables with `gf_vect_mul_init`, and also passed copies to
`ec_encode_data`. ISA-L 2.32 documents only the size of those tables, and selects their format by CPU.

| ISA-L, on a CPU with GFNI | Failures among 68 coding tests with the old kernels, `RANKCAST_CODING_KERNEL` = `gfni`, `avx2`, `portable` | Now |
|---|---|---|
| 2.31.1 from conda-forge | 0, 0, 0 | 0 |
| 2.32.1 from conda-forge | 3, 57, 43 | 0 |

I expected 2.31 to fail too. conda-forge's builds of 2.31.0 and 2.31.1 contain no GFNI instruction (`objdump -d`), so they
cannot show the fault. A build of 2.31 with GFNI is untested. Neither can a CPU without GFNI show it; the script warns there.

The nibble tables now come from `gf_mul`, and `ec_encode_data` gets its tables from `ec_init_tables` on every call. Caching
those per coefficient would assume their stride. That call affects the `portable` kernel, and `avx2` products below 64 bytes.
`codec_benchmark` with ISA-L 2.30 and `portable`, in Gbit/s, three alternating runs at a load average near 30:

| | Encode one slice | Decode 5% coded | Decode 100% coded |
|---|---|---|---|
| Copied tables | 4.3, 4.5, 5.9 | 84, 86, 84 | 4.0, 5.2, 5.4 |
| `ec_init_tables` | 4.3, 4.6, 4.0 | 73, 100, 68 | 4.5, 3.7, 3.8 |

## Audit

A search for ISA-L calls and for `detail`, `internal` and libstdc++ names found no other use of a private format or namespace.

| Use | Assumption | Check |
|---|---|---|
| `gf_mul`, `gf_inv` | The polynomial is 0x11D | The coding tests compare with an independent reference |
| `crc32_iscsi` | No initial or final inversion | A known answer in `wire_test`, run with each ISA-L version |
| `CRYPTO_gcm128_*` | Exported and in a public OpenSSL header, but without a manual page | A known answer in `wire_test` |
| `fmt::join` | Declared by `fmt/format.h` | Broke with fmt 12; it is in `fmt/ranges.h` |
| `CLI::IsMember` | Declared by `CLI/App.hpp` | Broke with CLI11 2.7; the code includes `CLI/CLI.hpp` |

## `scripts/test-compatibility`

- Building every target took 14 CPU minutes, even as an unoptimized unity build. It passed once. The script builds only the
  two programs and two test programs.
- With `-L PREFIX/lib` in the linker flags, the tests loaded Debian's ISA-L. The script's `ldd` check caught that.
- With two prefixes at `../prefix`, ccache with `base_dir` returned objects that were compiled against Debian's fmt.
- The steps of `.ci/run` stay sequential. Each already runs one job per core within a memory limit, they install packages
  through one apt lock, and four of the six run real processes with timeouts. An overlap was not measured.
