# The C example of the publish library dropped warnings

Found by an independent model tester (libraries), by reading. It has no case.

**Symptom.** A second run of `ship_build_c` for a later version cancelled the first one's scheduled switch without any output.

**Cause.** The example set no `on_warning`, unlike the C++ example. Build pipelines start as copies of it.

**Fix.** It prints each warning.

**Cost.** None.

**Tests.** `test_installed_publish_library_ships_two_versions`.
