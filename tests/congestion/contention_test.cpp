// Many real faces behind one bottleneck, in virtual time.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "tests/congestion/flows.hpp"
#include "tests/seeded_test.hpp"

namespace rankcast::testbed {
namespace {

constexpr double kCollapseDropRatio = 0.2;

struct GroupResult {
  double utilization = 0;
  double drop_ratio = 0;
  double mark_ratio = 0;
  double slowest_ratio = 0;  ///< The rate of the slowest face over the mean.
  double p5_ratio = 0;       ///< The same for the 5th percentile of the rates.
  double cubic_share = 0;
  Duration queue_delay_p95{};     ///< Of the last face.
  bool has_policed_face = false;  ///< Its console would try TCP.
};

/// Faces with RTTs of 10 to 150 ms, whose access links offer ten times the rate of the bottleneck.
class ContentionTest : public testing::Test {
 protected:
  /// Measures the 20 s that start 5 s after the last arrival.
  GroupResult run_group() {
    start_flows();
    network_.run_for(5s);
    std::vector<double> shares(face_count_ + 1);
    const double capacity_bytes = bottleneck_.downlink.get_capacity_bps({}) * 20 / 8;
    network_.set_arrival_observer(
        [&](TimePoint /*time*/, LinkId link, Direction direction, size_t size_bytes) {
          const auto index = static_cast<size_t>(link);
          if (direction == Direction::kDownlink)
            shares[index] += static_cast<double>(size_bytes) / (1 - get_loss_rate(index)) / capacity_bytes;
        });
    const LinkLoad initial_load = network_.get_hop_load(0, Direction::kDownlink);
    network_.run_for(20s);
    network_.set_arrival_observer({});

    const LinkLoad& load = network_.get_hop_load(0, Direction::kDownlink);
    const auto offered_count = static_cast<double>(load.packets_offered - initial_load.packets_offered);
    const auto face_shares = std::span(shares).first(face_count_);
    std::ranges::sort(face_shares);
    const double utilization = std::accumulate(face_shares.begin(), face_shares.end(), 0.0);
    const double mean_share = utilization / static_cast<double>(face_count_);
    const LinkModel& last_link = network_.get_link_model(flows_.back().get_link(), Direction::kDownlink);
    return {
        .utilization = utilization,
        .drop_ratio =
            static_cast<double>(load.packets_dropped - initial_load.packets_dropped) / offered_count,
        .mark_ratio = static_cast<double>(load.packets_marked - initial_load.packets_marked) / offered_count,
        .slowest_ratio = face_shares.front() / mean_share,
        .p5_ratio = face_shares[(face_count_ - 1) / 20] / mean_share,
        .cubic_share = shares.back(),
        .queue_delay_p95 = last_link.get_queue_delays().get_quantile(0.95),
        .has_policed_face = std::ranges::any_of(flows_, [](const FaceFlow& flow) {
          return flow.get_estimate().is_policed && !flow.get_estimate().is_in_group;
        })};
  }

  GroupResult expect_sharing(double max_drop_ratio, double min_slowest_ratio) {
    const GroupResult result = run_group();
    assert_for_every_seed(result.utilization > 1 / kMaxStretch && result.drop_ratio < kCollapseDropRatio,
                          fmt::format("utilization {}, drops {}", result.utilization, result.drop_ratio));
    EXPECT_GT(result.utilization, 0.96);
    EXPECT_LE(result.drop_ratio, max_drop_ratio);
    expect_rate(result.slowest_ratio, min_slowest_ratio, min_slowest_ratio);
    return result;
  }

  void expect_short_queue_and_equal_shares() {
    const GroupResult result = expect_sharing(0.01, 1 / kMaxStretch);
    EXPECT_GT(result.utilization, 0.98);
    EXPECT_GT(result.queue_delay_p95, 0ms);
    EXPECT_LT(result.queue_delay_p95, 30ms);
  }

  size_t face_count_ = 20;
  LinkParameters bottleneck_ = make_symmetric_link(30, 2ms);
  Duration arrival_span_ = 4s;
  double min_loss_rate_ = 0;
  double max_loss_rate_ = 0.1;
  std::vector<Duration> sender_clock_offsets_{0ms};
  bool are_senders_neighbors_ = false;
  bool has_cubic_flow_ = false;

 private:
  [[nodiscard]] double get_loss_rate(size_t index) const {
    return std::lerp(min_loss_rate_, max_loss_rate_, static_cast<double>(index % 5) / 4);
  }

  void start_flows() {
    for (const Duration offset : sender_clock_offsets_)
      senders_.emplace_back(network_, get_test_clock_offset() + offset);
    if (are_senders_neighbors_) {
      for (FaceSender& sender : senders_) sender.follow_clock(senders_.back());
    }
    const double access_mbps =
        10e-6 * bottleneck_.downlink.get_capacity_bps({}) / static_cast<double>(face_count_);
    HopPlan plan{.hops = {{bottleneck_}}};
    for (size_t index = 0; index < face_count_ + (has_cubic_flow_ ? 1 : 0); ++index) {
      const Duration rtt = has_cubic_flow_ ? 28ms : 8ms + (static_cast<int>(index * 53 % 141) * 1ms);
      LinkParameters access = make_symmetric_link(access_mbps, rtt, get_loss_rate(index));
      access.downlink.buffer = 50ms;
      plan.routes.push_back({0, static_cast<uint32_t>(plan.hops.size())});
      plan.hops.push_back({access, 2 * plan.hops.size()});
      if (index < face_count_) {
        flows_.emplace_back(network_, access, make_congestion_controller, &senders_[index % senders_.size()]);
      } else {
        cubic_flow_.emplace(network_, access);
      }
    }
    network_.set_hop_plan(std::move(plan));
    network_.start_measurement();
    for (const FaceFlow& flow : flows_) network_.pause_node(flow.get_receiver_host());
    for (const FaceFlow& flow : flows_) {
      network_.run_for(arrival_span_ / static_cast<int>(face_count_));
      network_.resume_node(flow.get_receiver_host());
    }
  }

