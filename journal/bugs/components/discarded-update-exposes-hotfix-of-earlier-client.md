# Discarded update exposes hotfix of earlier client

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** After a discarded update of a 0.4.0 installation, the channel of preloads undid the installed hotfix.
- **Cause.** The update had identified the record with a statement that lacked its predecessors, and the search trusted that.
- **Fix.** The search always looks up the names of such a record.
- **Test.** `tests/e2e/cases/components/discarded_update_exposes_hotfix_of_earlier_client.py`.
