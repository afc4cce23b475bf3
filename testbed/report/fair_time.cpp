#include "testbed/report/fair_time.hpp"

#include <algorithm>
#include <list>
#include <numeric>

#include "testbed/report/fluid_client.hpp"

namespace rankcast::testbed {
namespace {

/// Up to this many progressing fetches, the rates are recomputed at every event.
constexpr size_t kMaxExactFetchCount = 32;

/// Clients that are connected through shared and egress links. Components do not affect each other.
class Component {
 public:
  Component(CapacityModel& capacities, FairSchedule& schedule, double relative_tolerance,
            std::vector<FluidClient> clients)
      : capacities_(&capacities),
        schedule_(&schedule),
        relative_tolerance_(relative_tolerance),
        waiting_clients_(std::move(clients)) {
    std::ranges::stable_sort(waiting_clients_, std::greater{}, &FluidClient::get_arrival_time);
  }

  [[nodiscard]] bool is_finished() const { return waiting_clients_.empty() && active_clients_.empty(); }

  void advance_to(Duration end_time) {
    std::erase_if(active_clients_, [&](const FluidClient& client) { return client.is_cancelled(); });
    for (FluidClient& client : active_clients_) client.invalidate_demand();
    while (time_ < end_time) {
      const Duration min_end_time = admit_clients(end_time);
      const Duration step_end_time = run_step(min_end_time, end_time);
      std::erase_if(active_clients_, [&](const FluidClient& client) {
        schedule_->fair_times_s[client.get_result_index()] = client.get_fair_time_s();
        return client.get_fair_time_s() < kInfinity;
      });
      time_ = step_end_time;
    }
  }

 private:
  [[nodiscard]] Duration get_next_arrival_time() const {
    return waiting_clients_.empty() ? Duration::max() : waiting_clients_.back().get_arrival_time();
  }

  /// Returns the end of the time in which the next events are handled together.
  [[nodiscard]] Duration get_batch_end_time(Duration end_time) const {
    if (progressing_count_ <= kMaxExactFetchCount) return time_ + 1ns;
    const double harmonic_mean_duration_s = static_cast<double>(progressing_count_) / completions_per_s_;
    return time_ + std::max(1ns, from_seconds(std::min(relative_tolerance_ * harmonic_mean_duration_s,
                                                       to_seconds(end_time - time_))));
  }

  /// Activates the clients that arrive in the next batch of events, and returns its end.
  Duration admit_clients(Duration end_time) {
    for (; get_next_arrival_time() < get_batch_end_time(end_time); waiting_clients_.pop_back()) {
      if (waiting_clients_.back().is_cancelled()) continue;
      FluidClient& client = active_clients_.emplace_back(std::move(waiting_clients_.back()));
      client.update_demand(time_, egress_sets_);
      completions_per_s_ += client.get_max_rate_bps() / client.get_size_bits();
    }
    return get_batch_end_time(end_time);
  }

  /// Advances the active clients at constant rates to the next event in [min_end_time, max_end_time], and
  /// returns its time.
  Duration run_step(Duration min_end_time, Duration max_end_time) {
    Duration end_time = std::min(max_end_time, get_next_arrival_time());
    progressing_count_ = 0;
    completions_per_s_ = 0;
    if (active_clients_.empty()) return end_time;
    FairRates rates(*capacities_, time_);
    for (FluidClient& client : active_clients_) {
      client.update_demand(time_, egress_sets_);
      client.add_demand(rates);
    }
    rates.compute_rates(saturated_sets_);
    for (const FluidClient& client : active_clients_) {
      end_time = client.find_next_event_time(rates, time_, end_time);
      const double rate_bps = client.sum_rates_bps(rates);
      progressing_count_ += rate_bps > 0 ? 1 : 0;
      completions_per_s_ += rate_bps / client.get_size_bits();
    }
    end_time = std::min(std::max(end_time, min_end_time), max_end_time);
    for (FluidClient& client : active_clients_) client.receive_bits(rates, time_, end_time);
    for (const size_t link_index : rates.list_saturated_links()) record_saturation(link_index, end_time);
    return end_time;
  }

