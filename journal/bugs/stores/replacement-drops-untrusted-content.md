# Replacing the disks lost the content of a removed key

Found by an independent model tester (history). Case: `replacement_drops_untrusted_content`.

## Symptom

A partner's key left `trust`, each disk was replaced as documented, and the key was trusted again. The content was gone, although every origin had been ready.

## Cause

Origins kept untrusted content, but neither served nor copied it, and the backlog omitted it.

## Fix

An origin serves the content that it holds to neighboring origins whatever its trust. It copies a name that a majority rejects from those neighbors, and counts it in the
backlog. Such a copy starts only while no trusted name of that content needs a transfer, because it may have no source.

## Rejected options and wrong guesses

Only counting the content in the backlog would have left every replacement unready after a key rotation.

## Cost

An origin that lacks such content, and is a neighbor neither of a holder nor of all origins, is not ready until the key is trusted again or the name is unpublished. Routers still forward none of it.

## Tests

The case, and `MembershipTest.ReplacementCopiesTheContentOfARemovedKey`.
