# Open: consoles whose UDP is policed together stay with UDP

The manual had this as a limit, and we reproduced it as `shared_udp_policer_keeps_consoles_off_tcp`. One policer passes 1 MB/s of UDP to 8 consoles.
In one run, 3 changed to TCP and fetched 20 MB in 10 s. The other 5 kept making progress, and missed a deadline of 60 s.

**Cause.** Faces that lose packets at one policer form a group, and a face in a group does not probe TCP.

**Why it is open.** That rule keeps consoles on a shared link from changing to TCP and starving each other, and a shared policer of UDP looks the same until one of them has tried.

**Attempt.** We built a probe for policed groups. It ran TCP at half of the UDP rate, counted TCP's losses as steps in the one-way delay, and continued only if they were below a third of UDP's.
Simulated, with 8 consoles and 2% random loss:

| Policer | Result |
|---|---|
| 8 Mbit/s, only UDP | TCP carried 24 to 107 Mbit/s after 12 s, but consoles kept returning to UDP |
| 20 Mbit/s, all traffic | UDP lost 8 to 15%, and the smoother TCP only 0 to 8%. In all 5 seeds, consoles changed to TCP. In the traced one, that left the others below 10 packets per second |

TCP's loss behind a common policer is thus within the 1 to 8% of an access link, and one wrong decision starves a whole group. A stricter test would help only on links without loss.
We kept the slow but fair behavior. A fix must first hold a TCP face to its share behind a policer, which needs the router's count of retransmissions.

**Test.** The case, which is expected to fail.
