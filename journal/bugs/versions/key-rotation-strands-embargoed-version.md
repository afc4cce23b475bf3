# A key rotation stranded a version under embargo

Two independent model testers (operator, field use) found it. The case is `key_rotation_strands_embargoed_version`.

`release` with the new key signed only the manifest. The version's aliases kept the old key, so after that key's removal the origins no longer served the data that the version reuses.
Likewise, a repeated publish left the rollback deltas and waypoint records under the old key, and rollbacks fell back to frames.

Both commands now sign everything that is named under the version, and the deltas that lead from it. Each needs only a vote, and keeps its timestamp. `release` does so before its own vote, so a
listing never shows the new key too early. `publish` does so for the aliases before its vote, and for the rest after it; if that fails after a change of the key, so does the command.

`publish` with a new key still exits 7 under embargo. That key cannot decrypt the index, so the command could not know that the files are the same. Its message and the manual name `release --at` instead.

The cost is one listing in each repeated publish, and in a release with another key, and one vote for each internal name that changes its key.

Tests: the case, and `test_key_rotation.py`.
