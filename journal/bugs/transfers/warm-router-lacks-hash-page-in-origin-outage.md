# A warm router lacked the hash page

An independent model tester (routers) found `warm_router_lacks_hash_page_in_origin_outage`. A router with every data generation served nothing during an
origin outage, because its consoles had taken the hash page over their other paths.

## Cause

A page that the router fetched for its own verification stayed in its consumer, and reached neither cache tier.

## Fix

Whenever it caches a generation, the router also caches the pages above it that are missing. That also restores a page whose write was skipped or
which was evicted, while the consumer still has it.

## Cost

One index lookup per generation and tree level, and 32 bytes of cache per generation.

## Test

`RouterNetworkTest.RouterServesTheHashPageThatOnlyItselfHasNeeded` and `DiskCacheTest.StoresTheHashPageThatNoConsoleHasRequested`.
