# What a run of `mirror` may trust

**Problem.** A run took one origin's listing for the committed and complete state, and any error for the end of the run. That deleted live channels, renewed the names
of removed keys, and let one bad name or file block every rollback. [bugs/mirrors](bugs/mirrors) has the cases.

**Invariant.** After a run, the mirror has the record of a name exactly if the origins resolve it for a console, `--trust` covers it, and its content is copied.

| Option | Result |
|---|---|
| Resolve each name before its renewal or deletion | Rejected. A client may send 50 requests per second, and the file of a restricted name does not show the name |
| Mark untrusted rows in the publisher's listing | Rejected. It needs a new message, and does nothing with origins of 0.5.0 |
| List all origins as a publisher, and then as a console | Chosen. The first listings give the union of the names, and the second ones whether a majority refuses a name |

The pages of a listing show different moments. Only two records depend on a row of another page: a channel on its target, and a new delta on its source, which can be
under embargo. If one has no match, the run lists again, and acts only if it has no match twice.

A long copy repeats the plan on another thread. A changed plan cancels the copy, which keeps its verified generations in memory and resumes. An equal one renews the records without that,
because a short `--lifetime` would otherwise starve a slow link.

**Cost.** A run lists twice, and waits 2 s for an origin that is down. With a release between the pages of 1,500 names at 300 ms, a run took 42 s (real processes, one run).
Each run also reads up to 1 GiB of its objects. A run waits for up to 1 s before it replaces a record of the same second.

**Not done.** A second run still fails while the first has the lock. A damaged object of a large mirror is found only after (its size / 1 GiB) runs on average.
