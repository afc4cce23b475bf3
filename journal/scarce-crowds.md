# Crowds behind small caches, with ordered service

All figures are simulated with payload bytes omitted, unless they are marked otherwise.

## Problem

The next target has 60 GB of patches and 32 GB of memory per router. [Ordered service](ordered-service.md) scatters consoles over a patch, and the
[request order](request-order.md) tries to bring them together. The two had never run at the same time, and the testbed's limits assume that all requests merge.

## The limit

Each byte that a console receives was cached when it arrived, or crosses the uplink during its fetch. One cyclic pass over a content serves all of its consoles at once: a console with 1/k of
the pass's rate takes a part of each of k passes. A site with the uplink U and the port P, which caches the fraction c of each content, can therefore give its consoles the rates x if

    sum of all x <= P        sum over the contents of (1 - c) * (the highest x of its consoles) <= U

`bench/links/scarcity_limit.py` computes the max-min fair schedule under both, with a cache that starts empty. It is achievable, and no lower bound: ordering beats it at a full port.
The testbed's ordered time, which has an unlimited uplink, is a second reference.
