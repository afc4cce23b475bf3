# A repeated publish could not restore a lost release key

An independent model tester (operator) noticed it in the code, and a run confirmed it.

If all origins had lost the key of a version under embargo, `release` exited 3, and the manual advises repeating the publish. After the unpublish of the version's base, or with another `--base`, that publish
only signs the stored content again. It did not set the salt of the embargo, so it never answered the origins' request for the key, and ran into its timeout. The build could not be released under its name.

It now takes the salt from the published manifest. The cost is that it waits for the most distant origin, like any other publish under embargo.

Our first test passed without the fix, because it had left the key in the store's `mirror` directory.

Test: `test_repeated_publish_restores_a_lost_release_key_without_its_base`.
