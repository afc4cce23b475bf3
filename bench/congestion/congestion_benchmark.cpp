// Runs endless flows in virtual time on the seeded links of flow_cases.hpp, and prints a Markdown table.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <numeric>

#include "bench/congestion/flow_cases.hpp"
#include "tests/congestion/flows.hpp"

namespace rankcast::testbed {
namespace {

struct FlowResult {
  double shares = 0;          ///< The mean rate of the measured faces, in equal shares of the capacity.
  double slowest_ratio = 0;   ///< The rate of the slowest face over the mean.
  double drop_ratio = 0;      ///< At the bottleneck's queue or policer.
  double queue_delay_ms = 0;  ///< The 95th percentile of the last face, since its start.
};

class FlowRun {
 public:
  FlowRun(const FlowCase& flow_case, uint64_t seed)
      : case_(flow_case),
        random_(seed),
        network_({.seed = seed, .payload_mode = PayloadMode::kOmitted, .timer_resolution = 50us}) {
    while (senders_.size() < case_.sender_count)
      senders_.emplace_back(network_, from_seconds(random_.sample_uniform()));
    HopPlan plan{.hops = {{case_.bottleneck, 1000 * seed}}};
    for (const LinkParameters& link : case_.access_links) {
      plan.routes.push_back({0, static_cast<uint32_t>(plan.hops.size())});
      plan.hops.push_back({link, (1000 * seed) + (2 * plan.hops.size())});
      add_flow(link);
    }
    if (flows_.empty()) {
      plan.routes.push_back({0});
      add_flow(case_.bottleneck);
    }
    network_.set_hop_plan(std::move(plan));
    network_.start_measurement();
  }

  FlowResult measure_flows() {
    start_flows();
    std::vector<double> byte_counts(flows_.size());
    network_.set_arrival_observer([&](TimePoint /*time*/, LinkId link, Direction direction,
                                      size_t size_bytes) {
      const auto index = static_cast<size_t>(link);
      const double loss_rate = case_.access_links.empty() ? 0 : case_.access_links[index].downlink.loss_rate;
      if (direction == Direction::kDownlink)
        byte_counts[index] += static_cast<double>(size_bytes) / (1 - loss_rate);
    });
    const LinkLoad initial_load = network_.get_hop_load(0, Direction::kDownlink);
    const double capacity_bytes = run_measurement();
    const LinkLoad& load = network_.get_hop_load(0, Direction::kDownlink);

    const bool has_idle_face = case_.idle_duration > 0s;
    const auto flow_count = static_cast<double>(flows_.size() + case_.bottleneck.downlink.tcp_flows.count -
                                                (has_idle_face ? 1 : 0));
    const size_t face_count = case_.background_count > 0 ? case_.background_count : flows_.size();
    const auto measured = std::span(byte_counts).last(has_idle_face ? 1 : face_count);
    const double mean_bytes =
        std::reduce(measured.begin(), measured.end()) / static_cast<double>(measured.size());
    const LinkModel& last_link = network_.get_link_model(flows_.back().get_link(), Direction::kDownlink);
    return {.shares = mean_bytes * flow_count / capacity_bytes,
            .slowest_ratio = std::ranges::min(measured) / mean_bytes,
            .drop_ratio = static_cast<double>(load.packets_dropped - initial_load.packets_dropped) /
                          static_cast<double>(load.packets_offered - initial_load.packets_offered),
            .queue_delay_ms = 1e3 * to_seconds(last_link.get_queue_delays().get_quantile(0.95))};
  }

 private:
  void add_flow(const LinkParameters& link) {
    flows_.emplace_back(network_, link, make_congestion_controller,
                        &senders_[flows_.size() % senders_.size()], case_.clock_rate_error);
  }

  void start_flows() {
    for (const FaceFlow& flow : flows_) network_.pause_node(flow.get_receiver_host());
    for (const FaceFlow& flow : flows_) {
      network_.run_for(case_.arrival_span / static_cast<int>(flows_.size()));
      network_.resume_node(flow.get_receiver_host());
    }
    schedule_stalls();
    network_.run_for(case_.warm_up / 2);
    for (size_t index = flows_.size() - case_.background_count; index < flows_.size(); ++index)
      flows_[index].set_background(true);
    network_.run_for(case_.warm_up / 2);
    if (case_.idle_duration == 0s) return;
    flows_.back().set_idle(true);
    network_.run_for(case_.idle_duration - 500ms);
    flows_.front().set_idle(true);
    network_.run_for(500ms);
    flows_.back().set_idle(false);
  }

  void schedule_stalls() {
    if (case_.stall_target == StallTarget::kNone) return;
    const TimePoint end_time = network_.get_time() + case_.warm_up + case_.duration;
    for (TimePoint time = network_.get_time(); time < end_time;) {
      time += from_seconds(2 * random_.sample_uniform() * to_seconds(case_.mean_stall_gap));
      network_.schedule_action(time, [this] { set_stalled(true); });
      time += case_.stall_duration;
      network_.schedule_action(time, [this] { set_stalled(false); });
    }
  }

  void set_stalled(bool is_stalled) {
    const auto set_paused = [&](HostId host) {
      is_stalled ? network_.pause_node(host) : network_.resume_node(host);
    };
    if (case_.stall_target == StallTarget::kSender) set_paused(senders_.front().get_host());
    if (case_.stall_target == StallTarget::kReceivers) set_paused(flows_.back().get_receiver_host());
    if (case_.stall_target == StallTarget::kLink)
      network_.set_hop_rate_factor(0, rate_factor_ = is_stalled ? 0 : 1);
  }

