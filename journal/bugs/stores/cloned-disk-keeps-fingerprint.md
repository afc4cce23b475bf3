# The clone of a disk kept the fingerprint of its source

An independent model tester read this in the code. It has no case on real processes.

An origin that was seeded from the clone of another's device, without `identity`, got a new store ID. Its markers were originals, so it counted as intact,
with the member ID of its source. The member lists then never filled, which disables the detection of replaced stores.

A store that creates its identity now deletes the markers first. It therefore catches up like an empty one, and verifies its content once.
`RestoreTest.CloneOfADiskWithoutItsIdentityIsNotIntact` shows it.
