// Several fetches over one connection.
#include "tests/client/fetch_fixture.hpp"

namespace rankcast {
namespace {

constexpr Duration kRtt = 40ms;

class NextFetchTest : public FetchFixture {
 protected:
  NextFetchTest() : FetchFixture(200'000) { options.keep_alive_time = 30s; }

  /// Returns the duration of a fetch, which continues on the connection of the previous one.
  Duration time_fetch() {
    const TimePoint start_time = network.get_time();
    if (fetch) {
      fetch->start_next_fetch(options, outputs_.emplace_back([](auto&&...) {}));
    } else {
      start_fetch();
    }
    assert_for_every_seed(wait_for_result().has_value(), "the fetch succeeds");
    return network.get_time() - start_time;
  }

  [[nodiscard]] double count_sessions() const {
    MetricList list;
    fetch->collect_metrics(list);
    return std::ranges::find(list.metrics, "rankcast_sessions_started_total", &Metric::name)->value;
  }

 private:
  std::list<CallbackOutput> outputs_;
};

TEST_F(NextFetchTest, NeedsNoHandshakeAndNoSlowStart) {
  add_path(100, kRtt);
  const Duration first_duration = time_fetch();
  for (const Duration pause : {0s, 25s}) {
    network.run_for(pause);
    EXPECT_LT(time_fetch(), first_duration - (3 * kRtt / 2));
  }
  EXPECT_EQ(count_sessions(), 1);
}

TEST_F(NextFetchTest, AnIdleConnectionOnlyPingsItsRouterAndThenCloses) {
  const Server& server = add_path(100, kRtt);
  const Server& backup_server = add_path();
  options.paths.back().is_backup = true;
  time_fetch();
  const auto get_uplink_bytes = [&] { return get_sent_bytes(server, testbed::Direction::kUplink); };
  const uint64_t fetch_bytes = get_uplink_bytes();
  network.run_for(31s);
  EXPECT_TRUE(fetch->is_connection_closed());
  const uint64_t total_bytes = get_uplink_bytes();
  EXPECT_LT(total_bytes - fetch_bytes, 3000);
  EXPECT_EQ(get_sent_bytes(backup_server, testbed::Direction::kUplink), 0);
  network.run_for(60s);
  EXPECT_EQ(get_uplink_bytes(), total_bytes);

  time_fetch();
  EXPECT_EQ(count_sessions(), 2);
}

TEST_F(NextFetchTest, SucceedsAfterTheSessionHasExpiredOrTheNatHasRebound) {
  const Server& server = add_path(100, kRtt);
  time_fetch();
  network.rebind_nat(server.link);
  EXPECT_LT(time_fetch(), 1s);
  network.set_packet_filter([](const testbed::SentPacket& /*packet*/) { return false; });
  network.run_for(8s);
  network.set_packet_filter({});
  EXPECT_LT(time_fetch(), 1s);
}

SEEDED_TEST_F(NextFetchTest, RepeatsControlPacketsUnderBurstLossAsANewConnectionDoes) {
  const Server& server = add_path(20, kRtt);
  const Duration loss_free_duration = time_fetch();
  network.set_link_parameters(server.link, testbed::make_symmetric_link(20, kRtt, 0.1, 4));
  std::vector<Duration> durations(300);
  for (Duration& duration : durations) {
    network.run_for(3s);
    duration = time_fetch();
  }
  std::ranges::sort(durations);
  ASSERT_LT(durations[296], 2 * loss_free_duration);
  EXPECT_LT(durations[296], 1.75 * loss_free_duration);
}

}  // namespace
}  // namespace rankcast
