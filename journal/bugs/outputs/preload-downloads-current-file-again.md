# A preload downloads a plain file that the output already is

Found by an independent model tester, on real processes. It is open.

**Symptom.** `fetch --preload` downloads and stores all 10 MB of a plain file that is installed. For a directory with the same bytes, it downloads 62 kB.

**Cause.** `PreloadOutput::plan_download` requests the whole content of a plain file, and does not read the output.

**Test.** The case `preload_downloads_current_file_again`, which is expected to fail, and passes with `CONTROL=1`.
