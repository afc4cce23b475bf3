# A quarantined face ends a waiting fetch

**Fault.** A console waited for its turn at an honest router, while another one sent it corrupt slices. That face kept delivering, so it [hid the wait](idle-face-ends-waiting-fetch.md),
and `--timeout` ended the fetch. Simulated with 20 consoles and 50 or 100% of corrupt slices, 1 to 3 consoles failed in 22 of 24 runs. With equal shares, none failed in 3 runs.

**Fix.** A quarantined face does not count for the turn of the fetch. No console failed in the same 24 runs. Ignoring such a face also when a path closes its waiting endpoints gained nothing more.

**Test.** `OrderedServiceTest.WaitOutlastsTheTimeoutBesideACorruptingRouter`.
