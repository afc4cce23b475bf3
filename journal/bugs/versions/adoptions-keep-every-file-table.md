# A publish kept the file table of each adopted version

Found by an independent model tester, with real processes.

**Symptom.** 200 tables of 20,000 files took 755 MiB.

**Cause.** The description of a version has its table, which only a preview reads.

**Fix.** A publish drops each table on arrival. A dry run still keeps them.

**Tests.** The case `adoptions_keep_every_file_table`.
