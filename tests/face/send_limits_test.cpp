// The limits that a sender enforces whatever its receivers ask for.
#include <numeric>

#include "face/egress_limiter.hpp"
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

constexpr double kDataPacketBits = 8 * 1220;

double get_counter(const FaceTable& faces, std::string_view name) {
  MetricList list;
  faces.collect_metrics(list);
  return std::ranges::find(list.metrics, name, &Metric::name)->value;
}

/// Asks for one rate, whatever the loss and the delay.
class UnresponsiveController final : public CongestionController {
 public:
  explicit UnresponsiveController(double rate_pps) : rate_pps_(rate_pps) {}
  bool handle_data(TimePoint /*now*/, const DataArrival& /*arrival*/) override { return false; }
  void handle_rtt_sample(TimePoint /*now*/, Duration /*rtt*/) override {}
  void handle_outage_end(TimePoint /*now*/) override {}
  SendAllowance update_allowance(TimePoint /*now*/) override {
    return {.pacing_rate_pps = rate_pps_,
            .window_packets = 1'000'000,
            .burst_packets = 4,
            .feedback_interval = 10ms};
  }
  [[nodiscard]] double get_delivery_rate_pps() const override { return rate_pps_; }
  [[nodiscard]] bool is_in_startup() const override { return false; }
  [[nodiscard]] double get_loss_rate() const override { return 0; }

 private:
  double rate_pps_;
};

/// Clients with unlimited demand, each on its own link to one of two workers.
class SendLimitsTest : public testing::Test {
 protected:
  struct Host {
    testbed::HostId id{};
    std::unique_ptr<RecordingNode> node;
  };

  void TearDown() override { EXPECT_EQ(network_.get_busy_loop_count(), 0); }

  Host start_host(const FaceTableOptions& options) {
    Host host{network_.add_host(), std::make_unique<RecordingNode>(options)};
    network_.start_node(host.id, host.node->faces);
    return host;
  }

  void start_workers(const std::shared_ptr<EgressLimiter>& limiter = nullptr) {
    for (Host& worker : workers_)
      worker = start_host(
          {.role = Role::kRouter, .identity = enroll_self({}, Role::kRouter), .egress_limiter = limiter});
  }

  testbed::LinkId add_client(const testbed::LinkParameters& parameters,
                             std::optional<double> fixed_rate_mbps = {}, size_t worker_index = 0,
                             Role role = Role::kClient) {
    FaceTableOptions options{.role = role,
                             .identity = enroll_self({}, role),
                             .random_seed = {static_cast<uint8_t>(clients_.size())}};
    if (fixed_rate_mbps) {
      options.hooks.make_controller = [rate_pps =
                                           *fixed_rate_mbps * 1e6 / kDataPacketBits](auto... /*arguments*/) {
        return std::make_unique<UnresponsiveController>(rate_pps);
      };
    }
    const Host& client = clients_.emplace_back(start_host(options));
    const testbed::LinkId link = network_.add_link(client.id, workers_.at(worker_index).id, parameters);
    client.node->face_id = client.node->faces.open_face(network_.get_uplink_path(link));
    return link;
  }

  /// Returns the rate at which each client receives Data during the next `duration`.
  std::vector<double> measure_rates_mbps(Duration duration) {
    constexpr Interest kInterest{.counts = get_full_ranks(kGenerationBytes), .first_segment = 0};
    for (const Host& client : clients_) client.node->slice_count = 0;
    for (Duration time{}; time < duration; time += 100ms) {
      for (const Host& client : clients_) {
        for (int index = 0; index < 8; ++index)
          client.node->faces.send_interest(client.node->face_id, kInterest, 0);
      }
      network_.run_for(100ms);
    }
    std::vector<double> rates_mbps(clients_.size());
    std::ranges::transform(clients_, rates_mbps.begin(), [&](const Host& client) {
      return static_cast<double>(client.node->slice_count) * kDataPacketBits / 1e6 / to_seconds(duration);
    });
    return rates_mbps;
  }

  double measure_sent_mbps(Duration duration) {
    const double initial_count = get_worker_counter("rankcast_slices_sent_total");
    measure_rates_mbps(duration);
    return (get_worker_counter("rankcast_slices_sent_total") - initial_count) * kDataPacketBits / 1e6 /
           to_seconds(duration);
  }

  [[nodiscard]] double get_worker_counter(std::string_view name) const {
    return get_counter(workers_[0].node->faces, name);
  }

  void expect_no_limit() const {
    EXPECT_EQ(get_worker_counter("rankcast_delivery_limit_activations_total"), 0);
    EXPECT_EQ(get_worker_counter("rankcast_circuit_breaker_trips_total"), 0);
  }

  testbed::Network network_;
  std::array<Host, 2> workers_;
  std::vector<Host> clients_;
};

