# An empty source path published the working directory

An independent model tester (field use) found it. The case is `empty_source_path_publishes_working_directory`.

`publish "$BUILD" NAME --base BASE` with an unset variable exited 0, and any console could download the secret keys in the working directory.
Nothing validated the path, and `PosixFileSystem` reads an empty directory path as `.`. Without an option that packs, the path went to `open()` and failed.

`publish_version()`, which the command and the library share, now refuses an empty path. The exit code is 2 with and without `--base`; it was 6 without.
The file system keeps its reading, because the parent of a relative file name is empty too. The fix costs nothing.

Tests: the case, and `PublishLibraryTest.ErrorsHaveTheExitCodesOfTheCommands`.
