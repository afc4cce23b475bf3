# A cancelled publish went public

An independent model tester (libraries) found it. The case is `publish_ignores_cancellation`.

`on_progress` returned false while the last frames were compressed. The packer tested its flag only before a frame, and the upload asked again only after 100 ms, by when a small version was committed.
Each step had its own view of the cancellation, and the threads for aliases and waypoint records had none, so a cancelled call also waited for those.

The cancellation is now a flag of the `PublisherContext`, which its copies for other threads share. Each lookup, listing, upload and vote checks it before it starts, and the running ones poll it.
An upload reports each change of its phase at once, and a cancelled node no longer advances its ballot, so a cancellation at the first report of the vote proposes nothing. The removal of a failed publish's
aliases uses a copy with a flag of its own, and a timeout of 5 s.

The cost is a few more calls of `on_progress`, and as many progress lines of the command.

Tests: the case, `PublishLibraryTest.CancellationInAnyPhaseBeforeTheVotePublishesNothing` for the C and the C++ API, and `PublishLibraryTest.CancellationDuringTheLastFrameStartsNoUpload`.
