# An earlier release's name with the form of an alias was deleted

A model developer found this remainder of [the reserved component](reserved-name-is-hidden-and-withdrawn.md) while checking that fix against data of release `968c958`. The case is `earlier_name_like_alias_is_withdrawn`.

A file that was published as `/game/.rankcast/DIGEST/1` was still deleted by the `unpublish` of any other name, which judged it by its name alone. The manifest of a real alias lists its generations, so `unpublish` now keeps such a name if its manifest does not.

The fix has no cost. A name with exactly the form of a rollback delta or a waypoint record cannot be told from those.

Test: the case.
