# The C example took a live channel down until the release

A model reviewer noticed it in `examples/studio/ship_build.c`. The example published under embargo and then called `rankcast_set_channel`, so each fetch of the channel exited 5 until the release,
and the channel showed the unreleased name. Its test released at once, and so could not notice.

It now calls `rankcast_set_channel_at_release`, before it schedules the release. The fix has no cost.

Test: `test_installed_publish_library_ships_two_versions`, which also schedules a version an hour ahead.
