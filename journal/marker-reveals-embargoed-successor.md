# The marker of a plain file shows a successor under embargo

An independent model tester (operator) found it. The case `marker_reveals_embargoed_successor` is an expected failure; this bug is open.

`info BASE/.rankcast/CONTENT_ID/successors` tells anyone that a plain file has a successor, and when that was published. Released consoles look for a rollback delta to a plain file only if this marker exists.

| Option | Result |
|---|---|
| Publish the marker in `release` | A scheduled release has no running publisher, so `release --at` would still show it early |
| Omit it under embargo | Each rollback of such a version would download the whole file |
| Publish it with every plain file | Each fetch of a plain file would first hash its output |

None of these was built. A base that is a tree has no marker.
