# Committing a directory from a log

An update could install wrong bytes, delete a player's files or stop halfway. docs/installation.md describes the design that replaced it.

## Wrong guesses

| Guess | Counterexample | Now |
|---|---|---|
| A file with mostly intact pieces is damaged, and can be deleted | A 100-byte edit of a 4 MiB save was lost | It is displaced, so a repair keeps a copy of a damaged file |
| Names that differ in one number are one product | `/game/dlc/1002` deleted `/game/dlc/1001` | The files must also show it |
| The files always show it | The random test failed within 25 seeds: a version can rename every file | The name suffices for the first product of an output |
| 30 random seeds cover the commit | Five failures in about 15,000 seeds, with the three causes below | Fixed |

- A rollback ran although the log could not be written, and moved a foreign file from a backup path over an intact one.
- After a partial power loss, a logged commit could not be completed. The entry of the staging directory was not synced before the log.
- A repeated recovery removed another spelling of a new directory after the marker was gone.

## Planted bugs

The first failing seed of `RandomUpdateTest.FaultsAtRandomCallsLoseNoFile`, counted from 0:

| Bug | Seed |
|---|---|
| A changed or missing entry passes the check | 0 |
| Staged files are not synced | 0 |
| A backup is deleted whatever its bytes are | 0 |
| Every record is of the same product | 6 |
| Links are not probed | 7 |
| Renames by case are not detected | 17 |
| Staged files are not read back | 46 |

## Cost

`bench/updates/measure_commit.py`, real processes with `--rate-limit 100Mbit/s`, alternating on a busy machine:

| Update | `3e2d03f`, s | With the log, s |
|---|---|---|
| 48 MB in 4 files of 150 MB | 4.34, 4.32, 4.29 | 4.34, 4.33, 4.31 |
| 50 MB in 5,000 files of 20 kB | 8.98, 5.41, 5.28 | 6.20, 5.72, 5.81 |

The medians grow by 0.2% and 7.4%. Small files miss the goal of 5%; the cause has not been profiled.
