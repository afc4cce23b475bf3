# Who gets a face when the table is full

The table had 100,000 faces and a quota of 16,384 per IPv4 address or IPv6 /64. Seven addresses filled it, and so did one home
connection, whose /56 has 256 such prefixes. After that, every console was refused.

The figures are calculated from those limits. `tests/face/admission_test.cpp` checks the chosen rule on smaller tables.

| Option | 5,000 consoles behind one NAT | Greedy clients |
|---|---|---|
| A quota of 1,000 | 4,000 are refused by an empty router | 100 addresses exclude everybody |
| A quota of 5,000 per address or /56 | Served, unless they come late | 20 addresses exclude everybody |
| Evict from the heaviest /64 | Cut to 389 by one /56 | Exclude nobody |
| Evict from the heaviest prefix at three lengths (chosen) | All served beside up to 19 greedy /24 or /48 prefixes | Exclude nobody |

One flat length does not work for IPv6. A mobile carrier gives each phone a /64, so counting only per /56 or /48 would let one phone
exclude its neighbors. A newcomer evicts only from a prefix that has at least two more faces than its own; otherwise two equal prefixes would
evict each other forever. The newest face goes, because it has the least progress to lose.

Many unrelated prefixes, as in a botnet, still reduce a NAT to an equal share. Anonymous clients offer nothing else to tell them apart.
