# One read error kept a dropped file for good

Case `read_error_keeps_dropped_file`, found by an independent model tester (clients and connectors).

**Symptom.** After one `EIO`, the update exited 0 and kept an intact plug-in.

**Cause.** An unreadable file got a hash that matches nothing, and so counted as the player's.

**Fix.** A dropped file with the listed size and another hash is read again. If the device fails again, it is displaced, which reports it and deletes
nothing.

**Cost.** A second read of each such file.

**Tests.** The case.
