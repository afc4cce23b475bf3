#include "testbed/checker/checks.hpp"

#include <cmath>

#include "testbed/checker/random_scenarios.hpp"
#include "testbed/report/fair_time.hpp"
#include "testbed/report/ideal_time.hpp"
#include "testbed/simulator/simulated_daemon.hpp"

namespace rankcast::testbed {
namespace {

constexpr double kMaxLossSlowdown = 2;

/// The allowance for packets that were in flight, and for the client's last disk writes.
constexpr double kErrorAllowanceS = 2;

// A fetch after the faults may take this multiple of the longer of its ideal and fair times, plus the
// allowance. It can share backbone links with earlier fetches.
constexpr double kLivenessFactor = 4;
constexpr double kLivenessAllowanceS = 5;

/// Returns `scenario` with only its permanent faults, from time 0. An origin with damaged storage counts as
/// down.
Scenario keep_permanent_faults(Scenario scenario) {
  std::erase_if(scenario.faults, [](const Fault& fault) { return fault.duration.has_value(); });
  for (Fault& fault : scenario.faults) {
    fault.start_time = {};
    if (fault.action == FaultAction::kCorruptStorage) fault.action = FaultAction::kCrash;
  }
  return scenario;
}

bool is_permanent_corruption(const Fault& fault) {
  return fault.action == FaultAction::kCorruptPayload && !fault.duration;
}

/// Returns keep_permanent_faults() for the contents that are published during the run. An origin that a
/// corrupting router keeps from replicating them counts as down.
Scenario keep_replicated_origins(const Observation& observation) {
  Scenario scenario = keep_permanent_faults(observation.scenario);
  if (std::ranges::none_of(scenario.faults, is_permanent_corruption)) return scenario;
  for (size_t index = 0; index < observation.final_metrics.size(); ++index) {
    if (has_replication_backlog(observation.final_metrics[index]))
      scenario.faults.push_back({.action = FaultAction::kCrash, .host_indices = {index}});
  }
  return scenario;
}

class FaultRunChecker {
 public:
  explicit FaultRunChecker(const Observation& observation)
      : observation_(&observation),
        scenario_(&observation.scenario),
        clean_fetches_(compute_ideal_fetches(keep_permanent_faults(*scenario_), observation.record)),
        clean_update_fetches_(
            compute_ideal_fetches(keep_replicated_origins(observation), observation.record)) {}

  std::vector<Violation> run_checks() && {
    const RunRecord& record = observation_->record;
    const std::vector<double> fair_times_s = compute_fair_schedule(*scenario_, record).fair_times_s;
    for (size_t index = 0; index < record.clients.size(); ++index) {
      check_output(record.clients[index]);
      const auto& clean_fetches =
          find_publish(record.clients[index]) == nullptr ? clean_fetches_ : clean_update_fetches_;
      check_completion(record.clients[index], clean_fetches[index].ideal_time_s, fair_times_s[index],
                       compute_holder_time_s(index));
      check_failure(record.clients[index]);
    }
    for (const PublishRecord& publish : record.publishes) check_publish(publish);
    check_quarantines();
    check_tables();
    for (const std::string& description : record.unscheduled_exits)
      violations_.push_back({Property::kLiveness, description});
    if (observation_->busy_loop_count > 0)
      violations_.push_back({Property::kLiveness, "a node polls in a busy loop"});
    return std::move(violations_);
  }

 private:
  void add_violation(Property property, size_t host_index, std::string_view message) {
    violations_.push_back({property, fmt::format("{} {}", scenario_->get_host_name(host_index), message)});
  }

  void add_outcome_violation(Property property, const ClientRecord& client) {
    add_violation(property, client.client_index,
                  fmt::format("ended as {} at {:.2f} s: {}", to_string(client.outcome), client.end_s,
                              client.error_message));
  }

  [[nodiscard]] const FetchPlan& get_plan(const ClientRecord& client) const {
    return scenario_->hosts[client.client_index].fetch;
  }

  /// Returns nullptr for an object that is published in setup.
  [[nodiscard]] const PublishRecord* find_publish(const ClientRecord& client) const {
    const std::vector<PublishRecord>& publishes = observation_->record.publishes;
    const auto publish =
        std::ranges::find(publishes, get_plan(client).object_index, &PublishRecord::object_index);
    return publish == publishes.end() ? nullptr : &*publish;
  }

  [[nodiscard]] bool is_published_at_arrival(const ClientRecord& client) const {
    const PublishRecord* publish = find_publish(client);
    return publish == nullptr || (publish->outcome == Outcome::kSuccess &&
                                  publish->end_s <= to_seconds(get_plan(client).arrival_time));
  }

  /// Returns the ideal time without the origins that lack the client's object at its arrival.
  [[nodiscard]] double compute_holder_time_s(size_t record_index) const {
    const ClientRecord& client = observation_->record.clients[record_index];
    const auto origins = observation_->origins_without_copy.find(client.client_index);
    if (origins == observation_->origins_without_copy.end()) return 0;
    Scenario scenario = keep_permanent_faults(*scenario_);
    scenario.faults.push_back({.action = FaultAction::kCrash, .host_indices = origins->second});
    return compute_ideal_fetches(scenario, observation_->record)[record_index].ideal_time_s;
  }

  void check_output(const ClientRecord& client) {
    if (client.has_corrupt_output)
      add_violation(Property::kIntegrity, client.client_index, "delivered wrong bytes");
    if (client.has_partial_output)
      add_violation(Property::kExplicitFailure, client.client_index, "left a partial output");
    const size_t copy_count = observation_->durable_copy_counts[get_plan(client).object_index];
    if (client.outcome == Outcome::kSuccess && find_publish(client) != nullptr && copy_count < 2) {
      add_violation(Property::kDurability, client.client_index,
                    fmt::format("fetched content that has {} durable copies", copy_count));
    }
  }

