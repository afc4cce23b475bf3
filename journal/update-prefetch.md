# Warming routers with an update

**Problem.** `prefetch` loaded all that any fetch of a name can read: its content, the aliased parts of its bases, and its rollback deltas. A 4 MB update of a real game
needed 631 MB of cache, and a 6 GB patch of a 100 GB game could not be warmed on a router with 8 GiB, although nearly all consoles on release night read only the patch.

| Option | Defect |
|---|---|
| The command reads the footer, and sends a range | It needs the publisher's public key and a client session, and the signed survey request needs a new field |
| The manifest states the offset of the deltas | A stored and signed format changes, and published versions lack the field |
| The update becomes the default | A script that warms a first release with `--base` would silently leave routers cold for new players |
| **The router reads the footer, on request** | `src/forwarder` links `src/tree`, and a job has one more round trip |

Only the last was built. The footer is signed through the hash tree, is never encrypted, and has `update_offset`, so this also works under embargo.

The scope travels as the suffix `@update` of the name. A survey's signature thus covers it, routers of 0.4.0 relay it unchanged, and they answer "invalid name"
instead of loading the whole game or ignoring a new message type until the timeout.

**Hash pages.** A job counted every page of each content as one generation of 256 KiB: 391 MB for a content of 100 GB, whatever part of it was requested. It now loads and counts
only the pages above its generations.

**Measured** on real processes (`prefetch_of_update_needs_whole_game`): a 2 MB update of a 100 MB game, which a cache of 32 MiB had refused, loads under 3 MB, as does its rollback. A console then updates and rolls
back while both origins are down.

**Open.** `rollout` still reports the cached share of the whole version. The deltas of ancestors, which a console that skips a version reads, need a prefetch of each ancestor.
