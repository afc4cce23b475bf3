#include "face/secure/hello_schedule.hpp"

#include <algorithm>

#include "face/liveness_monitor.hpp"

namespace rankcast {
namespace {

// A loss burst drops a number of packets, so copies shorten it. Clients, which are many, copy only the first.
constexpr int kHelloCopyCount = 3;

// A TLS request and its reply are ten times as large, and immediate copies would fill the queue of a slow
// link.
constexpr Duration kTlsCopyDelay = 100ms;

// TLS requests may use half of a slow uplink.
constexpr int kUplinkPacketTimesPerTlsRequest = 20;

// The first Hellos follow each other closely, because a loss burst lasts a number of packets, not a time.
constexpr Duration kMinHelloInterval = 2ms;

// A small fetch has no time for a backoff, so a client's first connection outlasts a burst of 75 packets.
constexpr Duration kDenseHelloInterval = 1500us;
constexpr Duration kDenseHelloTime = 110ms;

// After this time, the interval grows by one probe interval per second. A restart usually ends before it.
constexpr Duration kFirstConnectionBackoffTime = 4s;
constexpr Duration kReconnectionBackoffTime = 10s;

// Three attempts still fit the second within which progress resumes after an outage.
constexpr int64_t kMaxHelloBackoffFactor = 5;

// A neighbor that refuses is reachable, so there is no outage whose end must be detected quickly.
constexpr int kRefusedHelloBackoffFactor = 10;

}  // namespace

HelloStep plan_hello_step(const HandshakeProgress& progress, Random& random) {
  const Duration probe_interval = sample_outage_probe_interval(random);
  const Duration elapsed_time = progress.elapsed_time;
  const bool is_copied =
      progress.is_client ? elapsed_time == 0s : progress.rtt == 0s || elapsed_time >= kTlsCopyDelay;
  const int copy_count = is_copied ? kHelloCopyCount : 1;
  if (progress.is_refused) return {copy_count, kRefusedHelloBackoffFactor * probe_interval};

  const Duration backoff_time =
      progress.is_reconnection ? kReconnectionBackoffTime : kFirstConnectionBackoffTime;
  if (elapsed_time >= backoff_time) {
    // A lost attempt costs a whole interval.
    return {progress.is_path_lossy ? kHelloCopyCount : 1,
            std::min(1 + ((elapsed_time - backoff_time) / 1s), kMaxHelloBackoffFactor) * probe_interval};
  }
  const Duration dense_time = progress.is_client && !progress.is_reconnection ? kDenseHelloTime : 0s;
  if (elapsed_time < dense_time) return {copy_count, kDenseHelloInterval};
  const Duration interval = std::min(
      kMinHelloInterval + std::max((elapsed_time - dense_time) / 4, progress.rtt / 2), probe_interval);
  const Duration spacing = kUplinkPacketTimesPerTlsRequest * progress.uplink_packet_time;
  if (copy_count * spacing > interval) return {1, std::min(spacing, kMaxHelloBackoffFactor * probe_interval)};
  return {copy_count, interval};
}

}  // namespace rankcast