TEST_F(SendLimitsTest, AnUnresponsiveClientGetsTwiceItsDeliveryRateAndThenTripsTheBreaker) {
  start_workers();
  add_client(make_symmetric_link(5, 40ms), 100);
  measure_rates_mbps(1s);
  EXPECT_NEAR(measure_sent_mbps(3s), 10, 0.5);
  EXPECT_EQ(get_worker_counter("rankcast_circuit_breaker_trips_total"), 0);
  measure_rates_mbps(1500ms);
  EXPECT_EQ(get_worker_counter("rankcast_circuit_breaker_trips_total"), 1);
  EXPECT_NEAR(measure_sent_mbps(1s), 0.5, 0.05);
  EXPECT_LT(measure_sent_mbps(60s), 1.3);
  EXPECT_EQ(get_worker_counter("rankcast_delivery_limit_activations_total"), 1);
}

TEST_F(SendLimitsTest, TheLimitsEndWhenTheCongestionEnds) {
  start_workers();
  const testbed::LinkId link = add_client(make_symmetric_link(2, 40ms), 10);
  measure_rates_mbps(6s);
  ASSERT_EQ(get_worker_counter("rankcast_circuit_breaker_trips_total"), 1);
  network_.set_link_parameters(link, make_symmetric_link(20, 40ms));
  measure_rates_mbps(2s);
  EXPECT_NEAR(measure_rates_mbps(2s)[0], 10, 0.2);
}

TEST_F(SendLimitsTest, AClientThatReportsNothingGetsOnlyTheInitialWindow) {
  start_workers();
  add_client(make_symmetric_link(1000, 40ms), 1000);
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    return packet.direction == testbed::Direction::kDownlink ||
           get_worker_counter("rankcast_slices_sent_total") == 0;
  });
  measure_rates_mbps(2s);
  EXPECT_EQ(get_worker_counter("rankcast_slices_sent_total"), 1024);
}

TEST_F(SendLimitsTest, RandomLossOfUpToThirtyPercentActivatesNoLimit) {
  start_workers();
  for (const double rate_mbps : {0.5, 5.0}) {
    for (const auto& [loss_rate, burst_packets] : {std::pair{0.1, 8}, {0.2, 4}, {0.3, 1}})
      add_client(make_symmetric_link(2 * rate_mbps, 40ms, loss_rate, burst_packets), rate_mbps);
  }
  measure_rates_mbps(30s);
  expect_no_limit();
}

TEST_F(SendLimitsTest, OutagesActivateNoLimit) {
  start_workers();
  const testbed::LinkId link = add_client(make_symmetric_link(10, 40ms));
  for (const Duration outage : {300ms, 1000ms, 3000ms, 300ms, 1000ms, 3000ms}) {
    EXPECT_GT(measure_rates_mbps(2s)[0], 5);
    network_.block_link(link);
    measure_rates_mbps(outage);
    network_.unblock_link(link);
  }
  expect_no_limit();
}

TEST_F(SendLimitsTest, TheEgressLimitIsMaxMinFairAcrossWorkers) {
  start_workers(std::make_shared<EgressLimiter>(22e6));
  add_client(make_symmetric_link(2, 40ms));
  add_client(make_symmetric_link(100, 10ms));
  add_client(make_symmetric_link(100, 150ms));
  add_client(make_symmetric_link(1000, 10ms), 1000);
  add_client(make_symmetric_link(20, 40ms), {}, 1);
  measure_rates_mbps(4s);
  const std::vector<double> rates_mbps = measure_rates_mbps(6s);
  EXPECT_GT(rates_mbps[0], 1.9);
  for (size_t index = 1; index < rates_mbps.size(); ++index) EXPECT_NEAR(rates_mbps[index], 5, 0.2) << index;
  const double total_mbps = std::reduce(rates_mbps.begin(), rates_mbps.end());
  EXPECT_GT(total_mbps, 21.5);
  EXPECT_LE(total_mbps, 22);
  EXPECT_GT(get_worker_counter("rankcast_egress_limit_waits_total"), 0);

  for (; clients_.size() > 2; clients_.pop_back()) network_.stop_node(clients_.back().id);
  measure_rates_mbps(6s);
  EXPECT_NEAR(measure_rates_mbps(2s)[1], 20, 0.5) << "the unused shares go to the remaining client";
}

TEST_F(SendLimitsTest, TheEgressLimitServesEachOfManyClients) {
  start_workers(std::make_shared<EgressLimiter>(10e6));
  for (size_t index = 0; index < 50; ++index) add_client(make_symmetric_link(50, 20ms), {}, index % 2);
  measure_rates_mbps(8s);
  for (const double rate_mbps : measure_rates_mbps(4s)) EXPECT_NEAR(rate_mbps, 0.19, 0.015);
  for (const Host& client : clients_) EXPECT_EQ(client.node->down_count, 0);
}

TEST_F(SendLimitsTest, TheEgressLimitDoesNotApplyToRouters) {
  start_workers(std::make_shared<EgressLimiter>(1e6));
  add_client(make_symmetric_link(20, 20ms), {}, 0, Role::kRouter);
  EXPECT_GT(measure_rates_mbps(2s)[0], 10);
}

}  // namespace
}  // namespace rankcast