  Network network_{
      {.seed = get_test_seed(), .payload_mode = PayloadMode::kOmitted, .timer_resolution = 50us}};
  std::deque<FaceSender> senders_;
  std::deque<FaceFlow> flows_;
  std::optional<CubicFlow> cubic_flow_;
};

SEEDED_TEST_F(ContentionTest, GroupSharesAShortFifo) {
  bottleneck_.downlink.buffer = 20ms;
  expect_short_queue_and_equal_shares();
}

SEEDED_TEST_F(ContentionTest, GroupSharesADeepFifo) {
  bottleneck_.downlink.buffer = 200ms;
  expect_short_queue_and_equal_shares();
}

SEEDED_TEST_F(ContentionTest, GroupSharesABufferBelowItsTargetDelay) {
  bottleneck_.downlink.buffer = 5ms;
  expect_sharing(0.07, 0.75);
}

SEEDED_TEST_F(ContentionTest, GroupSharesAPolicer) {
  bottleneck_.downlink.policer_rate_bps = std::exchange(bottleneck_.downlink.rate_bps, 1e9);
  EXPECT_FALSE(expect_sharing(0.05, 0.75).has_policed_face);
}

SEEDED_TEST_F(ContentionTest, GroupSharesAQueueThatMarks) {
  bottleneck_.downlink.buffer = 200ms;
  bottleneck_.downlink.queue = QueueKind::kCodel;
  bottleneck_.downlink.has_ecn = true;
  const double mark_ratio = expect_sharing(0.001, 0.75).mark_ratio;
  EXPECT_GT(mark_ratio, 0);
  EXPECT_LT(mark_ratio, 0.05);
}

SEEDED_TEST_F(ContentionTest, GroupWithHeavyRandomLossFillsItsLink) {
  bottleneck_.downlink.buffer = 50ms;
  min_loss_rate_ = 0.2;
  max_loss_rate_ = 0.3;
  const GroupResult result = run_group();
  expect_rate(result.utilization, 0.9, 1);
  expect_rate(result.slowest_ratio, 0.7, 0.7);
  EXPECT_LT(result.drop_ratio, 0.01);
}

SEEDED_TEST_F(ContentionTest, SendersWithSynchronizedClocksShareALink) {
  bottleneck_.downlink.buffer = 200ms;
  sender_clock_offsets_ = {0ms, 10ms};
  EXPECT_LT(expect_sharing(0.01, 0.6).queue_delay_p95, 30ms);
}

SEEDED_TEST_F(ContentionTest, NeighborsWithUnsynchronizedClocksShareALink) {
  bottleneck_.downlink.buffer = 50ms;
  sender_clock_offsets_ = {0ms, 250ms, 520ms, 790ms};
  are_senders_neighbors_ = true;
  expect_sharing(0.01, 0.75);
}

// No pause empties the queue. docs/congestion-control.md states this limit.
SEEDED_TEST_F(ContentionTest, SendersWithUnsynchronizedClocksDoNotCollapse) {
  bottleneck_.downlink.buffer = 50ms;
  sender_clock_offsets_ = {0ms, 250ms, 520ms, 790ms};
  const GroupResult result = run_group();
  expect_rate(result.utilization, 0.96, 1);
  EXPECT_LE(result.drop_ratio, 1.0 / 3);
  expect_rate(result.slowest_ratio, 0.3, 0.3);
}

SEEDED_TEST_F(ContentionTest, SimultaneousGroupWithSmallSharesDoesNotCollapse) {
  face_count_ = 100;
  bottleneck_ = make_symmetric_link(10, 2ms);
  bottleneck_.downlink.buffer = 50ms;
  arrival_span_ = 1s;
  EXPECT_GT(expect_sharing(0.1, 0.25).p5_ratio, 0.4);
}

class CubicContentionTest : public ContentionTest, public testing::WithParamInterface<QueueKind> {
 protected:
  CubicContentionTest() {
    has_cubic_flow_ = true;
    max_loss_rate_ = 0;
    bottleneck_.downlink.buffer = 100ms;
    bottleneck_.downlink.queue = GetParam();
  }
};

SEEDED_TEST_P(CubicContentionTest, OneFaceAndCubicEachKeepAQuarter) {
  face_count_ = 1;
  const GroupResult result = run_group();
  expect_rate(result.utilization, 0.25, 0.25);
  expect_rate(result.cubic_share, 0.25, 0.25);
}

SEEDED_TEST_P(CubicContentionTest, CubicKeepsHalfOfAnEqualShareBesideEightFaces) {
  face_count_ = 8;
  const GroupResult result = run_group();
  expect_rate(result.utilization, 0.25, 0.25);
  expect_rate(result.cubic_share, 0.5 / 9, 0.5 / 9);
}

INSTANTIATE_TEST_SUITE_P(Queues, CubicContentionTest,
                         testing::Values(QueueKind::kFifo, QueueKind::kCodel, QueueKind::kPie),
                         [](const auto& test) {
                           return std::string(kQueueNames.at(static_cast<size_t>(test.param)));
                         });

}  // namespace
}  // namespace rankcast::testbed
