# A name with the component .rankcast was hidden, and deleted by any unpublish

An independent model tester (origins) found it. The case is `reserved_name_is_hidden_and_withdrawn`.

`publish` accepted `/game/.rankcast/` followed by 64 hexadecimal digits. `list` omitted the name, and the next `unpublish` of any name took it for the alias of
a withdrawn version and deleted it. Internal names are recognized by their text, and nothing reserved that text.

- `publish` and `channel set` refuse the component with exit 2, in the commands and the library.
- `parse_alias_owner()` accepts only the forms that a publisher creates: an index, the name of a rollback delta, or that of a waypoint record. Any other
  name that an earlier release has published stays, and can be fetched and unpublished.

Listings still omit such a name. Routers and origins compute the digest of a signed listing by the same rule, so changing the rule would break listings in a network of two releases.
The cost is that such a name cannot be published again, so it needs another name before its key is removed.

Tests: the case, `Name.ReservesTheInternalComponent`, `Name.OnlyTheInternalFormsHaveAnOwner` and `PublishLibraryTest.ErrorsHaveTheExitCodesOfTheCommands`.
