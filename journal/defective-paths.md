# Dead source ports and lost segmented messages

Both faults were reproduced on real processes, and needed an operator. The cases are in `tests/e2e/cases/links`.

## A stale NAT entry

A parent behind a DNAT rule restarts with another private address. The edge router's Hellos keep the old conntrack entry alive, so it never reconnects.

| Option | Why not |
|---|---|
| Stop sending until the entry expires | The timeout is 30 to 180 s, and every ordinary outage would last that long |
| Move the face to another port after a silence | A firewall may admit only the listen port, so recovery behind it would wait for the move back |
| Rotate among a few fixed ports | Each of them gets a stale entry if it is tried before the rule is updated |
| Keep the listen port, and add one Hello from a new port every 4 s (kept) | |

The listen port's Hellos leave first, so a face moves only if they really fail. Each peer has at most one extra socket. The case's fetch now succeeds after 4 s. The send threads have only the listen socket, so such a face does not use them.

## Segmentation offload

A virtual network card can lose a whole GSO message after `sendmmsg` has accepted it. Bursts have at least two packets, so under 1 Mbit/s arrived.

An option would need an operator. Turning offload off for a fixed time after heavy loss would double the CPU cost of all faces after each outage. The sender therefore does what it does for ECN:
after 16 consecutive losses it sends single datagrams, and probes with a segmented pair after 16, 32, 64 packets and so on. A false alarm costs about two round trips without offload. A defective path
loses under 50 of 100,000 packets, and the case's 30 MB take 0.2 s, as without the fault.

Nothing reports the loss of handshake and Control packets, so those are segmented only when they join a burst of Data.
