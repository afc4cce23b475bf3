# A lost rollback delta kept all origins unready

Case `lost_rollback_delta_keeps_origins_unready`, found by an independent model tester (operator).

**Symptom.** After a restore of all origins and the unpublish of the lost version, every origin stayed at 503, and each `prefetch` of the live version exited 3.

**Cause.** A router had returned the records of a rollback delta and a waypoint record whose content no origin had. They are not listed, and the `unpublish` keeps the deltas of a released version.

**Fix.** Neither the backlog nor a `prefetch` counts such a content if a majority of the origins lacks it and no other is known to have it. The origins still copy it when a holder appears.

Rejected: to unpublish such records. A holder can be down without the command knowing it.

**Cost.** A delta whose only copies are damaged does not delay the readiness of a replacement.

**Tests.** The case.
