# An unconfirmed fetch did not ask its later routers

An independent model tester (check of the transfer fixes) found `unconfirmed_fetch_skips_later_routers`. With three routers that were cut off from the origins and a healthy fourth one
in its path, each of 24 fetches installed a withdrawn version, reported as unconfirmed.

## Cause

Before it accepts an unconfirmed record, a fetch probes its other routers, but the probe opened one per 50 ms. If that one answered sooner, all open faces had answered, and
the fetch committed.

## Fix

This probe opens all routers of all paths at once, so one wait covers them.

## Cost

Each fetch without a confirmation starts a session with every listed and referred router, and waits 2 s if one of them is unreachable.

## Test

The case.
