# A leftover vote lets `unpublish` skip `--force`

An independent model tester (versions) found it. The case `leftover_vote_lets_unpublish_skip_force` is an expected failure; this bug is open.

With the minority vote of a killed `unpublish` and one origin down, `unpublish` without `--force` exits 0 without a warning, and withdraws the target of a live channel.
`requires_all_origins` exempts a withdrawal while an origin is unreachable, so `choose_proposal` completes the old vote before `check_channels` runs. By reading, `make_fence_request` has the same exemption. No fix was tried.
