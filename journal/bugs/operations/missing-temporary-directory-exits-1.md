# `publish` exited 1 for a missing TMPDIR

An independent model tester (clients) reported it as a lead. The failure left the publish as a `std::system_error`, which counts as any other error. It is now a local I/O error, with exit code 6, at no cost.

Test: `test_missing_temporary_directory_is_a_local_error`.
