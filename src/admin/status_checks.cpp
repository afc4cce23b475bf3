#include "admin/status_checks.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "identity/node_certificate.hpp"

namespace rankcast {
namespace {

using nlohmann::json;

/// A parent router can have hundreds of children, each of which exports the same link.
constexpr size_t kMaxNeighborSeries = 32;

struct NeighborSeries {
  bool is_next_hop = false;
  bool is_usable = false;
  double rtt_s = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

/// Two nodes that name each other as peers have two faces, which are one series.
std::map<std::string, NeighborSeries> merge_neighbor_faces(const json& status) {
  std::set<std::string> next_hops;
  for (const json& route : status.at("routes"))
    next_hops.merge(route.at("next_hops").get<std::set<std::string>>());
  std::map<std::string, NeighborSeries> neighbors;
  for (const json& face : status.at("neighbors")) {
    if (face.at("role") == to_string(Role::kPublisher) || face.at("state") == "this node") continue;
    const bool has_name = face.at("name").is_string() && face.at("name") != kSelfEnrolledName;
    NeighborSeries& series = neighbors[face.at(has_name ? "name" : "address")];
    series.is_next_hop |= next_hops.contains(face.at("address"));
    series.is_usable |= face.at("state") == "usable";
    if (face.at("rtt_ms").is_number()) series.rtt_s = face.at("rtt_ms").get<double>() / 1000;
    series.sent_bytes += face.at("bytes_sent").get<uint64_t>();
    series.received_bytes += face.at("bytes_received").get<uint64_t>();
  }
  return neighbors;
}

}  // namespace

Result<> check_readiness(const json& status) {
  std::vector<std::string> lines;
  for (const json& error : status.at("service_errors"))
    lines.push_back(error.at("reason").get<std::string>() + ": " + error.at("message").get<std::string>());
  if (status.at("catalog").at("is_synchronized") != true)
    lines.emplace_back("catalog_loading: the log of a reachable origin is incomplete");
  if (status.at("role") == to_string(Role::kOrigin)) {
    // A recovering origin serves, and `recover-history` must reach it.
    if (const json& state = status.at("voting").at("state"); state != "current" && state != "recovering")
      lines.push_back("not_voting: " + status.at("voting").at("description").get<std::string>());
    if (const json& backlog = status.at("store").at("replication_backlog"); backlog != 0)
      lines.push_back(fmt::format(
          "replicating: the store lacks, or has not verified, {} contents or release keys", backlog.dump()));
  }
  if (lines.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "{}", fmt::join(lines, "\n"));
}

void collect_neighbor_metrics(const json& status, MetricList& metrics) {
  const std::map<std::string, NeighborSeries> neighbors = merge_neighbor_faces(status);
  std::vector<std::pair<std::string, NeighborSeries>> rows(neighbors.begin(), neighbors.end());
  std::ranges::stable_sort(
      rows, {}, [](const auto& row) { return std::pair(!row.second.is_next_hop, row.second.is_usable); });
  rows.resize(std::min(rows.size(), kMaxNeighborSeries));
  metrics.add_gauge("rankcast_omitted_neighbors", "Neighbors beyond the limit, which have no series.",
                    neighbors.size() - rows.size());
  for (const auto& [label, series] : rows) {
    const std::map<std::string, std::string> labels{{"neighbor", label}};
    metrics.add_gauge("rankcast_neighbor_usable", "1 if routes can use the neighbor.",
                      series.is_usable ? 1 : 0, labels);
    metrics.add_counter("rankcast_neighbor_sent_bytes_total", "UDP payload bytes sent to the neighbor.",
                        series.sent_bytes, labels);
    metrics.add_counter("rankcast_neighbor_received_bytes_total",
                        "UDP payload bytes received from the neighbor.", series.received_bytes, labels);
    metrics.metrics.push_back({"rankcast_neighbor_rtt_seconds",
                               "Smoothed round-trip time, or 0 without a session.", MetricType::kGauge,
                               series.rtt_s, labels});
  }
}

}  // namespace rankcast
