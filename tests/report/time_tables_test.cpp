#include "testbed/report/time_tables.hpp"

#include "testbed/record/meters.hpp"
#include "testbed/report/wait_causes.hpp"
#include "tests/report/fluid_scenario.hpp"

namespace rankcast::testbed {
namespace {

using testing::Contains;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;

/// Two clients with links of 10 Mbit/s arrive at time 0, behind a port of 100 Mbit/s. Their router pauses
/// from 12 to 14 s.
class TimeTablesTest : public testing::Test {
 public:
  TimeTablesTest() {
    record.shared_links.resize(1);
    meter.plan_fetch(scenario, record.clients[1].client_index);
    record.clients[0].interfaces.resize(1);
    add_client_traffic(scenario, 2, 1, 1, record.clients[1]);
  }

  static Scenario make_scenario() {
    FluidScenario text;
    text.add_clients(2, {kSlowInterface}).tables += make_fault("pause", "edge", 12, "duration_s = 2");
    return text.expand_text();
  }

  /// Delivers packets of 10,000 bits to the second client.
  void receive_packets(double start_s, double end_s, double rate_mbps) {
    const auto count = static_cast<int>((end_s - start_s) * rate_mbps * 100);
    for (int index = 0; index < count; ++index)
      meter.count_received_packet(start_s + ((index + 0.5) / (rate_mbps * 100)), 0, 1250);
  }

  /// The second client spends a different time on each use.
  void record_fetch() {
    meter.mark_resolved(0.5);
    meter.update_counters(1, {});
    meter.update_counters(4, {.is_queued = true});
    receive_packets(4, 12, 5);
    record.shared_links[0].packets_offered = 1;
    record.shared_links[0].first_interval_index = 8;
    record.shared_links[0].transmitted_bytes.assign(16, 6'000'000);
    receive_packets(14, 17, 5);
    record.nodes[1].pending_entries.assign(34, 1);
    receive_packets(17, 22, 9);
    meter.finish_fetch(22.25, Outcome::kSuccess);
    record.end_s = 22.25;
  }

  Scenario scenario = make_scenario();
  RunRecord record = make_test_record(scenario);
  ClientMeter meter{record.clients[1], record.series};
};

TEST_F(TimeTablesTest, DividesAFetchAmongItsWaits) {
  record_fetch();
  const WaitCauses causes(scenario, record);
  // The order is that of TimeUse.
  EXPECT_THAT(causes.divide_time(record.clients[1]),
              testing::Pointwise(DoubleNear(0.01), TimeUses{10, 1, 0.25, 3, 2, 0, 4, 1.5, 0.5}));
  EXPECT_THAT(causes.divide_time(record.clients[1], 6),
              testing::Pointwise(DoubleNear(0.01), TimeUses{1, 1, 0, 3, 0, 0, 1, 0, 0}));
  EXPECT_EQ(causes.compute_full_port_share(20), 0.5);
}

TEST_F(TimeTablesTest, RecordsThePhasesInBoundedMemory) {
  record_fetch();
  const ClientRecord& client = record.clients[1];
  EXPECT_EQ(client.resolved_s, 0.5);
  EXPECT_NEAR(client.first_byte_s.value(), 4, 0.01);
  // Half of the object is 5,204 packets with 1,201 bytes of payload.
  EXPECT_NEAR(client.half_s.value(), 14 + (1204.0 / 500), 0.01);
  EXPECT_NEAR(client.last_byte_s.value(), 22, 0.01);
  EXPECT_EQ(client.activity.interval_s, 0.5);
}

TEST_F(TimeTablesTest, NamesWhatTheLastFetchWaitedFor) {
  record_fetch();
  record.clients[0].first_byte_s = 0;
  record.clients[0].activity = {.interval_s = 12, .received_bytes = {15'000'000}};
  record.emulators = {{.cpu_times = std::vector<CpuTimes>(23, {1, 0.5, 0, 0, 2.5})}};
  record.emulators[0].cpu_times.push_back({0, 0, 100, 0, 0});
  const TimeTables tables = make_time_tables(scenario, record, evaluate_run(scenario, record));
  EXPECT_THAT(tables.phases, Contains(ElementsAre("installed", "12", "22.25", "22.25", "12", "22.25")));
  EXPECT_THAT(tables.summary,
              Contains(Contains(
                  "+2.0 s waiting while its router's port was full; +1.5 s waiting in its router's order")));
  EXPECT_THAT(tables.summary,
              Contains(Contains(HasSubstr("user 25.0%, kernel 12.5%, waiting for disks 0.0%"))));
}

TEST_F(TimeTablesTest, AnUnfinishedFetchWaitsUntilTheEnd) {
  record.clients[1].outcome = Outcome::kUnfinished;
  EXPECT_THAT(WaitCauses(scenario, record).divide_time(record.clients[1]),
              ElementsAre(0, 12, 0, 0, 0, 0, 0, 0, 0));
  EXPECT_THAT(make_time_tables(scenario, record, evaluate_run(scenario, record)).phases,
              Contains(ElementsAre("installed", "12", "inf", "inf", "12", "inf")));
}

TEST(NodeMeter, RecordsWhenTheCacheStoppedGrowing) {
  RunRecord record{.nodes = {{}}};
  NodeMeter meter(record.nodes[0], record.series);
  double time_s = 0;
  for (const double used_bytes : {0, 500, 1000, 1005, 200, 1000})
    meter.update_metrics(++time_s, {{{.name = "rankcast_cache_used_bytes", .value = used_bytes}}});
  EXPECT_EQ(record.nodes[0].cache_filled_s, 3);
}

}  // namespace
}  // namespace rankcast::testbed
