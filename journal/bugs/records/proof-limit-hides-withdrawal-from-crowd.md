# The limit on proofs hides a withdrawal from a crowd

Case: `proof_limit_hides_withdrawal_from_crowd`, found by an independent model tester. It is open.

**Symptom.** 400 consoles with `--timeout 5` wait at one router for a version that is then unpublished. In two runs, 193 and 260 exited 3 instead of 4, after their timeout. 133 consoles all exited 4, the last after 2.2 s.
Without the network's public key in the trust file, all 400 exit 4 within 0.3 s.

**Cause.** The router pushes the tombstone without a proof, which a console with the network's key does not accept. Each console then needs a proof for its own nonce, and `DenialProver` makes 50 per second.

**Test.** The case is an expected failure. It depends on real time, so it needs `RANKCAST_MANUAL_CASES=1`.
