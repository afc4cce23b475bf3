# A killed `unpublish` withdrew a build after its release

Case: `killed_unpublish_withdraws_live_target`. Found by an independent model tester (history).

The origins released a scheduled build despite the vote of its `unpublish`, and switched the channel. A later command completed the vote, and so withdrew a live target without `--force`.
Such a vote now keeps the embargo; see [killed-postponement-undoes-release.md](killed-postponement-undoes-release.md). The cost is that the release waits for the next command on the name. The case and `EmbargoTest` test it.
