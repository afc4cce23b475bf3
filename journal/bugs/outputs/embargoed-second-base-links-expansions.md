# A second base of a game under embargo links expansions (open)

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `embargoed_second_base_links_expansions`, found by an independent model tester (a third review of the chain of bases).

**Symptom.** `dlc/2` deletes `dlc/1`, although it has only its game as `--base`, if that game update has `dlc/1` as a second `--base` and is under embargo at the publish of `dlc/2`.
968c958 does too. The case's other variant, a game that reuses more of `dlc/1` than of its predecessor, is [fixed](second-base-detaches-earlier-version.md).

**Cause.** A version inherits the public bases of a base under embargo, so `dlc/1` is a direct base of `dlc/2`.

**Not fixed.** The plan and the `bases` record do not say which bases are inherited, so they equal those of a `dlc/2` that has `dlc/1` among its own `--base` options. That is
an ordinary update of an expansion. Only the publisher could mark the inherited bases, in a new field or record. That was not built.

**Tests.** The case, which is expected to fail.
