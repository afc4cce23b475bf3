# Open: consoles whose UDP is policed together stay with UDP

The manual had this as a limit, and we reproduced it as `shared_udp_policer_keeps_consoles_off_tcp`. One policer passes 1 MB/s of UDP to 8 consoles.
In one run, 3 changed to TCP and fetched 20 MB in 10 s. The other 5 kept making progress, and missed a deadline of 60 s.

**Cause.** It was read, not traced. Faces that lose packets at one policer form a group, and a face in a group does not probe TCP.

**Why it is open.** That rule keeps consoles on a shared link from changing to TCP and starving each other, and a shared policer of UDP looks the same until one of them has tried. We tried no change.

**Test.** The case, which is expected to fail.
