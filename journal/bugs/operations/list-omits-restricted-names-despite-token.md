# `list` omitted restricted names despite a valid token

Found by an independent model tester. Tests: `test_only_a_token_lists_describes_and_verifies`, and the case `list_omits_restricted_names_despite_token`.

**Symptom.** `list` without a prefix exited 0 without any restricted name and without a warning, so a key rotation missed those names.

**Cause.** A server lists a restricted prefix only by itself, so that the origins can prove a page. Only the journal said so.

**Fix.** The command also lists each restricted prefix of `--trust` that its token covers, or the token's own prefix, and warns of the others. An expired token now makes such a listing exit 8.
