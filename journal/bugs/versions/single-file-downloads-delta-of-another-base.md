# A single file downloaded parts of the delta from another base

A model developer found it with a new test of fixed builds. After a complete preload, the installation of a single file with two bases downloaded another 786 kB.

To avoid hashing a single file twice, the planner does not identify it while the version's own segments supply every piece. It took each piece from the first segment that applied. A segment with only new bytes has no
sources, so it applies to any file, and that of the first base preceded the small, preloaded one of the installed base. A directory is identified, and so had the right delta.

The planner now also evaluates each delta of a single file first, and keeps the cheapest schedule. That costs up to 16 more schedules, and no reads.

Test: `DeltaChainTest.FixedBuildWithAChangedFileHasASmallDeltaFromABaseThatIsReleasedAfterItsPublish`.
