# A publish reported a missing token although it had one

Found by an independent model tester, with real processes.

**Symptom.** Under a restricted prefix, `publish --base` sometimes exited 8 with "no token is available".

**Cause.** The first refusal made the presenter need its token, but only the next `poll` read it. A second refusal in the same pass of the event loop was final.

**Fix.** No refusal is final before `poll` has read the credentials.

**Tests.** The case `restricted_base_gives_false_token_error`.
