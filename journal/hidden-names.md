# Hiding the names under embargo from routers

## Problem

`list` omits a name under embargo, but every router has it: `router_stores_embargoed_names` finds it in the disk cache of a router at which nobody has requested it.
That matters once a third party runs a router, and the name reveals an unannounced title. The content stays encrypted.

A router has the name in four ways. It replicates each origin's signed log. It copies the records of its neighbors during an outage. A survey carries the name of a `rollout` or `prefetch --all`.
And the records of aliases, rollback deltas and a preload channel contain it.

## Options

| Option | Result |
|---|---|
| Omit such records from the disk cache | Rejected. The case would pass, while the router's memory and its unencrypted links still had the name. A restarted router could no longer serve a preload during an outage |
| Filter the log for each neighbor | Rejected. A signed checkpoint covers the set of versions, so that no router can hide a record. A gap that is allowed for an embargo is one through which a stolen router hides a withdrawal |
| **Index the record by a hash of its name** | The design below. Not built |

## Design

1. Under embargo, the origins log a *blinded record*: the name is replaced by `SHA-256("rankcast name", publisher key, name)`, and the publisher signs that form too. It keeps the sequence number,
   the content ID, the size and the release time, which a router needs to verify, cache and withdraw generations.
2. A request still carries the name. The router hashes it, and so learns only the names that its own consoles know. The console verifies the hash.
3. A channel's pointer, an alias and a survey refer to the hash. A console that follows a preload channel then gets the target's name with the key.
4. The release logs the plain record with the same sequence number, and it supersedes the blinded one, as a record with a key does today.

## What stands in the way

- Trust is by name prefix, and a hash has none. The blinded record must state the trusted prefix, which is often the title.
- A rollback delta is named below its public base, and a listing's proof covers names in order. Both need a second index.
- Routers and consoles of 0.4.0 cannot parse the record, so they could not preload. It needs an option of `publish`, and a new record type in the store.
- A guessable name stays guessable, because consoles must find it without a secret.

A studio gets the same protection today from a code name for the version and its preload channel. The manual therefore states the limit and that remedy.
