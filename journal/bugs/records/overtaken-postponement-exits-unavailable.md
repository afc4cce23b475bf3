# An overtaken `release --at` exited 3

Case `overtaken_postponement_exits_unavailable`, found by a model developer, by reading.

**Symptom.** With all origins up, a `release --at` exited 3 if two others set further times while only one origin had its vote.

**Cause.** That of [reversed-unpublish-exits-unavailable.md](reversed-unpublish-exits-unavailable.md): the command cannot tell whether its record was committed.

**Fix.** If the same publication is still under embargo with another time than the command first saw, another `release --at` has taken effect while it ran. The command takes effect just before that one, which overwrites it, and exits 0.
An immediate release is excluded, because nothing overwrites it, and so is [a time that has passed](overtaken-past-release-reports-success.md).

**Cost.** None.

**Tests.** The case.
