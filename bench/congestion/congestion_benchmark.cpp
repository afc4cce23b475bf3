// Compares congestion controllers in virtual time: one endless flow for 40 s on each of 30 seeded links per
// class.
#include <fmt/core.h>

#include "base/random.hpp"
#include "bench/congestion/baseline_controllers.hpp"
#include "bench/congestion/bbr_controller.hpp"
#include "tests/congestion/flow_meter.hpp"
#include "tests/congestion/flows.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kSeedCount = 30;

struct LinkClass {
  std::string_view name;
  double loss_rate = 0;
  double mean_burst_packets = 1;
  void (*configure_downlink)(DirectionParameters&) = [](DirectionParameters& /*downlink*/) {};
  double clock_rate_error = 0;
};

std::vector<LinkClass> list_link_classes() {
  return {
      {"no loss"},
      {"8% loss", 0.08},
      {"8% loss in bursts of 8", 0.08, 8},
      {"30% loss", 0.3},
      {"500 ms buffer", 0.03, 1, [](auto& downlink) { downlink.buffer = 500ms; }},
      {"8-packet buffer", 0.03, 1, [](auto& downlink) { downlink.buffer = 0ms; }},
      {"policer", 0.03, 1, [](auto& downlink) { downlink.policer_rate_bps = downlink.rate_bps / 3; }},
      {"changing rate", 0.03, 1, [](auto& downlink) { downlink.rate_cycle = {{1, 0.25, 0.7}, 3s}; }},
      {"cellular", 0.02, 1,
       [](auto& downlink) {
         downlink.buffer = 300ms;
         downlink.jitter = 10ms;
         downlink.rate_cycle = {{1, 1.6, 0.8, 1.3, 2, 1.2, 0.6, 0.4, 0.7, 0.5, 1.1, 0.6, 0.9}, 100ms};
       }},
      {.name = "clock 10% fast", .loss_rate = 0.03, .clock_rate_error = 0.1},
      {.name = "clock 10% slow", .loss_rate = 0.03, .clock_rate_error = -0.1},
  };
}

FlowMeasurement run_flow(const LinkClass& link_class, const ControllerFactory& make_controller,
                         uint64_t seed) {
  Random random(seed);
  const double rate_mbps = 3 * std::pow(100, random.sample_uniform());
  const Duration rtt = from_seconds(0.01 * std::pow(15, random.sample_uniform()));
  LinkParameters parameters =
      make_symmetric_link(rate_mbps, rtt, link_class.loss_rate, link_class.mean_burst_packets);
  link_class.configure_downlink(parameters.downlink);

  Network network({.seed = seed, .payload_mode = PayloadMode::kOmitted});
  FaceFlow flow(network, parameters, make_controller, nullptr, link_class.clock_rate_error);
  return measure_flow(network, flow.get_link(), 40s);
}

void print_row(const LinkClass& link_class, std::string_view controller_name,
               const ControllerFactory& make_controller) {
  std::vector<FlowMeasurement> results(kSeedCount);
  for (size_t seed = 0; seed < kSeedCount; ++seed) {
    results[seed] = run_flow(link_class, make_controller, seed);
  }
  const auto get_median = [&](auto field) {
    std::ranges::sort(results, {}, field);
    return results[kSeedCount / 2].*field;
  };
  const double queue_delay_ms = 1e3 * to_seconds(get_median(&FlowMeasurement::queue_delay_p95));
  const double congestion_loss_rate = get_median(&FlowMeasurement::congestion_loss_rate);
  const double utilization = get_median(&FlowMeasurement::utilization);
  fmt::print("| {} | {} | {:.1f} ({:.1f}-{:.1f}) | {:.0f} | {:.1f} |\n", link_class.name, controller_name,
             100 * utilization, 100 * results.front().utilization, 100 * results.back().utilization,
             queue_delay_ms, 100 * congestion_loss_rate);
}

template <class Controller>
std::unique_ptr<CongestionController> make_baseline(Duration rtt, double /*initial_window_packets*/) {
  return std::make_unique<Controller>(rtt);
}

void run_benchmark() {
  fmt::print(
      "| Link | Controller | Utilization, % | p95 queue, ms | Congestion loss, % |\n|---|---|---|---|---|\n");
  for (const LinkClass& link_class : list_link_classes()) {
    print_row(link_class, "queue target", make_congestion_controller);
    print_row(link_class, "BBRv3", [](Duration rtt, double initial_window_packets) {
      return std::make_unique<BbrController>(rtt, initial_window_packets);
    });
    print_row(link_class, "gain cycle", make_baseline<GainCycleController>);
    print_row(link_class, "loss-based", make_baseline<LossBasedController>);
  }
}

}  // namespace
}  // namespace rankcast::testbed

int main() { rankcast::testbed::run_benchmark(); }
