# A revoked origin received a release key

An independent model tester (operator) found it. The case, which is also the test, is `revoked_origin_receives_release_key`.

`publish --embargo` still named an origin that was revoked long before. That origin was the nearest, and got the build and its key. Each step of a command has its own sessions, starts without
revocations, and learns them from a neighbor. The upload answered the first request for the key before any other origin had connected.

- The upload starts with the revocations of the lookup before it, which a majority has answered. A revoked origin thus gets no session.
- The key waits until each named origin that responds has replied to the offer, because an origin sends its revocations first. That covers a revocation during the packing, and a revoked origin that
  answers the lookup alone by claiming to be the whole network.

The cost is that the key waits for the most distant named origin, or for about 1 s if one is down. The upload runs meanwhile.
