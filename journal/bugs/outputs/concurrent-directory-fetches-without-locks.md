# Two directory fetches without working locks left neither version

`concurrent_directory_fetches_without_locks`, found by an independent model tester (updates). The second fetch recovered the running commit of the
first. That happened if `flock` failed, and on FUSE exFAT with two spellings of the output.

**Cause.** A failed `flock` counted as a lock, and FUSE has one inode and one lock for each spelling.

**Fix.** Where locks are not known to work, a command also creates a file that names its process ID, start time and boot, and then lists the
directory. It yields to the file of a running process, and removes the others.

An abstract socket would be released by the kernel, but its name needs one spelling of the path, which only the driver knows. A lease would block
`recover` after each crash.

**Cost.** One file and one listing for each lock on such file systems. Two commands that start together can both exit 6. Processes on other hosts or
in other PID namespaces are not seen.

**Test.** `tests/e2e/cases/outputs/concurrent_directory_fetches_without_locks.py`.
