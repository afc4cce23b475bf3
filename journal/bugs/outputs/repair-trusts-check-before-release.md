# A repair trusted the check before a release

`DiskPipelineTest.RepairIgnoresTheCheckBeforeARelease`, found by an independent model tester. Every fetch used `stamps-recent` until 15 minutes after the release. If the disk damaged a file after that check,
`verify` exited 7, and each fetch that should repair the file exited 0 without reading it.

A fetch of the installed version now ignores those stamps. Removing them at the commit would make the other components of the same release read their files again, and would not help a repair before the release.
