#include "testbed/report/fluid_model.hpp"

#include <algorithm>
#include <list>
#include <numeric>

namespace rankcast::testbed {
namespace {

/// Up to this many progressing fetches, the rates are recomputed at every event.
constexpr size_t kMaxExactFetchCount = 32;

/// Clients that are connected through shared and egress links. Components do not affect each other.
class Component {
 public:
  Component(std::unique_ptr<SharingPolicy> policy, std::vector<double>& times_s, double relative_tolerance,
            std::vector<FluidClient> clients)
      : policy_(std::move(policy)),
        times_s_(&times_s),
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
        if (client.get_completion_time_s() == kInfinity) return false;
        (*times_s_)[client.get_result_index()] = client.get_completion_time_s();
        return true;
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
      completions_per_s_ += client.get_max_flow_bps() / client.get_size_bits();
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
    for (FluidClient& client : active_clients_) client.update_demand(time_, egress_sets_);
    end_time = std::min(end_time, policy_->assign_rates(active_clients_, time_));
    for (const FluidClient& client : active_clients_) {
      end_time = client.find_next_event_time(time_, end_time);
      const double rate_bps = client.get_rate_bps();
      progressing_count_ += rate_bps > 0 ? 1 : 0;
      completions_per_s_ += rate_bps / client.get_size_bits();
    }
    end_time = std::min(std::max(end_time, min_end_time), max_end_time);
    for (FluidClient& client : active_clients_) client.receive_bits(time_, end_time);
    policy_->handle_step_end(end_time);
    return end_time;
  }

  std::unique_ptr<SharingPolicy> policy_;
  std::vector<double>* times_s_;
  double relative_tolerance_;
  std::vector<FluidClient> waiting_clients_;  ///< The latest arrival is first.
  std::vector<FluidClient> active_clients_;
  std::set<EgressSet> egress_sets_;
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

std::map<size_t, std::vector<FluidClient>> group_clients(CapacityModel& capacities, const RunRecord& record,
                                                         FluidScope scope) {
  const Scenario& scenario = capacities.get_scenario();
  DisjointSets sets(scenario.hosts.size() + scenario.shared_links.size());
  for (const ScenarioLink& link : scenario.links) {
    for (const size_t index : link.list_shared_links())
      sets.merge_sets(link.downstream_host_index, scenario.hosts.size() + index);
  }
  std::map<size_t, std::vector<FluidClient>> groups;
  for (size_t index = 0; index < record.clients.size(); ++index) {
    const size_t host_index = record.clients[index].client_index;
    groups[sets.find_root(host_index)].emplace_back(capacities, scope, host_index, index);
  }
  return groups;
}

}  // namespace

std::vector<double> run_fluid_model(CapacityModel& capacities, const RunRecord& record, FluidScope scope,
                                    double relative_tolerance,
                                    const std::function<std::unique_ptr<SharingPolicy>()>& make_policy) {
  std::vector times_s(record.clients.size(), kInfinity);
  std::list<Component> components;
  for (auto& [root, clients] : group_clients(capacities, record, scope))
    components.emplace_back(make_policy(), times_s, relative_tolerance, std::move(clients));
  capacities.sweep_timeline([&](Duration end_time) {
    for (Component& component : components) component.advance_to(end_time);
    std::erase_if(components, std::mem_fn(&Component::is_finished));
    return !components.empty();
  });
  return times_s;
}

}  // namespace rankcast::testbed
