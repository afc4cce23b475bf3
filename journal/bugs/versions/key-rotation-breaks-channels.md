# The documented key rotation broke every channel

An independent model tester (operator) found it. The case is `key_rotation_breaks_channels`.

After the three steps of the manual, each fetch of a channel exited 5. A channel's record has its own signature, and no step replaced it. `list` showed the key of the target, so the operator could not see that.

The manual now has a step for channels and for scheduled switches, and `list` and `info` show `channel_publisher_key`. We considered letting `publish` sign the
channels that point to its name. That would raise their versions and cancel their scheduled switches as a side effect, and a studio can have separate keys for builds and channels.
The fix has no cost at run time.

Tests: the case, and `test_key_rotation.py`, which follows the manual on a network with bases, rollbacks, an embargo and a scheduled switch.
