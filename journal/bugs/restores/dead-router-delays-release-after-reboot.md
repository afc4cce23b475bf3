# A dead router delays the first release after a reboot

Found by a model tester in a review of the durable reports. Test: the case `dead_router_delays_release_after_reboot`.

**Symptom.** A release that was scheduled 2 s ahead came 6.7 s late.

**Cause.** A store without a witness surveyed the routers before its first scheduled release, however late that was scheduled.

**Fix.** Only a schedule that the origin has when it catches up waits for the survey.
