# A public address of each IP version

## Problem

A router had one public address. An IPv6-only console could not follow a referral to an IPv4 address, and fetched everything from the bootstrap router.

## Options

| Option | Verdict |
|---|---|
| A second claim, which a neighbor validates | Fails where the routers' backbone has only IPv4 |
| Each referring router challenges the address | Keeps the full guarantee, but needs a new packet and state for each pair of routers |
| An extension of the announcement | Nodes of release 0.4.0 drop it when they relay, and it is not signed |
| **Two more prefixes of the signed claim, after a challenge of the router to itself** | Passes earlier nodes, and stops a mistyped address |

A compromised router can name any second address. It could already attract clients by its prefixes, and redirect them anywhere. The check does not see a firewall; a console then returns to its first router after 2 s.

On real processes, the near router now sends 30.6 MB of a fetch of 30 MB, and the bootstrap router none.
