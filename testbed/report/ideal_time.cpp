#include "testbed/report/ideal_time.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

/// Sweeps the timeline once, and advances every client that has arrived through each interval.
class IdealTimeSweep {
 public:
  IdealTimeSweep(const Scenario& scenario, const RunRecord& record)
      : scenario_(&scenario), capacities_(scenario, record) {
    for (const ClientRecord& client : record.clients) add_client(client);
    std::ranges::sort(waiting_clients_, std::greater{}, &Client::time);
  }

  std::vector<IdealFetch> run_sweep() && {
    capacities_.sweep_timeline(std::bind_front(&IdealTimeSweep::advance_to, this));
    return std::move(results_);
  }

 private:
  struct Client {
    const ScenarioHost* host = nullptr;
    size_t result_index = 0;
    Duration time{};
    Duration error_time{};  ///< Zero unless the fetch has failed.
    double remaining_bits = 0;
    bool has_path = false;
    bool is_complete = false;

    [[nodiscard]] bool is_finished() const { return is_complete && time >= error_time; }
  };

  void add_client(const ClientRecord& record) {
    const ScenarioHost& host = scenario_->hosts[record.client_index];
    const bool has_failed = record.outcome == Outcome::kUnavailable || record.outcome == Outcome::kError;
    waiting_clients_.push_back(
        {.host = &host,
         .result_index = results_.size(),
         .time = host.fetch.arrival_time,
         .error_time = from_seconds(has_failed ? record.end_s : 0),
         .remaining_bits = 8 * static_cast<double>(scenario_->objects[host.fetch.object_index].size_bytes)});
    results_.push_back({.last_path_loss_s = to_seconds(host.fetch.arrival_time)});
  }

  /// Returns whether clients remain.
  bool advance_to(Duration end_time) {
    for (; !waiting_clients_.empty() && waiting_clients_.back().time < end_time;
         waiting_clients_.pop_back()) {
      active_clients_.push_back(waiting_clients_.back());
    }
    for (Client& client : active_clients_) {
      while (client.time < end_time && !client.is_finished()) {
        const Capacity flow = capacities_.compute_client_flow(*client.host, client.time);
        integrate_flow(client, flow.rate_bps, std::min(end_time, flow.end_time));
      }
    }
    std::erase_if(active_clients_, [](const Client& client) { return client.is_finished(); });
    return !waiting_clients_.empty() || !active_clients_.empty();
  }

  void integrate_flow(Client& client, double flow_bps, Duration end_time) {
    IdealFetch& result = results_[client.result_index];
    if (client.has_path && flow_bps <= 0 && client.time < client.error_time)
      result.last_path_loss_s = to_seconds(client.time);
    client.has_path = flow_bps > 0;
    const double bits = flow_bps * to_seconds(end_time - client.time);
    if (client.has_path && !client.is_complete && bits >= client.remaining_bits) {
      client.is_complete = true;
      result.ideal_time_s =
          to_seconds(client.time - client.host->fetch.arrival_time) + (client.remaining_bits / flow_bps);
    }
    client.remaining_bits -= bits;
    client.time = end_time;
  }

  const Scenario* scenario_;
  CapacityModel capacities_;
  std::vector<Client> waiting_clients_;  ///< The latest arrival is first.
  std::vector<Client> active_clients_;
  std::vector<IdealFetch> results_;
};

}  // namespace

std::vector<IdealFetch> compute_ideal_fetches(const Scenario& scenario, const RunRecord& record) {
  return IdealTimeSweep(scenario, record).run_sweep();
}

}  // namespace rankcast::testbed
