# An unreachable second router lets a console follow the channel of a removed key

Case: `unreachable_router_overrules_key_removal`, found by an independent model tester.

**Symptom.** All origins and the router have removed the key that set a channel. A console still trusts that key, and the second router of its path is down. Its first router refuses the channel
in every reply, but 5 to 13 of 24 consoles install the channel's target with exit 0. The others download it, and exit 3. With only the responding router, all 24 exit 5.
The target must have a trusted key, as after a rollback with a stolen one. Otherwise the fetch exits 3 with "no route to an origin".

**Cause.** `Resolver::accept_rows` keeps the rows of a refusing reply, and `is_contradicted` finds the refusal only in the replies of the current sessions. The silent router prevents a definite error, so the stalled path
renews its sessions, which discards those replies. The manifest is then deliverable. `DirectoryClient::get_answer_deadline` ignores a face that has opened late, so the record can also count as final.

**Fix.** A manifest is deliverable only if the last reply with it has accepted it, which replaces two conditions for mirrors. The code of the last reply also outlasts its session, so the fetch exits 5.
It does so at its timeout, because the silent router may only be paused, and may trust the key.

**Tests.** `ResolverTest.RefusalOutlastsTheSessionThatHasBroughtIt`, and the case.
