# A version could not be signed again after the removal of its key

An independent model tester (operator) found it. The case is `removed_key_blocks_signing_of_version`.

After a stolen key was removed, `publish` of a version whose base was gone exited 7, and advised the `--trust` that it had been given. It compares the source with the stored
index, and origins serve no content of an untrusted key.

| Option | Result |
|---|---|
| Sign first, and compare afterwards | If a thief has replaced the version, consoles would install it under the new key. Rejected |
| Let origins serve untrusted content to publishers | The publisher reads as an anonymous client, through the routers' data path. Rejected |
| **Give the content a temporary name under the new key** | Chosen |

The name is internal, unlisted and derived from the private key, and is withdrawn once the index is read. It exists only if `--trust` names the old key. The cost is that the origins verify the
content once more, and serve it by its content ID for that time. A `--base` that still has the removed key no longer stops the command either.

Tests: the case, and `test_key_rotation.py`.
