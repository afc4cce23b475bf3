# A replaced origin was ready before it had the release keys

Found by an independent model tester (operator). Case: `replacement_is_ready_without_release_key`.

## Symptom

A script replaced each disk as soon as the previous one was ready. `release` then exited 3, because no origin had the key.

## Cause

An origin asks for a missing key once per second, and the backlog counted only contents.

## Fix

The backlog also counts each missing key.

## Cost

With a name under embargo, a replacement is ready up to 1 s later.

## Tests

The case.
