# A channel revealed a target outside the token's prefix

Found by an independent model tester. Tests: `RenewalTest.ChannelRevealsItsTargetOnlyToATokenThatCoversIt`, `WatcherLosesTheTargetWithANarrowerToken`, and the case
`list_shows_record_of_other_title`.

**Symptom.** `/paid/owned/next` pointed to `/paid/other/1.0`, and `list` with a token for `/paid/owned` printed the target's record. `info` and `fetch` exited 8, but only by a check in
the client, after the router had sent the same record.

**Cause.** The gate compared the token only with the requested name.

**Fix.** The gate passes the token's prefix with the request, and again when it changes. The directory refuses a channel whose restricted target is outside it, and omits it from a page.

| Option for listings | Result |
|---|---|
| Omit every channel whose target is outside the *listed* prefix | A page stays independent of the token, but `list /paid/game/channels` would be empty for the owner of the whole game |
| Refuse the listing | One channel would hide a whole title |
| Put the token's prefix into the origins' query | Exact, but consoles and relays of 0.5.0 drop the field, and then cannot verify the answers |
| **An origin also signs a page that omits such a channel** | Chosen. It uses the query that carries the page |

**Cost.** A page with an omission needs a second request. A faulty router can omit a restricted channel whose target is outside the listed prefix, despite the proof.
The error no longer names the target, so `test_channels_deltas_embargoes_and_preloads` now expects the channel's name.
