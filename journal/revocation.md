# Revocation in routers

**Problem.** A cache hit needs no manifest, and only a tombstone emptied the cache. After its publisher's key left
`trust`, a warm router sent a new client 18.6 of 20 MB. A tombstone did not end queued answers or prefetches either, and
it cleared the disk tier's index but not its data file. The router now sends 0.0 of those 20 MB (real processes).

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where is a hit checked? | Nowhere. A revocation removes the generations, then sends one notice through each worker's mailbox, behind any reply that carries them | A catalog lookup per Interest: the catalog belongs to worker 0, so every hit would need a shared lock |
| How does a restarted router learn of it? | It compares its cached contents with a synchronized catalog, at most every 2 s | Replaying tombstones. They miss a change of trust, and one that loads before another name of the same content erases live data |
| A revocation while the catalog loads | Memory is emptied; the disk waits for the comparison | Erasing at once, for the same reason |
| How are bytes erased? | One slot at a time, on that slot's executor queue, with `FALLOC_FL_PUNCH_HOLE` or zeros | All slots at once: the 22,889 tasks of one patch would precede the reads of every other content |

Three more places held bytes that no index record named: the tail of a slot that a shorter generation had reused, a slot
whose record a crash had lost, and all slots after a change of the index version. A short write now erases its slot
first, and every unlisted slot is erased after a start. That also makes fsync unnecessary: after a power loss, a slot is
either listed and compared with the catalog, or unlisted and erased.

After `unpublish`, the 3,831 slots of a 1 GB content were erased in 2.3 s, and the data file had no blocks left (real
processes, one run, load average 27).
