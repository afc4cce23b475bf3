# A router without the restriction revealed restricted records

Found by an independent model tester. Tests: `RenewalTest.RouterWithoutTheRestrictionRevealsNoRecord`, and the case `uninformed_router_reveals_restricted_record`.

**Symptom.** A console without a token guessed a restricted name, and asked a router that lacked the restriction. It exited 5, but the reply had the signed record: the size, the
hashes and a channel's target.

**Cause.** A reply had the name's records whatever its status. Such a router cannot tell a restricted key from any other untrusted one. The proof of a denial was a second route:
a request for `NAME@OTHER_ID` was "not found", and the origins' answers in its proof had the manifest.

**Fix.** Only a publisher gets a manifest or channel whose key the server does not trust. The status is then always "untrusted", so no proof follows. A proof also omits an origin's
answer with such an entry, as of an unfinished vote.

A client needs the record's number, because a newer record of an untrusted key must keep it from installing an older one of another path. An extension field would have lost that for
consoles of 0.5.0, so the row is an unsigned tombstone with the name, the number and the keys. Every release rejects it, and compares its number.

**What remains.** Such a router still shows that a guessed name exists, and sends its tombstone, so that a withdrawal of a retired key still exits 4.
