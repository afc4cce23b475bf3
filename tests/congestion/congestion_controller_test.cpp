#include "congestion/congestion_controller.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {
namespace {

TEST(CongestionControllerTest, IdleSenderDoesNotLowerTheDeliveryRate) {
  TimePoint now{100s};
  const auto controller = make_congestion_controller(20ms, kClientInitialWindowPackets);
  uint64_t sequence_number = 0;
  const auto deliver_packets = [&](Duration spacing, bool is_application_limited) {
    for (int count = 0; count < 2000; ++count) {
      now += spacing;
      controller->handle_data(now, {sequence_number++, now.time_since_epoch(), is_application_limited});
      controller->update_allowance(now);
    }
  };
  deliver_packets(100us, false);
  deliver_packets(10ms, true);
  EXPECT_NEAR(controller->get_delivery_rate_pps(), 10'000, 600);
}

TEST(CongestionControllerTest, LossBurstAmongTheFirstPacketsDoesNotEndStartup) {
  const auto controller = make_congestion_controller(20ms, kClientInitialWindowPackets);
  TimePoint now{get_phase_end(ProbePhase::kReference)};
  for (const uint64_t sequence_number : {0U, 20U}) {
    now += 50ms;
    controller->handle_data(now, {sequence_number, now.time_since_epoch()});
  }
  EXPECT_TRUE(controller->is_in_startup());
}

TEST(CongestionControllerTest, SingleLossBurstOnAPathWithJitterDoesNotEndStartup) {
  for (const uint64_t first_lost_number : {6U, 20U, 40U, 60U}) {
    for (const uint64_t lost_count : {10U, 30U, 60U}) {
      const auto controller = make_congestion_controller(60ms, kClientInitialWindowPackets);
      Random random(first_lost_number);
      TimePoint send_time{get_phase_end(ProbePhase::kReference)};
      for (uint64_t number = 0; number < first_lost_number + lost_count + 20; ++number, send_time += 2ms) {
        if (number >= first_lost_number && number < first_lost_number + lost_count) continue;
        controller->handle_data(send_time + (1us * random.sample_below(1000)),
                                {number, send_time.time_since_epoch()});
      }
      EXPECT_TRUE(controller->is_in_startup()) << lost_count << " packets from " << first_lost_number;
    }
  }
}

TEST(CongestionControllerTest, QueueOfOneGenerationDoesNotEndStartupFarBelowTheLinkRate) {
  constexpr Duration kLinkPacketTime = 80us;
  const auto controller = make_congestion_controller(200ms, kPeerInitialWindowPackets);
  TimePoint send_time{100 * kProbePeriod + get_phase_end(ProbePhase::kReference)};
  TimePoint now = send_time;
  uint64_t sequence_number = 0;
  const auto send_packets = [&](int packet_count, Duration idle_time, Duration spacing) {
    send_time += idle_time;
    for (int index = 0; index < packet_count; ++index, send_time += spacing) {
      now = std::max(now + kLinkPacketTime, send_time);
      controller->handle_data(now, {sequence_number++, send_time.time_since_epoch(), index == 0});
      controller->update_allowance(now);
    }
  };
  send_packets(800, 0ms, 250us);
  send_packets(224, 20ms, 40us);
  send_packets(1, 50ms, 0us);
  EXPECT_GT(controller->update_allowance(now).pacing_rate_pps, 0.7 / to_seconds(kLinkPacketTime));
}

TEST(CongestionControllerTest, OutageDuringAnOverloadIsNoMeasureOfTheCapacity) {
  const auto controller = make_congestion_controller(20ms, kPeerInitialWindowPackets);
  TimePoint send_time{100 * kProbePeriod + get_phase_end(ProbePhase::kReference)};
  uint64_t sequence_number = 0;
  const auto deliver_packets = [&](int packet_count, uint64_t sequence_step, Duration queue_delay) {
    for (int index = 0; index < packet_count; ++index, send_time += 5ms) {
      sequence_number += sequence_step;
      controller->handle_data(send_time + queue_delay, {sequence_number, send_time.time_since_epoch()});
      controller->update_allowance(send_time + queue_delay);
    }
  };
  // The link delivers 200 packets/s. Its buffer fills, and then drops half of the packets.
  deliver_packets(40, 1, 0ms);
  deliver_packets(40, 2, 100ms);
  send_time += kProbePeriod;
  sequence_number += 100;
  deliver_packets(2, 1, 100ms);
  EXPECT_GT(controller->get_delivery_rate_pps(), 50);
}

/// Returns the pacing rate after 10 s on a path of 10,000 packets/s without queue or loss. Marks
/// start after 1 s.
double run_with_marks(uint64_t packets_per_mark) {
  const auto controller = make_congestion_controller(20ms, kClientInitialWindowPackets);
  uint64_t sequence_number = 0;
  double rate_pps = 1000;
  for (TimePoint now{100s}; now < TimePoint{110s}; now += from_seconds(1 / std::min(rate_pps, 10'000.0))) {
    const Duration send_time = now.time_since_epoch();
    controller->handle_data(now, {sequence_number++, send_time, false,
                                  now > TimePoint{101s} && sequence_number % packets_per_mark == 0});
    rate_pps = controller->update_allowance(now).pacing_rate_pps;
  }
  return rate_pps;
}

TEST(CongestionControllerTest, MarksLowerTheRate) { EXPECT_LT(run_with_marks(20), 2000); }

TEST(CongestionControllerTest, PathThatMarksEveryPacketKeepsItsRate) { EXPECT_GE(run_with_marks(1), 9000); }

TEST(PathSamplerTest, ReorderedRunLeavesNoGap) {
  PathSampler sampler;
  const SendAllowance allowance{.pacing_rate_pps = 1000};
  const TimePoint start_time{get_phase_end(ProbePhase::kReference)};
  std::optional<PathSample> sample;
  for (const uint64_t number : {0U, 4U, 1U, 2U, 3U, 5U}) {
    const TimePoint time = start_time + (number == 5 ? 10ms : 0ms);
    sample = sampler.add_arrival(time, {number, time.time_since_epoch()}, allowance, 0.005);
  }
  const PacketCounts counts = sample.value_or(PathSample{}).counts;
  EXPECT_EQ(counts.received, 5);
  EXPECT_EQ(counts.gaps, 0);
}

TEST(PathSamplerTest, SingleRepairsDoNotCountAsWholeBursts) {
  PathSampler sampler;
  const SendAllowance allowance{.pacing_rate_pps = 7000, .burst_packets = 48};
  std::optional<PathSample> sample;
  for (uint64_t number = 0; !sample; ++number) {
    const TimePoint time{get_phase_end(ProbePhase::kReference) + (number * 3ms)};
    sample = sampler.add_arrival(time, {number, time.time_since_epoch(), true}, allowance, 0.02);
  }
  EXPECT_NEAR(sample->get_active_rate_pps(), allowance.pacing_rate_pps, 1);
}

TEST(PathSamplerTest, BurstsThatExceedTheAllowanceAreNotIdleTime) {
  constexpr uint64_t kSentBurstPackets = 12;
  PathSampler sampler;
  const SendAllowance allowance{.pacing_rate_pps = 1000, .burst_packets = 2};
  std::optional<PathSample> sample;
  for (uint64_t number = 0; !sample; ++number) {
    const TimePoint time{get_phase_end(ProbePhase::kReference) +
                         (number / kSentBurstPackets * kSentBurstPackets * 1ms)};
    sample = sampler.add_arrival(time, {number, time.time_since_epoch()}, allowance, 0.02);
  }
  EXPECT_FALSE(sample->was_sender_idle());
  EXPECT_NEAR(sample->get_active_rate_pps(), allowance.pacing_rate_pps, 1);
}

void expect_usable_outputs(CongestionController& controller, TimePoint now) {
  const SendAllowance allowance = controller.update_allowance(now);
  ASSERT_TRUE(std::isfinite(allowance.pacing_rate_pps));
  ASSERT_GE(allowance.pacing_rate_pps, 1);
  ASSERT_GE(allowance.window_packets, 1);
  ASSERT_GE(allowance.burst_packets, 1);
  ASSERT_GT(allowance.feedback_interval, 0ns);
  ASSERT_GT(controller.get_delivery_rate_pps(), 0);
  ASSERT_LT(controller.get_loss_rate(), 1);
}

TEST(CongestionControllerTest, ArbitraryTimestampsAndSequenceNumbersGiveUsableAllowances) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const auto sample_magnitude = [&](uint64_t max_bits) {
      return random.sample_below(uint64_t{1} << random.sample_below(max_bits));
    };
    TimePoint now{100s};
    const auto controller =
        make_congestion_controller(Duration(sample_magnitude(33)), kClientInitialWindowPackets);
    DataArrival arrival{.sequence_number = 1'000'000};
    for (int step = 0; step < 2000; ++step) {
      now += Duration(sample_magnitude(15 + (seed % 20)));
      arrival.sequence_number += 1 + sample_magnitude(1 + (seed % 12)) - sample_magnitude(3);
      arrival.send_time +=
          random.sample_below(2) == 0 ? 0ns : Duration(sample_magnitude(30)) - Duration(sample_magnitude(28));
      arrival.is_application_limited = random.sample_below(8) == 0;
      arrival.is_congestion_marked = random.sample_below(16) == 0;
      controller->handle_data(now, arrival);
      controller->handle_rate_hint(static_cast<double>(sample_magnitude(32)));
      controller->handle_rtt_sample(now, Duration(sample_magnitude(33)));
      ASSERT_NO_FATAL_FAILURE(expect_usable_outputs(*controller, now))
          << "seed " << seed << ", step " << step;
    }
  }
}

}  // namespace
}  // namespace rankcast
