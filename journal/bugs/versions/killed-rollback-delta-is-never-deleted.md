# A rollback delta with an unfinished vote was never deleted

Two independent model testers (history, operator) found it. The cases, which are also the tests, are `killed_rollback_delta_is_never_deleted` and `killed_rollback_vote_keeps_withdrawn_data`.

A publish was killed during the vote on its rollback delta, which had a deleted file of the base. The unpublish of both versions left it, because a listing had only committed records.
`purge` left it too, because the vote can still publish it. Only a command on that internal name would have decided the vote.

A publisher's listing now includes the proposal of an internal name that has an unfinished vote and no content. `unpublish` then removes it like a committed one. Letting `purge` or the origins drop the upload
would leave a vote that a later publish must complete without its content.

The cost is that the removal first completes the vote, so the delta is fetchable for about two round trips of that `unpublish`. It needs upgraded origins.
