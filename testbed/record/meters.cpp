#include "testbed/record/meters.hpp"

#include <utility>

namespace rankcast::testbed {
namespace {

constexpr uint64_t kRecoveryBytes = 16 * uint64_t{1024};

std::string format_metric_key(const Metric& metric) {
  std::string key = metric.name;
  for (const auto& [label, value] : metric.labels) key += fmt::format("{{{}={}}}", label, value);
  return key;
}

}  // namespace

void ClientMeter::count_sent_packet(double time_s, size_t interface_index, size_t ip_bytes) {
  record_->interfaces[interface_index].bytes_sent += ip_bytes;
  series_->add_value(Series::kClientPacketsSent, time_s, 1);
  std::vector<uint32_t>& counts = record_->packets_per_second;
  const auto second = std::max(static_cast<size_t>(time_s), record_->first_packet_second);
  if (counts.empty()) record_->first_packet_second = second;
  const size_t index = second - record_->first_packet_second;
  if (index >= counts.size()) counts.resize(index + 1);
  ++counts[index];
}

void ClientMeter::count_received_packet(double time_s, size_t interface_index, size_t ip_bytes) {
  InterfaceRecord& interface = record_->interfaces[interface_index];
  interface.bytes_received += ip_bytes;
  series_->add_value(Series::kClientBytesReceived, time_s, static_cast<double>(ip_bytes));
  std::erase_if(open_recoveries_, [&](const OpenRecovery& recovery) {
    if (recovery.interface_index != interface_index) return false;
    if (interface.bytes_received < recovery.target_bytes) return false;
    interface.recoveries[recovery.recovery_index].recovered_s = time_s;
    return true;
  });
}

void ClientMeter::start_recovery(double time_s, size_t interface_index) {
  InterfaceRecord& interface = record_->interfaces[interface_index];
  open_recoveries_.push_back(
      {interface_index, interface.recoveries.size(), interface.bytes_received + kRecoveryBytes});
  interface.recoveries.push_back({.restore_s = time_s});
}

void ClientMeter::update_counters(double time_s, const FetchCounters& counters) {
  const auto add_increase = [&](Series series, uint64_t FetchCounters::* counter) {
    const uint64_t increase = counters.*counter - std::min(counters.*counter, last_counters_.*counter);
    series_->add_value(series, time_s, static_cast<double>(increase));
    return increase;
  };
  add_increase(Series::kVerifiedBytes, &FetchCounters::verified_bytes);
  add_increase(Series::kInterestsSent, &FetchCounters::interests_sent);
  add_increase(Series::kInterestsRetried, &FetchCounters::interests_retried);
  record_->slices_received += add_increase(Series::kSlicesReceived, &FetchCounters::slices_received);
  record_->slices_non_innovative +=
      add_increase(Series::kSlicesNonInnovative, &FetchCounters::slices_non_innovative);
  last_counters_ = counters;
}

void ClientMeter::finish_fetch(double time_s, Outcome outcome, std::string error_message) {
  record_->outcome = outcome;
  record_->end_s = time_s;
  record_->error_message = std::move(error_message);
  record_->queue_delay_p95_ms = std::exchange(queue_delays_, {}).get_percentile_ms(0.95);
}

uint64_t NodeMeter::update_metrics(double time_s, const MetricList& metrics) {
  std::map<std::string, double> counters;
  uint64_t pending_entries = 0;
  for (const Metric& metric : metrics.metrics) {
    if (metric.name == "rankcast_pit_entries") pending_entries += static_cast<uint64_t>(metric.value);
    if (metric.type == MetricType::kCounter && metric.value > 0) {
      counters[format_metric_key(metric)] += metric.value;
    }
  }
  std::map<std::string, double> previous_counters = std::exchange(last_counters_, std::move(counters));
  if (time_s < 0) return pending_entries;

  for (const auto& [key, value] : last_counters_) {
    const double increase = value - previous_counters[key];
    record_->counters[key] += increase;
    if (key == "rankcast_interests_sent_total") series_->add_value(Series::kInterestsSent, time_s, increase);
    if (key == "rankcast_interests_retried_total") {
      series_->add_value(Series::kInterestsRetried, time_s, increase);
    }
  }
  record_->peak_pending_entries = std::max(record_->peak_pending_entries, pending_entries);
  const auto interval_index = static_cast<int64_t>(time_s / kSeriesIntervalS);
  if (std::exchange(last_interval_index_, interval_index) != interval_index) {
    series_->add_value(Series::kPendingEntries, time_s, static_cast<double>(pending_entries));
  }
  return pending_entries;
}

void add_client_traffic(const ScenarioLink& link, uint64_t bytes_sent, uint64_t bytes_delivered,
                        ClientRecord& client) {
  client.bytes_offered += bytes_sent;
  if (link.service_area_index) client.discovery_bytes += bytes_delivered;
  if (link.remote_rtt) client.remote_bytes += bytes_delivered;
}

void add_node_traffic(const Scenario& scenario, LinkDirection link_direction, uint64_t bytes_sent,
                      uint64_t bytes_delivered, std::map<size_t, NodeRecord>& nodes) {
  if (bytes_sent == 0 && bytes_delivered == 0) return;
  const auto [sender_index, receiver_index] = scenario.get_link_ends(link_direction);
  const ScenarioHost& sender = scenario.hosts[sender_index];
  const ScenarioHost& receiver = scenario.hosts[receiver_index];
  if (sender.role == HostRole::kClient) return;
  nodes[sender_index].bytes_sent += bytes_sent;
  if (receiver.role == HostRole::kClient) return;
  nodes[receiver_index].bytes_received_from_nodes += bytes_delivered;
  if (sender.group_index != receiver.group_index)
    nodes[receiver_index].bytes_received_from_other_groups += bytes_delivered;
}

double sum_metric(const MetricList& metrics, std::string_view name) {
  double sum = 0;
  for (const Metric& metric : metrics.metrics) sum += metric.name == name ? metric.value : 0;
  return sum;
}

Outcome classify_error(ErrorCode code) {
  return code == ErrorCode::kUnavailable ? Outcome::kUnavailable : Outcome::kError;
}

}  // namespace rankcast::testbed
