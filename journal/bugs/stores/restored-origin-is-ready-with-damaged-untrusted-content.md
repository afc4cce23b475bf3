# A restored origin was ready with damaged content of a removed key

Case `restored_origin_is_ready_with_damaged_untrusted_content`, found by an independent model tester (operator).

**Symptom.** A restored origin found the content of a key outside its `trust` damaged, was ready, and showed nothing. Replacing the other disk lost the name.

**Cause.** A repair starts only for content that is served. Until then, the damage was in no counter.

**Fix.** Such content counts in the backlog and in `damaged_contents`, and the log says what it waits for.

**Rejected option.** Marking the copy as incomplete would fetch it from a neighbor. But two holders with different damage would then both stop supplying it, also after the key has returned.

**Cost.** The origin is not ready until the key is trusted again, the name is unpublished or the store is wiped.

**Tests.** The case.
