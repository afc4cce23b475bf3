# A repeated publish restored a cancelled build

Case: `republish_restores_cancelled_release`. Found by an independent model tester (releases).

**Symptom.** An `unpublish` during a repeated publish exited 0. The build came back with its key and release time, and went public.

**Cause.** The publish had copied the old manifest, and proposed it whenever the name was free. A rerun of the original command had the same mistake: it derives its key from the time of the last unpublish, which it reads before it packs.

**Fix.** Both are conditions of the vote now. A copied manifest needs the name to be published, and a derived key needs the same last unpublish. Comparing sequence numbers instead was rejected, because
the cleanup of an unrelated unpublish can raise the number during a long packing. `release` had a similar gap, and now releases only the content whose dependencies it has checked.

**Cost.** Such a publish exits 3, and must be run again.

**Test.** The case.
