# Comparison with TCP downloaders

The links are TUN devices driven by the testbed's link model, so TCP and rankcast meet the same impairments.

`sudo bench/peers/run --parallel 22`, measured on real processes on a shared 32-core VM, with files on tmpfs.
Each cell is the median and range of 3 runs, from process start to exit, and every output is compared with its
source. Link 1 has 100 Mbit/s and 20 ms, link 2 has 30 Mbit/s and 60 ms, each with one RTT of buffer. `loss-A-B`
is percent per link, in both directions. rankcast fetches through one cold router, and the peers from nginx. curl
uses link 1 only. 0 is a run that had not finished after three times its ideal time plus 20 s.

- Bursts average 8 packets. They are counted in packets and not in time, so a single TCP flow that backs off
  prolongs its own burst. That overstates the advantage over curl and MPTCP.
- Faults occur at 3 s, with 2% and 6% loss. The server is down for 2 s. In these cases aria2c has 1 s timeouts,
  and curl is restarted with `--continue-at`.
- `share` is rankcast's part of the IP bytes on a loss-free link 1, over 25 s, when it starts 5 s after the other flow.

| Case | Ideal | rankcast | aria2c-bbr | mptcp-bbr | curl-bbr |
|---|---|---|---|---|---|
| 100MB/loss-0-0 | 130.0 Mbit/s | 120.9 (120.1-121.3) | 102.7 (98.8-116.2) | 110.8 (109.8-111.6) | 94.9 (94.9-95.0) |
| 100MB/loss-1-1 | 128.7 Mbit/s | 119.6 (118.8-120.0) | 97.3 (93.9-98.6) | 104.1 (95.6-114.2) | 93.1 (92.7-93.6) |
| 100MB/loss-2-6 | 126.2 Mbit/s | 116.3 (115.9-117.0) | 74.5 (69.3-89.8) | 103.3 (99.6-104.0) | 91.5 (89.4-92.3) |
| 100MB/loss-8-8 | 119.6 Mbit/s | 109.8 (109.7-111.1) | 83.5 (55.5-90.5) | 69.6 (64.4-82.4) | 80.9 (76.1-81.9) |
| 100MB/loss-10-10 | 117.0 Mbit/s | 107.3 (106.9-107.4) | 61.4 (55.6-90.2) | 70.6 (69.2-72.9) | 74.4 (74.2-75.3) |
| 1GB/loss-0-0 | 130.0 Mbit/s | 124.1 (124.0-124.3) | 119.9 (119.4-122.4) | 119.0 (119.0-119.5) | 94.3 (94.3-94.3) |
| 1GB/loss-1-1 | 128.7 Mbit/s | 123.0 (122.9-123.0) | 118.9 (117.1-120.7) | 114.0 (113.7-116.4) | 93.4 (93.2-93.5) |
| 1GB/loss-2-6 | 126.2 Mbit/s | 120.5 (120.4-120.5) | 116.6 (116.0-117.7) | 106.5 (102.8-108.9) | 92.2 (90.7-92.2) |
| 1GB/loss-8-8 | 119.6 Mbit/s | 114.1 (114.0-114.2) | 111.3 (109.3-111.9) | 93.5 (91.9-94.9) | 80.4 (78.6-80.7) |
| 1GB/loss-10-10 | 117.0 Mbit/s | 111.6 (111.4-111.6) | 108.3 (108.1-108.9) | 74.3 (73.8-75.9) | 76.9 (74.8-77.2) |
| burst/loss-2-6 | 126.2 Mbit/s | 116.0 (115.8-116.4) | 89.6 (65.6-96.9) | 104.8 (55.3-108.7) | 65.7 (0.0-91.4) |
| burst/loss-10-10 | 117.0 Mbit/s | 106.6 (105.1-107.1) | 85.6 (68.8-99.1) | 0.0 (0.0-0.0) | 35.9 (0.0-67.5) |
| fault/link-1-fails | 44.6 Mbit/s | 40.3 (40.3-40.3) | 35.3 (33.6-35.8) | 30.3 (23.3-31.5) | 0.0 (0.0-0.0) |
| fault/link-2-fails | 109.6 Mbit/s | 101.6 (101.6-101.9) | 81.7 (81.3-84.0) | 69.9 (65.7-82.6) | 92.3 (86.6-92.3) |
| fault/server-restarts | 95.9 Mbit/s | 89.0 (88.1-89.3) | 66.1 (50.1-66.6) | 68.3 (60.6-81.3) | 74.4 (68.2-74.9) |
| share/curl-bbr/buffer-20ms | 50% | 46.5 (38.0-48.6) |  |  |  |
| share/curl-bbr/buffer-200ms | 50% | 62.8 (62.8-63.7) |  |  |  |
| share/curl-cubic/buffer-20ms | 50% | 57.7 (53.7-61.2) |  |  |  |
| share/curl-cubic/buffer-200ms | 50% | 48.9 (48.3-51.2) |  |  |  |
| share/rankcast/buffer-20ms | 50% | 50.4 (49.1-50.5) |  |  |  |
| share/rankcast/buffer-200ms | 50% | 52.2 (48.4-56.4) |  |  |  |

On 1 GB, aria2c is within 3.5% of rankcast. The large differences are on 100 MB and after faults.

The first congestion controller already reached 90 to 92% of capacity on 100 MB, but failed the sharing cases
with a 20 ms buffer: it got 22-31% against BBR and took 80-84% from CUBIC (2 runs each). The transfer cases alone
would not have shown that.
