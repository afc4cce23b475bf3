#include <gmock/gmock.h>

#include "testbed/record/meters.hpp"
#include "testbed/record/record_json.hpp"
#include "testbed/report/report.hpp"
#include "tests/report/test_scenario.hpp"

namespace rankcast::testbed {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class EvaluationTest : public testing::Test {
 public:
  [[nodiscard]] std::vector<double> get_samples(std::string_view metric) const {
    return evaluate_run(scenario, record).get_sorted_samples(metric);
  }

  CriterionResult evaluate_criterion(const Criterion& criterion) {
    scenario.criteria = {criterion};
    return evaluate_run(scenario, record).criteria.front();
  }

  Scenario scenario = make_test_scenario("", 1000, 3);
  RunRecord record = make_test_record(scenario);
};

TEST_F(EvaluationTest, FailedFetchHasInfiniteStretch) {
  record.clients[0].end_s = 6.5;
  record.clients[2].outcome = Outcome::kUnavailable;
  EXPECT_THAT(get_samples("stretch"), ElementsAre(1, 2, kInfinity));
  EXPECT_THAT(get_samples("unexpected_result_count"), ElementsAre(1));
  EXPECT_THAT(get_samples("error_latency_s"), ElementsAre(11));
  EXPECT_EQ(evaluate_criterion({.metric = "stretch", .statistic = Statistic::kP50, .max = 2}).status,
            CriterionStatus::kPassed);
  EXPECT_EQ(evaluate_criterion({.metric = "stretch", .statistic = Statistic::kP95, .max = 1e9}).status,
            CriterionStatus::kFailed);
  EXPECT_EQ(evaluate_run(scenario, record).verdict, Verdict::kFailed);
}

TEST_F(EvaluationTest, ExpectedFailureCountsForStretchOnlyInAnExplicitGroup) {
  record.clients[2].outcome = Outcome::kCancelled;
  scenario.hosts.back().fetch.expected_result = ExpectedResult::kCancelled;
  EXPECT_EQ(evaluate_criterion({.metric = "stretch", .max = 2}).value, 2);
  EXPECT_EQ(evaluate_criterion({.metric = "stretch", .max = 2, .group_indices = {3}}).value, kInfinity);
}

TEST_F(EvaluationTest, ComparesTheCrowdWithItsLimits) {
  // Each client needs 5.2 s for the 104 Mbit of IP packets, which is too short for pooled_stretch.
  const double limit_s = count_wire_bits(12'500'000) / 20e6;
  record.clients[0].end_s = 1 + limit_s;
  record.clients[1].end_s = 1 + limit_s;
  record.clients[2].end_s = 1 + (4 * limit_s);
  EXPECT_THAT(get_samples("ordered_mean_ratio"), ElementsAre(DoubleNear(2, 1e-6)));
  EXPECT_THAT(get_samples("last_finish_ratio"), ElementsAre(DoubleNear(4, 1e-6)));
  EXPECT_THAT(get_samples("pooled_stretch"), ElementsAre());

  for (const size_t link_index : scenario.hosts.back().link_indices)
    scenario.links[link_index].parameters.downlink.loss_rate = 0.9;
  EXPECT_THAT(get_samples("pooled_stretch"), ElementsAre(DoubleNear(0.8, 1e-6)));

  record.clients[2].outcome = Outcome::kUnfinished;
  for (const char* metric : {"ordered_mean_ratio", "last_finish_ratio", "pooled_stretch"})
    EXPECT_THAT(get_samples(metric), ElementsAre(kInfinity)) << metric;
}

TEST_F(EvaluationTest, DividesMeteredBytesByAllBytes) {
  scenario.links.back().parameters.is_metered = true;
  record.clients[0].interfaces = {{500}, {200}};
  record.clients[2].interfaces = {{200}, {100}};
  EXPECT_THAT(get_samples("metered_byte_ratio"), ElementsAre(0.1));
}

TEST_F(EvaluationTest, CountsWrongOutputsAndUnfinishedOperations) {
  record.clients[0].has_corrupt_output = true;
  record.clients[1].has_partial_output = true;
  record.clients[2].outcome = Outcome::kUnfinished;
  record.unscheduled_exits = {"edge-0 was killed by signal 9"};
  scenario.contents[0].timed_publish = TimedPublish{.is_success_expected = false};
  for (const char* metric : {"corrupt_output_count", "partial_output_count", "unexpected_result_count",
                             "unscheduled_exit_count", "unexpected_publish_result_count"}) {
    EXPECT_THAT(get_samples(metric), ElementsAre(1)) << metric;
  }
}

TEST_F(EvaluationTest, DividesByteCountsByObjectSizes) {
  record.clients[0].interfaces = {{12'500'000, 125'000}, {6'250'000, 125'000}};
  record.nodes[0].bytes_sent = 12'500'000;
  record.nodes[1].bytes_sent = 6'250'000;
  record.nodes[2] = {.node_index = 2, .bytes_received_from_nodes = 25'000'000, .cpu_s = 0.1};
  record.nodes[3] = {.node_index = 3, .bytes_received_from_nodes = 12'500'000, .cpu_s = 0.05};
  EXPECT_THAT(get_samples("receive_amplification"), ElementsAre(0, 0, 1.5));
  EXPECT_THAT(get_samples("uplink_ratio"), ElementsAre(0, 0, 0.02));
  EXPECT_THAT(get_samples("origin_amplification"), ElementsAre(1.5));
  EXPECT_THAT(get_samples("origin_offload_ratio"), ElementsAre(0.5));
  EXPECT_THAT(get_samples("goodput_gbps_per_router_core"), ElementsAre(DoubleNear(2, 1e-9)));
  EXPECT_THAT(get_samples("router_ingress_amplification"), ElementsAre(1, 2));
  EXPECT_EQ(
      evaluate_criterion({.metric = "router_ingress_amplification", .max = 1, .group_indices = {2}}).value,
      1);
}

TEST_F(EvaluationTest, RecoveryNeedsSixteenKibibytesAndFiveActiveSeconds) {
  ClientMeter meter(record.clients[0], record.series);
  meter.start_recovery(2, 0);
  meter.start_recovery(2, 1);
  meter.count_received_packet(2.25, 0, 16'383);
  meter.count_received_packet(2.5, 0, 1);
  meter.start_recovery(7.5, 0);
  EXPECT_THAT(get_samples("recovery_time_s"), ElementsAre(0.5, kInfinity));
}

TEST_F(EvaluationTest, UplinkBurstRatioIgnoresTheFirstFiveSeconds) {
  ClientMeter meter(record.clients[0], record.series);
  const std::array packet_counts{0, 99, 2, 2, 2, 2, 2, 6, 2, 2, 2, 2};
  for (size_t second = 0; second < packet_counts.size(); ++second) {
    for (int count = 0; count < packet_counts[second]; ++count)
      meter.count_sent_packet(static_cast<double>(second), 0, 50);
  }
  EXPECT_THAT(get_samples("uplink_burst_ratio"), ElementsAre(DoubleNear(3, 1e-9)));
}

TEST_F(EvaluationTest, MetersSumCountersOverRestarts) {
  NodeMeter meter(record.nodes[2], record.series);
  const auto report_count = [&](double time_s, uint64_t count) {
    MetricList metrics;
    metrics.add_counter("events_total", "", count);
    meter.update_metrics(time_s, metrics);
  };
  report_count(-1, 100);
  report_count(1, 130);
  meter.reset_counters();
  report_count(2, 5);
  EXPECT_EQ(record.nodes[2].counters.at("events_total"), 35);
}

TEST_F(EvaluationTest, CriterionWithoutSamplesNeverPassesSilently) {
  const Criterion memory_limit{.metric = "client_peak_rss_mib", .max = 64};
  EXPECT_EQ(evaluate_criterion(memory_limit).status, CriterionStatus::kFailed);
  record.back_end = BackEnd::kSimulate;
  EXPECT_EQ(evaluate_criterion(memory_limit).status, CriterionStatus::kSkipped);
  EXPECT_EQ(evaluate_criterion({.metric = "recovery_time_s", .max = 1}).note, "no events");
}

TEST_F(EvaluationTest, EmulatorOverloadInvalidatesTheRun) {
  record.emulators = {{.packet_count = 1000, .unintended_drop_count = 1}};
  record.emulators[0].lags.add_duration(4900us);
  EXPECT_EQ(evaluate_run(scenario, record).verdict, Verdict::kPassed);
  record.emulators = {{.packet_count = 1000, .unintended_drop_count = 2}};
  EXPECT_EQ(evaluate_run(scenario, record).verdict, Verdict::kInvalidRun);
  record.emulators = {{}, {}};
  record.emulators[0].lags.add_duration(1ms, 98);
  record.emulators[1].lags.add_duration(5100us, 2);
  EXPECT_EQ(evaluate_run(scenario, record).verdict, Verdict::kInvalidRun);
}

TEST_F(EvaluationTest, ReportsKeepUserTextAsText) {
  scenario = make_test_scenario(make_fault("crash", "edge", 2, "duration_s = 1"), 1000, 3);
  const std::string text = "\"><script>\x1b[2J\xff";
  scenario.name = scenario.description = scenario.groups[2].name = record.clients[0].error_message = text;
  record.clients[0].outcome = Outcome::kError;
  const Evaluation evaluation = evaluate_run(scenario, record);
  EXPECT_THAT(format_html_report(scenario, record, evaluation),
              testing::AllOf(Not(HasSubstr("<script")), HasSubstr("&#60;script")));
  EXPECT_THAT(format_summary(scenario, record, evaluation), Not(HasSubstr("\x1b")));
  EXPECT_EQ(
      nlohmann::json::parse(format_json_report(scenario, record, evaluation))["metrics"]["stretch"]["max"],
      "inf");
}

TEST(DurationHistogram, PercentileIsAnUpperBoundWithinItsResolution) {
  DurationHistogram histogram;
  EXPECT_EQ(histogram.get_percentile_ms(0.5), std::nullopt);
  for (int index = 1; index <= 1000; ++index) histogram.add_duration(index * 1ms);
  for (const double expected_ms : {1, 5, 500, 1000}) {
    EXPECT_THAT(*histogram.get_percentile_ms(expected_ms / 1000),
                testing::AllOf(testing::Ge(expected_ms), testing::Le(1.033 * expected_ms)));
  }
}

}  // namespace
}  // namespace rankcast::testbed
