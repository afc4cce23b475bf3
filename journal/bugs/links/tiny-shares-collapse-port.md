# A crowd that arrived at tiny shares collapsed the port

**Fault.** If a crowd arrives at a port with less than about 50 kbit/s per console, the port stays overloaded, and passes mostly small packets.

| Real: 64 consoles, 150 kB each, 2 Mbit/s, `--timeout 30`, one run each | Complete in 70 s | Sessions | Dropped packets |
|---|---|---|---|
| Default | 7 | 1,968 | 74% |
| Release 0.4.0 | 32 | 1,288 | 67% |
| `--max-tcp-connections 0` | 64 | 78 | 27% |
| `--egress-limit 1900kbit/s` | 64 | 160 | 3% |

Simulated, 251 of 300 consoles failed at 12 Mbit/s, 9 of 100 at 5 Mbit/s, and none of 100 at 10 Mbit/s. An established crowd of 100 survived 60 s at 2 Mbit/s.

**Cause.** The runs without TCP point to the fallback. A console that loses all of its Data packets races TCP connections, whose handshakes take the port from the Data of the others.

**Fix.** A [budget for handshakes](../../tiny-shares.md).

**Test.** `tiny_shares_collapse_port`.
