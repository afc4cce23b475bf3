# After a restore, lost records beat an acknowledged release

Case: `edge_router_hides_release_after_restore`. Found by an independent model tester (operator).

**Symptom.** All origins were restored from a backup. An edge router still had two later records of a name, and never showed the release that followed.

**Cause.** New records outnumber lost ones by their epoch, but a record that keeps the content must keep the epoch: released consoles take a higher one for a new publication, which a channel does not follow.

| Option | Result |
|---|---|
| Routers pass lost records on to the origins | A router that returns late then overrides an acknowledged postponement |
| Routers drop records that no log has | A lost unpublish is undone, and a router beside the origins still returns its records |
| Skip a fixed number of slots | Fails at the second restore |
| **The slot is at least the hour of the restore** | Built |

**Fix.** After a restore, the change of a published name takes at least the slot that counts the hours since 2026. The rule does not depend on the kind of change, so all proposals still compete for one slot.

**Cost.** Sequence numbers of published names jump; channel versions do not. Two restores must be more hours apart than the name has had changes between them. A lost unpublish that was followed by a lost new publication has a higher epoch, and still wins.

**Test.** The case.
