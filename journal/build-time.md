# Build and lint time

The checks compile the project four times and lint it once, and must also finish on 2 cores. All figures are
measured on a heavily loaded 32-core machine, so they overstate the time on an idle one.

The first `scripts/build` on a fresh Debian 12 took 20 CPU minutes for 266 files. The 21 files of the two programs
took 374 s of that, because each compiles all of CLI11.

| Option | Result |
|---|---|
| Unity build of the two programs | 77 s instead of 374 s. Always on. |
| Unity build of everything, tests included | 12.5 CPU minutes. Four targets had colliding file-local names, and are excluded. |
| clang-tidy on unity files | 6 minutes with 8 jobs, where the run per file needed more than 8 |
| Dropping the slowest clang-tidy checks | Not done: the profile is flat, with at most 13% in one check |

The optimized build compiles libraries and tests file by file. That keeps incremental builds short, and detects a
missing include, which a unity build hides.
