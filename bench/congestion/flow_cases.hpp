// The classes of seeded links on which congestion_benchmark runs endless flows.
#pragma once

#include <functional>

#include "base/random.hpp"
#include "testbed/link/link_parameters.hpp"

namespace rankcast::testbed {

enum class StallTarget : uint8_t { kNone, kSender, kReceivers, kLink };

struct FlowCase {
  LinkParameters bottleneck;
  std::vector<LinkParameters> access_links;  ///< One per face. Empty: one face directly on `bottleneck`.
  Duration arrival_span{};
  Duration warm_up = 5s;  ///< From the last arrival to the measurement.
  Duration duration = 20s;
  size_t sender_count = 1;  ///< Their probes are not synchronized.
  double clock_rate_error = 0;
  size_t background_count = 0;  ///< The last faces. If there are any, only they are measured.

  StallTarget stall_target = StallTarget::kNone;
  Duration stall_duration = 25ms;
  Duration mean_stall_gap{};

  /// The last face is idle for this long before the measurement, and the first from half a second before it.
  Duration idle_duration{};
};

struct FlowClass {
  std::string_view name;
  std::function<FlowCase(Random&)> sample_case;
};

inline Duration sample_duration(Random& random, Duration low, Duration high) {
  return from_seconds(random.sample_log_uniform(to_seconds(low), to_seconds(high)));
}

/// 5 to 120 Mbit/s, 5 to 200 ms, and a buffer of 5 ms to 1 s.
inline FlowCase sample_single_case(Random& random, double min_loss, double max_loss,
                                   double burst_packets = 1) {
  const double rate_mbps = random.sample_log_uniform(5, 120);
  const Duration rtt = sample_duration(random, 5ms, 200ms);
  const double loss_rate = std::lerp(min_loss, max_loss, random.sample_uniform());
  FlowCase result{.bottleneck = make_symmetric_link(rate_mbps, rtt, loss_rate, burst_packets)};
  result.bottleneck.downlink.buffer = sample_duration(random, 5ms, 1s);
  return result;
}

/// 4 to 40 faces with 10 to 150 ms share 1 to 10 Mbit/s each, and their links offer 2 to 20 times that.
inline FlowCase sample_crowd_case(Random& random, double min_loss = 0, double max_loss = 0.08) {
  const double face_count = std::round(random.sample_log_uniform(4, 40));
  const double share_mbps = std::min(random.sample_log_uniform(1, 10), 120 / face_count);
  FlowCase result{.bottleneck = make_symmetric_link(face_count * share_mbps, 2ms), .arrival_span = 4s};
  result.bottleneck.downlink.buffer = sample_duration(random, 20ms, 200ms);
  const double access_mbps = share_mbps * random.sample_log_uniform(2, 20);
  while (static_cast<double>(result.access_links.size()) < face_count) {
    const Duration rtt = sample_duration(random, 10ms, 150ms);
    result.access_links.push_back(
        make_symmetric_link(access_mbps, rtt, std::lerp(min_loss, max_loss, random.sample_uniform())));
    result.access_links.back().downlink.buffer = 50ms;
  }
  return result;
}

inline FlowCase add_policer(FlowCase result) {
  DirectionParameters& downlink = result.bottleneck.downlink;
  downlink.policer_rate_bps = std::exchange(downlink.rate_bps, 10 * downlink.rate_bps);
  return result;
}

inline FlowCase set_queue(FlowCase result, QueueKind queue, Duration buffer) {
  result.bottleneck.downlink.queue = queue;
  result.bottleneck.downlink.buffer = buffer;
  return result;
}

inline QueueKind sample_aqm(Random& random) {
  return random.sample_below(2) == 0 ? QueueKind::kCodel : QueueKind::kPie;
}

/// The rate is log-normal, and changes every 100 ms.
inline FlowCase sample_cellular_case(Random& random) {
  const double rate_mbps = random.sample_log_uniform(10, 80);
  FlowCase result{.bottleneck = make_symmetric_link(rate_mbps, sample_duration(random, 30ms, 90ms), 0.01)};
  DirectionParameters& downlink = result.bottleneck.downlink;
  downlink.buffer = sample_duration(random, 150ms, 1s);
  downlink.jitter = sample_duration(random, 2ms, 10ms);
  downlink.rate_cycle.interval = 100ms;
  constexpr double kCorrelation = 0.7;
  const double sigma = std::lerp(0.3, 0.6, random.sample_uniform());
  for (double value = 0; downlink.rate_cycle.multipliers.size() < 200;) {
    const double normal = std::sqrt(-2 * std::log(1 - random.sample_uniform())) *
                          std::cos(2 * std::numbers::pi * random.sample_uniform());
    value = (kCorrelation * value) + (sigma * normal * std::sqrt(1 - (kCorrelation * kCorrelation)));
    downlink.rate_cycle.multipliers.push_back(std::exp(value));
  }
  return result;
}

inline FlowCase add_tcp_flows(Random& random, FlowCase result, TcpAlgorithm algorithm) {
  constexpr std::array<size_t, 8> kFlowCounts{1, 1, 2, 2, 3, 4, 6, 8};
  const LinkParameters& link = result.access_links.empty() ? result.bottleneck : result.access_links.front();
  result.bottleneck.downlink.tcp_flows = {.count = kFlowCounts.at(random.sample_below(kFlowCounts.size())),
                                          .algorithm = algorithm,
                                          .rtt = 2 * link.downlink.delay};
  if (random.sample_below(2) == 0) result.bottleneck.downlink.tcp_flows.start_time = 3s;
  result.warm_up = 13s;
  return result;
}

inline FlowCase add_stalls(Random& random, FlowCase result, StallTarget target) {
  result.stall_target = target;
  result.mean_stall_gap = sample_duration(random, 75ms, 1s);
  return result;
}

inline FlowCase sample_deep_case(Random& random) {
  FlowCase result = sample_single_case(random, 0, 0.04);
  result.bottleneck.downlink.buffer = sample_duration(random, 50ms, 1s);
  return result;
}

/// Stalls of 50 to 700 ms take a fifth of the time.
inline FlowCase sample_long_stall_case(Random& random, StallTarget target) {
  FlowCase result = set_queue(sample_deep_case(random), QueueKind::kFifo, 1s);
  result.stall_target = target;
  result.stall_duration = sample_duration(random, 50ms, 700ms);
  result.mean_stall_gap = 4 * result.stall_duration;
  return result;
}

inline FlowCase sample_jitter_case(Random& random) {
  FlowCase result = sample_deep_case(random);
  result.bottleneck.downlink.jitter = sample_duration(random, 2ms, 30ms);
  return result;
}

inline FlowCase set_background(FlowCase result) {
  result.background_count = std::max<size_t>(1, result.access_links.size());
  return result;
}

/// A port serves 3 to 8 faces at nearly the rates of their links, and replaces one by a face that has waited.
inline FlowCase sample_resume_case(Random& random) {
  const size_t served_count = 3 + random.sample_below(6);
  const double access_mbps = random.sample_log_uniform(10, 50);
  const double port_mbps = static_cast<double>(served_count) * access_mbps / 1.15;
  FlowCase result{.bottleneck = make_symmetric_link(port_mbps, 2ms), .warm_up = 1s, .duration = 2s};
  result.bottleneck.downlink.buffer = 20ms;
  result.arrival_span = 4s;
  result.idle_duration = sample_duration(random, 3s, 6s);
  while (result.access_links.size() <= served_count) {
    const Duration rtt = sample_duration(random, 10ms, 90ms);
    result.access_links.push_back(make_symmetric_link(access_mbps, rtt, 0.08 * random.sample_uniform()));
  }
  return result;
}

inline std::vector<FlowClass> list_classes_without_tcp() {
  return {
      {"alone", [](Random& random) { return sample_single_case(random, 0, 0.08); }},
      {"alone-bursts", [](Random& random) { return sample_single_case(random, 0.04, 0.1, 8); }},
      {"alone-heavy-loss", [](Random& random) { return sample_single_case(random, 0.15, 0.3); }},
      {"alone-policer", [](Random& random) { return add_policer(sample_single_case(random, 0, 0.04)); }},
      {"alone-long",
       [](Random& random) {
         FlowCase result = sample_deep_case(random);
         result.bottleneck.downlink.delay = result.bottleneck.uplink.delay =
             sample_duration(random, 75ms, 200ms);
         result.bottleneck.downlink.jitter = 300us;
         return result;
       }},
      {"alone-jitter", sample_jitter_case},
      {"alone-cellular", sample_cellular_case},
      {"alone-fast-clock",
       [](Random& random) {
         FlowCase result = sample_deep_case(random);
         result.clock_rate_error = random.sample_log_uniform(0.001, 0.1);
         return result;
       }},
      {"alone-slow-clock",
       [](Random& random) {
         FlowCase result = sample_deep_case(random);
         result.clock_rate_error = -random.sample_log_uniform(0.001, 0.1);
         return result;
       }},
      {"stall-sender",
       [](Random& random) { return add_stalls(random, sample_deep_case(random), StallTarget::kSender); }},
      {"stall-short-buffer",
       [](Random& random) {
         return add_stalls(random, set_queue(sample_deep_case(random), QueueKind::kFifo, 10ms),
                           StallTarget::kSender);
       }},
      {"stall-receiver",
       [](Random& random) { return add_stalls(random, sample_deep_case(random), StallTarget::kReceivers); }},
      {"stall-long-link", [](Random& random) { return sample_long_stall_case(random, StallTarget::kLink); }},
      {"stall-long-receiver",
       [](Random& random) { return sample_long_stall_case(random, StallTarget::kReceivers); }},
      {"stall-long-sender",
       [](Random& random) { return sample_long_stall_case(random, StallTarget::kSender); }},
      {"crowd", [](Random& random) { return sample_crowd_case(random); }},
      {"crowd-short-buffer",
       [](Random& random) { return set_queue(sample_crowd_case(random), QueueKind::kFifo, 5ms); }},
      {"crowd-aqm",
       [](Random& random) {
         const QueueKind queue = sample_aqm(random);
         return set_queue(sample_crowd_case(random), queue, 200ms);
       }},
      {"crowd-policer", [](Random& random) { return add_policer(sample_crowd_case(random)); }},
      {"crowd-heavy-loss", [](Random& random) { return sample_crowd_case(random, 0.15, 0.3); }},
      {"crowd-jitter",
       [](Random& random) {
         FlowCase result = sample_crowd_case(random);
         for (LinkParameters& link : result.access_links) link.downlink.jitter = random.sample_below(2) * 5ms;
         return result;
       }},
      {"crowd-unsynchronized",
       [](Random& random) {
         FlowCase result = sample_crowd_case(random);
         result.sender_count = 4;
         return result;
       }},
      {"crowd-stall-sender",
       [](Random& random) { return add_stalls(random, sample_crowd_case(random), StallTarget::kSender); }},
      {"resume", sample_resume_case},
  };
}

inline std::vector<FlowClass> list_flow_classes() {
  using enum TcpAlgorithm;
  const auto sample_clean = [](Random& random) { return sample_single_case(random, 0, 0); };
  std::vector<FlowClass> classes{
      {"cubic", [=](Random& random) { return add_tcp_flows(random, sample_clean(random), kCubic); }},
      {"cubic-aqm",
       [=](Random& random) {
         const QueueKind queue = sample_aqm(random);
         return add_tcp_flows(random, set_queue(sample_clean(random), queue, 200ms), kCubic);
       }},
      {"cubic-policer",
       [=](Random& random) { return add_tcp_flows(random, add_policer(sample_clean(random)), kCubic); }},
      {"cubic-cellular",
       [](Random& random) { return add_tcp_flows(random, sample_cellular_case(random), kCubic); }},
      {"bbr", [=](Random& random) { return add_tcp_flows(random, sample_clean(random), kBbr); }},
      {"bbr-aqm",
       [=](Random& random) {
         const QueueKind queue = sample_aqm(random);
         return add_tcp_flows(random, set_queue(sample_clean(random), queue, 200ms), kBbr);
       }},
      {"bbr-loss",
       [](Random& random) { return add_tcp_flows(random, sample_single_case(random, 0.005, 0.04), kBbr); }},
      {"bbr-cellular",
       [](Random& random) { return add_tcp_flows(random, sample_cellular_case(random), kBbr); }},
      {"crowd-bbr", [](Random& random) { return add_tcp_flows(random, sample_crowd_case(random), kBbr); }},
      {"crowd-cubic",
       [](Random& random) { return add_tcp_flows(random, sample_crowd_case(random), kCubic); }},
      {"background-jitter", [](Random& random) { return set_background(sample_jitter_case(random)); }},
      {"background-cellular", [](Random& random) { return set_background(sample_cellular_case(random)); }},
      {"background-only-crowd", [](Random& random) { return set_background(sample_crowd_case(random)); }},
      {"background-in-crowd",
       [](Random& random) {
         FlowCase result = sample_crowd_case(random);
         result.background_count = 1;
         return result;
       }},
      {"background-bbr",
       [=](Random& random) { return set_background(add_tcp_flows(random, sample_clean(random), kBbr)); }},
      {"background-aqm",
       [=](Random& random) {
         const QueueKind queue = sample_aqm(random);
         return set_background(add_tcp_flows(random, set_queue(sample_clean(random), queue, 200ms), kCubic));
       }},
      {"background-cubic",
       [=](Random& random) { return set_background(add_tcp_flows(random, sample_clean(random), kCubic)); }},
  };
  const std::vector<FlowClass> first_classes = list_classes_without_tcp();
  classes.insert(classes.begin(), first_classes.begin(), first_classes.end());
  return classes;
}

}  // namespace rankcast::testbed
