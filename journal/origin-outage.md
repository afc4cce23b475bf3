# Serving while no origin is reachable

## Problem

A cold edge failed although its parent held the content, because routes lead only to origins. A restarted edge failed even with a
complete disk cache, because it copies the catalog only along those routes.

## Finding the data

1. **Announce cached contents in the distance vector.** Not built. It adds a destination per content at the worst moment. It also
   does not suffice: parent affinity leaves each core with half of the generations, so "has the content" is rarely true.
2. **Search with detours** (chosen). A router without next hops treats every neighbor as a detour. A router that has nothing of the
   content rejects all of it with one Nack, and one that has a part rejects single generations.

A search could take exponential time, or never end if Nacks expired before the last neighbor had answered. Rejections of a detour
therefore last 1 s, and a rejected entry keeps them while it is idle. In a full mesh of 8 routers without a copy, each sends at most
50 Interests for one generation (`origin_outage_test.cpp`). The cost is a limit: 4 hops, through 16 neighbors each.

## Finding the manifest

1. **Query the neighbors for each name or content ID.** Not built. It needs a second resolver, and a stored manifest would race
   with a withdrawal that is two hops away.
2. **Reconcile all records** (chosen). Neighbors compare one digest, and copy everything if it differs. Resolution is unchanged. In an
   outage without restarts the digests are equal, so each link carries one message in each direction.

The disk tier stores the whole catalog instead of the manifests of its contents. The file then changes only with the catalog, and also has
tombstones and channels. It is read last, after the neighbors' records, so that a withdrawn manifest is never current in between.

Two hazards came from review. A record from a neighbor has passed no origin, so an untrusted key could have superseded any name; such
records are ignored. And a disk cache can outlive its network, so names that only it knows are never sent to an origin.