  void record_saturation(size_t link_index, Duration end_time) {
    const double capacity_bps = capacities_->get_shared_capacity(link_index, time_).rate_bps;
    if (capacity_bps <= 0) return;
    const double rate_bps =
        capacity_bps /
        (1 - capacities_->get_scenario().shared_links[link_index].parameters.downlink.loss_rate);
    std::vector<SaturatedPeriod>& periods = schedule_->saturated_periods[link_index];
    if (periods.empty() || periods.back().end_time != time_ || periods.back().rate_bps != rate_bps)
      periods.push_back({.start_time = time_, .rate_bps = rate_bps});
    periods.back().end_time = end_time;
  }

  CapacityModel* capacities_;
  FairSchedule* schedule_;
  double relative_tolerance_;
  std::vector<FluidClient> waiting_clients_;  ///< The latest arrival is first.
  std::vector<FluidClient> active_clients_;
  std::set<EgressSet> egress_sets_;
  std::set<EgressSet> saturated_sets_;
  Duration time_{};
  size_t progressing_count_ = 0;
  double completions_per_s_ = 0;  ///< The sum of rate / size.
};

/// A union-find structure.
class DisjointSets {
 public:
  explicit DisjointSets(size_t count) : parents_(count) { std::iota(parents_.begin(), parents_.end(), 0); }

  size_t find_root(size_t index) {
    while (parents_[index] != index) index = parents_[index] = parents_[parents_[index]];
    return index;
  }

  void merge_sets(size_t index, size_t other_index) { parents_[find_root(index)] = find_root(other_index); }

 private:
  std::vector<size_t> parents_;
};

std::map<size_t, std::vector<FluidClient>> group_clients(CapacityModel& capacities, const RunRecord& record) {
  const Scenario& scenario = capacities.get_scenario();
  DisjointSets sets(scenario.hosts.size() + scenario.shared_links.size());
  for (const ScenarioLink& link : scenario.links) {
    for (const size_t index : link.list_shared_links())
      sets.merge_sets(link.downstream_host_index, scenario.hosts.size() + index);
  }
  std::map<size_t, std::vector<FluidClient>> groups;
  for (size_t index = 0; index < record.clients.size(); ++index) {
    const size_t host_index = record.clients[index].client_index;
    groups[sets.find_root(host_index)].emplace_back(capacities, host_index, index);
  }
  return groups;
}

}  // namespace

FairSchedule compute_fair_schedule(const Scenario& scenario, const RunRecord& record,
                                   double relative_tolerance) {
  FairSchedule schedule{.fair_times_s = std::vector(record.clients.size(), kInfinity)};
  schedule.saturated_periods.resize(scenario.shared_links.size());
  CapacityModel capacities(scenario, record, PrivateLinkShare::kFair);
  std::list<Component> components;
  for (auto& [root, clients] : group_clients(capacities, record))
    components.emplace_back(capacities, schedule, relative_tolerance, std::move(clients));
  capacities.sweep_timeline([&](Duration end_time) {
    for (Component& component : components) component.advance_to(end_time);
    std::erase_if(components, std::mem_fn(&Component::is_finished));
    return !components.empty();
  });
  return schedule;
}

std::optional<double> compute_utilization(const LinkLoad& load, std::span<const SaturatedPeriod> periods) {
  struct Coverage {
    Duration duration{};
    double capacity_bytes = 0;
  };
  std::map<size_t, Coverage> intervals;
  for (const SaturatedPeriod& period : periods) {
    for (Duration time = period.start_time; time < period.end_time;) {
      const Duration duration =
          std::min(period.end_time - time, kLinkLoadInterval - (time % kLinkLoadInterval));
      Coverage& coverage = intervals[static_cast<size_t>(time / kLinkLoadInterval)];
      coverage.duration += duration;
      coverage.capacity_bytes += period.rate_bps * to_seconds(duration) / 8;
      time += duration;
    }
  }
  double capacity_bytes = 0;
  uint64_t transmitted_bytes = 0;
  for (const auto& [interval_index, coverage] : intervals) {
    if (coverage.duration < kLinkLoadInterval) continue;
    capacity_bytes += coverage.capacity_bytes;
    const size_t index = interval_index - load.first_interval_index;
    if (index < load.transmitted_bytes.size()) transmitted_bytes += load.transmitted_bytes[index];
    if (index < load.tcp_flow_bytes.size()) transmitted_bytes += load.tcp_flow_bytes[index];
  }
  if (capacity_bytes <= 0) return std::nullopt;
  return static_cast<double>(transmitted_bytes) / capacity_bytes;
}

}  // namespace rankcast::testbed
