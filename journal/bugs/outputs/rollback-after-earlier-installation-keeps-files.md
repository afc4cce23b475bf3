# Rollback after earlier installation keeps files

Case `rollback_after_earlier_installation_keeps_files`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** A rollback by name from 1.2 to its indirect base 1.0 keeps the newer files if release
3e2d03f has installed 1.2.

**Cause.** 3e2d03f has recorded neither a name nor the bases, so the rollback needs most paths. 968c958 deletes by a guess that also deletes games.

**Fix.** If the installed index has dropped the version's paths, the fetch reads the published versions with a slightly higher number. One of them names the installed product
if it has the installed index, and their plans lead to it from the requested version. That is the evidence by which a current record is replaced.

| Rejected | Why |
|---|---|
| The rollback deltas | 3e2d03f has published none, and they also lead from an expansion to its game |
| The name and the dropped paths alone | `dlc/2` inherits the paths of `dlc/1` if its game once had them |

**Cost.** Up to 20 more lookups, and the index and plan of each published name, until the product's first fetch by this release. A rollback over more than four numbers, or
from `1.1.1` to `1.0.0`, still needs most paths.

**Tests.** The case.
