# A damaged record of the disk index crashed a router at each start

An independent model tester found this by reading, and confirmed it on real processes. With 1,000 intact records and one whose generation index was `0xFFFFFFFF`,
the router aborted within a second of its start. Release 0.4.0 ran on the same file.

## Cause

Each cache tier keeps a set of ranges per content, for the order of requests. The range of that index ended at 0, and its insertion wrote outside the vector.
The parser's fuzzer could not see it, because the record parses.

The same set made the start quadratic. Eviction leaves a content's generations in random slots, and each insertion then shifts the ranges after it.

## Fix

That index marks an unused slot, which is erased. The records of each content are sorted before their insertion, which takes 8 bytes per slot during the start.

| Start with one content of 150 GB in random slots (real process, one run) | s |
|---|---|
| 0.4.0 | 0.66 |
| In slot order | 4.14 |
| Sorted | 0.23 |

## Test

`DiskCacheTest.DiscardsRecordsWithTheLargestOrARepeatedIndex`.
