#include "testbed/report/schedule_limits.hpp"

#include <algorithm>

#include "testbed/report/fair_rates.hpp"
#include "testbed/report/ordered_rates.hpp"

namespace rankcast::testbed {
namespace {

/// Max-min fair rates per client. It records what the TCP flows get.
class ClientFairness final : public SharingPolicy {
 public:
  ClientFairness(const CapacityModel& capacities, TcpShares& tcp_shares)
      : capacities_(&capacities), tcp_shares_(&tcp_shares) {}

  Duration assign_rates(std::vector<FluidClient>& clients, Duration time) override {
    const FairRates rates(*capacities_, time, FairnessUnit::kClient, clients, saturated_sets_);
    for (const auto& [link_index, share] : rates.list_tcp_shares()) (*tcp_shares_)[link_index][time] = share;
    return Duration::max();
  }

 private:
  const CapacityModel* capacities_;
  TcpShares* tcp_shares_;
  std::set<EgressSet> saturated_sets_;
};

/// Serves the clients without laxity first, and then the earliest deadlines.
class DeadlineOrder final : public SharingPolicy {
 public:
  DeadlineOrder(const CapacityModel& capacities, const TcpShares& tcp_shares,
                std::span<const double> deadlines_s)
      : capacities_(&capacities), tcp_shares_(&tcp_shares), deadlines_s_(deadlines_s) {}

  Duration assign_rates(std::vector<FluidClient>& clients, Duration time) override {
    const auto get_deadline_s = [&](const FluidClient& client) {
      return deadlines_s_[client.get_result_index()];
    };
    const auto new_clients = std::ranges::is_sorted_until(clients, {}, get_deadline_s);
    std::ranges::stable_sort(new_clients, clients.end(), {}, get_deadline_s);
    std::ranges::inplace_merge(clients, new_clients, {}, get_deadline_s);

    std::vector<std::pair<double, size_t>> urgent_clients;
    for (size_t index = 0; index < clients.size(); ++index) {
      const double laxity_s = get_laxity_s(clients[index], time);
      if (laxity_s <= kMinLaxityS) urgent_clients.emplace_back(laxity_s, index);
    }
    std::ranges::sort(urgent_clients);
    OrderedRates rates(*capacities_, *tcp_shares_, time);
    for (const auto& [laxity_s, index] : urgent_clients) rates.serve_client(clients[index]);

    double duration_s = kInfinity;
    for (FluidClient& client : clients) {
      const double laxity_s = get_laxity_s(client, time);
      if (laxity_s <= kMinLaxityS) continue;
      rates.serve_client(client);
      if (client.get_rate_bps() < client.get_solo_rate_bps())
        duration_s =
            std::min(duration_s, laxity_s / (1 - (client.get_rate_bps() / client.get_solo_rate_bps())));
    }
    return duration_s < kMaxStepS ? time + from_seconds(duration_s) : Duration::max();
  }

 private:
  /// A smaller laxity is a rounding error.
  static constexpr double kMinLaxityS = 1e-6;

  /// A client with this share of its object left comes first. Among equal clients, the last ones lose their
  /// laxity just when the previous ones finish, and the smallest delay would suspend those for a whole fetch.
  static constexpr double kFinalShare = 0.03;

  /// It keeps times within the range of Duration.
  static constexpr double kMaxStepS = 1e8;

  /// Returns how long the client can wait, and then still meet its deadline at its full rate.
  [[nodiscard]] double get_laxity_s(const FluidClient& client, Duration time) const {
    if (client.get_solo_rate_bps() <= 0) return kInfinity;
    if (client.get_remaining_bits() < kFinalShare * client.get_size_bits()) return -kInfinity;
    return deadlines_s_[client.get_result_index()] - to_seconds(std::max(time, client.get_arrival_time())) -
           (client.get_remaining_bits() / client.get_solo_rate_bps());
  }

  const CapacityModel* capacities_;
  const TcpShares* tcp_shares_;
  std::span<const double> deadlines_s_;
};

/// Returns a scenario in which the policer of a router's egress link replaces its `egress_limit_mbps`.
Scenario convert_egress_limits(Scenario scenario) {
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    ScenarioHost& host = scenario.hosts[index];
    if (!host.egress_limit_bps) continue;
    if (!host.egress_link_index) {
      host.egress_link_index = scenario.shared_links.size();
      scenario.shared_links.push_back({.is_egress = true, .router_index = index});
    }
    double& rate_bps = scenario.shared_links[*host.egress_link_index].parameters.downlink.policer_rate_bps;
    rate_bps = std::min(rate_bps, *host.egress_limit_bps);
  }
  for (ScenarioLink& link : scenario.links) {
    if (scenario.hosts[link.downstream_host_index].role == HostRole::kClient)
      link.egress_link_index = scenario.hosts[link.upstream_host_index].egress_link_index;
  }
  return scenario;
}

ScheduleLimits run_schedules(const Scenario& scenario, const RunRecord& record, double relative_tolerance) {
  const auto run_policy = [&](const auto& make_policy) {
    CapacityModel capacities(scenario, record, PrivateLinkShare::kFair, RouterCaches::kFilled);
    return run_fluid_model(capacities, record, FluidScope::kAllPorts, relative_tolerance,
                           [&] { return make_policy(capacities); });
  };
  TcpShares tcp_shares;
  ScheduleLimits limits;
  limits.pooled_fair_times_s = run_policy([&](const CapacityModel& capacities) {
    return std::make_unique<ClientFairness>(capacities, tcp_shares);
  });

  std::vector<double> deadlines_s = limits.pooled_fair_times_s;
  for (size_t index = 0; index < deadlines_s.size(); ++index)
    deadlines_s[index] += to_seconds(scenario.hosts[record.clients[index].client_index].fetch.arrival_time);
  limits.ordered_times_s = run_policy([&](const CapacityModel& capacities) {
    return std::make_unique<DeadlineOrder>(capacities, tcp_shares, deadlines_s);
  });

  // Equal shares are a schedule too, and the limit is the better one.
  double gain_s = 0;
  for (size_t index = 0; index < deadlines_s.size(); ++index) {
    if (deadlines_s[index] < kInfinity)
      gain_s += limits.pooled_fair_times_s[index] - limits.ordered_times_s[index];
  }
  if (gain_s < 0) limits.ordered_times_s = limits.pooled_fair_times_s;
  return limits;
}

}  // namespace

ScheduleLimits compute_schedule_limits(const Scenario& scenario, const RunRecord& record,
                                       double relative_tolerance) {
  const auto has_egress_limit = [](const ScenarioHost& host) { return host.egress_limit_bps.has_value(); };
  return std::ranges::any_of(scenario.hosts, has_egress_limit)
             ? run_schedules(convert_egress_limits(scenario), record, relative_tolerance)
             : run_schedules(scenario, record, relative_tolerance);
}

}  // namespace rankcast::testbed
