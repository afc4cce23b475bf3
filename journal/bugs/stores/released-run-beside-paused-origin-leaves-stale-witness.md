# A run of 968c958 beside a paused origin leaves a stale witness (open)

Case `released_run_beside_paused_origin_leaves_stale_witness`, found by a model developer. It is what remains of
[released-run-leaves-stale-witness.md](released-run-leaves-stale-witness.md), which has the cause, and the fix that was built and withdrawn. The case is expected to fail.
