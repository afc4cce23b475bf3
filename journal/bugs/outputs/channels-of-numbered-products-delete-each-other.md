# The channels of numbered products deleted each other

`channels_of_numbered_products_delete_each_other`, found by an independent model tester (updates). A fetch of `apps/441/stable` deleted the game of
`apps/440/stable`.

**Cause.** The rule for names that differ in their last number was applied to channels, whose last number is that of the product.

**Fix.** Only the name of the new version is compared. See also [numbered-expansions-delete-each-other.md](numbered-expansions-delete-each-other.md).

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/channels_of_numbered_products_delete_each_other.py`, and
`ProductIdentityTest.ChannelsThatDifferInANumberAreSeparateProducts`.