  /// Returns the bytes that the bottleneck could have delivered.
  double run_measurement() {
    constexpr Duration kStep = 10ms;
    double capacity_bytes = 0;
    for (Duration elapsed{}; elapsed < case_.duration; elapsed += kStep) {
      capacity_bytes +=
          case_.bottleneck.downlink.get_capacity_bps(network_.get_elapsed_time(), rate_factor_) *
          to_seconds(kStep) / 8;
      network_.run_for(kStep);
    }
    return capacity_bytes;
  }

  FlowCase case_;
  Random random_;
  Network network_;
  std::deque<FaceSender> senders_;
  std::deque<FaceFlow> flows_;
  double rate_factor_ = 1;
};

struct BenchmarkOptions {
  std::vector<std::string> class_prefixes{""};
  uint64_t first_seed = 1;
  size_t seed_count = 12;
  size_t job_count = 1;
  bool is_verbose = false;
};

FlowCase sample_case(const FlowClass& flow_class, uint64_t seed) {
  Random random(seed);
  return flow_class.sample_case(random);
}

void print_case(uint64_t seed, const FlowCase& flow_case, const FlowResult& result) {
  const DirectionParameters& link = flow_case.bottleneck.downlink;
  fmt::print("| Seed {}: {:.0f} Mbit/s, {:.0f} ms, {:.0f} ms {}, {:.1f}% loss, {} faces, {} TCP flows ", seed,
             std::min(link.rate_bps, link.policer_rate_bps) / 1e6, 2e3 * to_seconds(link.delay),
             1e3 * to_seconds(link.buffer), kQueueNames.at(static_cast<size_t>(link.queue)),
             100 * link.loss_rate, std::max<size_t>(1, flow_case.access_links.size()), link.tcp_flows.count);
  fmt::print("| {:.2f} | | {:.2f} | {:.1f} | {:.0f} |\n", result.shares, result.slowest_ratio,
             100 * result.drop_ratio, result.queue_delay_ms);
}

void print_class(const FlowClass& flow_class, const BenchmarkOptions& options) {
  std::vector<FlowResult> results(options.seed_count);
  std::atomic<size_t> next_index = 0;
  const auto run_seeds = [&] {
    for (size_t index = next_index++; index < results.size(); index = next_index++) {
      const uint64_t seed = options.first_seed + index;
      results[index] = FlowRun(sample_case(flow_class, seed), seed).measure_flows();
    }
  };
  std::vector<std::future<void>> jobs(options.job_count);
  for (std::future<void>& job : jobs) job = std::async(std::launch::async, run_seeds);
  for (std::future<void>& job : jobs) job.get();
  for (size_t index = 0; options.is_verbose && index < results.size(); ++index)
    print_case(options.first_seed + index, sample_case(flow_class, options.first_seed + index),
               results[index]);

  const auto get_quantile = [&](double FlowResult::* field, double fraction) {
    std::ranges::sort(results, {}, field);
    return results[static_cast<size_t>(std::lround(fraction * static_cast<double>(results.size() - 1)))].*
           field;
  };
  using R = FlowResult;
  fmt::print("| {} | {:.2f}, {:.2f}, {:.2f} | {}, {} | {:.2f}, {:.2f} | {:.1f}, {:.1f} | {:.0f}, {:.0f} |\n",
             flow_class.name, get_quantile(&R::shares, 0), get_quantile(&R::shares, 0.5),
             get_quantile(&R::shares, 1),
             std::ranges::count_if(results, [](const R& r) { return r.shares < 0.7; }),
             std::ranges::count_if(results, [](const R& r) { return r.shares > 2; }),
             get_quantile(&R::slowest_ratio, 0), get_quantile(&R::slowest_ratio, 0.5),
             100 * get_quantile(&R::drop_ratio, 0.5), 100 * get_quantile(&R::drop_ratio, 1),
             get_quantile(&R::queue_delay_ms, 0.5), get_quantile(&R::queue_delay_ms, 1));
}

void run_benchmark(const BenchmarkOptions& options) {
  fmt::print(
      "| Class | Shares: lowest, median, highest | Links below 0.7, above 2 | Slowest face over the mean: "
      "lowest, "
      "median | Drops in %: median, highest | p95 queue in ms: median, highest "
      "|\n|---|---|---|---|---|---|\n");
  for (const FlowClass& flow_class : list_flow_classes()) {
    const auto is_selected = [&](const std::string& prefix) {
      return prefix.ends_with('.') ? flow_class.name == prefix.substr(0, prefix.size() - 1)
                                   : flow_class.name.starts_with(prefix);
    };
    if (std::ranges::any_of(options.class_prefixes, is_selected)) print_class(flow_class, options);
  }
}

}  // namespace
}  // namespace rankcast::testbed

int main(int argc, char** argv) {
  rankcast::testbed::BenchmarkOptions options;
  CLI::App app("Runs endless flows on seeded links in virtual time");
  app.add_option("classes", options.class_prefixes, "Prefixes of class names; a final . selects one class");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seed-count", options.seed_count)->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count)->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.is_verbose, "Print a row for each seed");
  CLI11_PARSE(app, argc, argv);
  rankcast::testbed::run_benchmark(options);
}
