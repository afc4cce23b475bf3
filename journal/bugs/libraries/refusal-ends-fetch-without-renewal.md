# Three refusals ended a fetch that a valid token would have continued

Found by an independent model tester.

| Case | Symptom | Cause | Fix | Test in `RenewalTest` |
|---|---|---|---|---|
| `failed_first_token_fails_queued_fetch` | A queued fetch failed at its turn, because `get_token` had failed when it was queued | Only a refused token was renewed, and not a missing one | Each refusal has one renewal | `RefusalRepeatsAFailedFirstRequestForAToken` |
| `second_expiry_fails_paused_fetch` | A second expiry during a pause gave exit 8 | Renewals after a refusal are 10 s apart, so that a login service with a late clock ends the fetch. A token can also expire before a paused fetch presents it | A resumption or a suspension permits the next one | `TokenThatExpiresDuringAPauseIsRenewedAgain` |
| `refused_token_is_never_presented_again` | "The token has expired at" a future time | A router refused the next issuer's token before its reload, and kept the previous one. The client took the expiry of that for the new token's, which it never presented again | It presents a refused token again at that expiry, and each 10 s after an unknown issuer | `RefusedTokenIsPresentedAgain...` |

**Cost.** A `get_token` that fails is called twice before the fetch ends.
