# `mirror` derived all issuer keys for every name

Found by an independent model tester.

**Symptom.** With 60 keys, an idle run of 1,000 names needed 6.5 s of CPU time.

**Cause.** The search for the issuer derived each public key at each call.

**Fix.** They are derived once. The run needs 1.1 s with or without them (one run).

**Tests.** `mirror_derives_issuer_keys_for_every_name`.