  void check_completion(const ClientRecord& client, double clean_ideal_time_s, double fair_time_s,
                        double holder_time_s) {
    if (std::isinf(clean_ideal_time_s) || !is_published_at_arrival(client)) return;
    const double arrival_s = to_seconds(get_plan(client).arrival_time);
    double expected_time_s = clean_ideal_time_s;
    for (const double time_s : {fair_time_s, holder_time_s}) {
      if (std::isfinite(time_s)) expected_time_s = std::max(expected_time_s, time_s);
    }
    const bool is_late = arrival_s > kFaultsEndS;
    if (client.outcome != Outcome::kSuccess) {
      const Property late_property =
          find_publish(client) != nullptr ? Property::kDurability : Property::kLiveness;
      add_outcome_violation(is_late ? late_property : Property::kFaultTolerance, client);
    } else if (is_late &&
               client.end_s - arrival_s > (kLivenessFactor * expected_time_s) + kLivenessAllowanceS) {
      add_violation(Property::kLiveness, client.client_index,
                    fmt::format("took {:.2f} s; the ideal or fair time is {:.2f} s", client.end_s - arrival_s,
                                expected_time_s));
    }
  }

  void check_failure(const ClientRecord& client) {
    double latest_end_s = kInfinity;
    for (const Fault& fault : scenario_->faults) {
      if (fault.action == FaultAction::kLinkDown && !fault.duration &&
          fault.host_indices[0] == client.client_index) {
        latest_end_s = to_seconds(fault.start_time + scenario_->run.unavailable_timeout) + kErrorAllowanceS;
      }
    }
    if (client.outcome == Outcome::kUnfinished || client.end_s > latest_end_s ||
        (client.outcome == Outcome::kError && is_published_at_arrival(client))) {
      add_outcome_violation(Property::kExplicitFailure, client);
    }
  }

  void check_publish(const PublishRecord& publish) {
    const ContentGroup& content = scenario_->contents[scenario_->objects[publish.object_index].content_index];
    const size_t copy_count = observation_->durable_copy_counts[publish.object_index];
    if (publish.outcome == Outcome::kSuccess && copy_count < 2) {
      violations_.push_back(
          {Property::kDurability, fmt::format("the publish succeeded with {} durable copies", copy_count)});
    } else if (publish.outcome == Outcome::kUnfinished ||
               (publish.outcome != Outcome::kSuccess && content.timed_publish->is_success_expected)) {
      violations_.push_back(
          {Property::kLiveness,
           fmt::format("the publish ended as {}: {}", to_string(publish.outcome), publish.error_message)});
    }
  }

  void check_quarantines() {
    for (const Quarantine& quarantine : observation_->quarantines) {
      const bool is_corrupting = std::ranges::any_of(scenario_->faults, [&](const Fault& fault) {
        return fault.action == FaultAction::kCorruptPayload &&
               std::ranges::count(fault.host_indices, quarantine.neighbor_host_index) > 0;
      });
      if (is_corrupting) continue;
      add_violation(Property::kQuarantine, quarantine.observer_host_index,
                    fmt::format("quarantined {}, which never corrupted a slice",
                                scenario_->get_host_name(quarantine.neighbor_host_index)));
    }
  }

  void check_tables() {
    // An origin keeps requesting what it lacks, even if its only source is behind a corrupting router.
    if (std::ranges::any_of(scenario_->faults, is_permanent_corruption) &&
        std::ranges::any_of(observation_->final_metrics, has_replication_backlog))
      return;
    for (size_t index = 0; index < observation_->final_metrics.size(); ++index) {
      for (const char* name :
           {"rankcast_pit_entries", "rankcast_pit_queued_entries", "rankcast_pit_waiting_interests",
            "rankcast_active_generations", "rankcast_origin_replication_backlog"}) {
        const double value = sum_metric(observation_->final_metrics[index], name);
        if (value > 0) add_violation(Property::kDrainedTables, index, fmt::format("has {} {}", name, value));
      }
    }
  }

  const Observation* observation_;
  const Scenario* scenario_;
  std::vector<IdealFetch> clean_fetches_;  ///< By client, over the paths that no permanent fault affects.
  std::vector<IdealFetch> clean_update_fetches_;
  std::vector<Violation> violations_;
};

}  // namespace

std::string_view to_string(Property property) {
  constexpr std::array<std::string_view, kPropertyCount> kNames = {
      "P1 integrity",        "P2 durability", "P3 fault tolerance", "P4 loss tolerance",
      "P4 explicit failure", "quarantine",    "liveness",           "drained tables"};
  return kNames[static_cast<size_t>(property)];
}

std::vector<Violation> check_fault_run(const Observation& observation) {
  return FaultRunChecker(observation).run_checks();
}

std::vector<Violation> check_loss_runs(const RunRecord& loss_free_run, const RunRecord& lossy_run) {
  const ClientRecord& loss_free = loss_free_run.clients.at(0);
  const ClientRecord& lossy = lossy_run.clients.at(0);
  if (loss_free.outcome == Outcome::kSuccess && lossy.outcome == Outcome::kSuccess &&
      lossy.end_s <= kMaxLossSlowdown * loss_free.end_s)
    return {};
  return {{Property::kLossTolerance,
           fmt::format("{} after {:.2f} s with loss, {} after {:.2f} s without", to_string(lossy.outcome),
                       lossy.end_s, to_string(loss_free.outcome), loss_free.end_s)}};
}

}  // namespace rankcast::testbed
