#include "testbed/record/meters.hpp"

#include <utility>

#include "base/geometry.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kRecoveryBytes = 16 * uint64_t{1024};
constexpr size_t kMaxActivityIntervalCount = 64;

/// The headers of a Data packet, or of a TCP segment, have about this size.
constexpr size_t kSliceOverheadBytes = 49;

std::string format_metric_key(const Metric& metric) {
  std::string key = metric.name;
  for (const auto& [label, value] : metric.labels) key += fmt::format("{{{}={}}}", label, value);
  return key;
}

template <class Number>
void merge_adjacent_pairs(std::vector<Number>& values) {
  std::vector<Number> sums((values.size() + 1) / 2);
  for (size_t index = 0; index < values.size(); ++index) sums[index / 2] += values[index];
  values = std::move(sums);
}

}  // namespace

void ClientMeter::plan_fetch(const Scenario& scenario, size_t host_index) {
  const ScenarioHost& host = scenario.hosts[host_index];
  record_->client_index = host_index;
  record_->interfaces.resize(host.link_indices.size());
  arrival_s_ = last_update_s_ = to_seconds(host.fetch.arrival_time);
  size_bytes_ = scenario.objects[host.fetch.object_index].size_bytes;
}

void ClientMeter::mark_resolved(double time_s) {
  if (record_->resolved_s) return;
  record_->resolved_s = time_s;
  // The earlier slices were those of a large manifest, or of a small object that arrives with its manifest.
  for (std::optional<double>* phase_s : {&record_->first_byte_s, &record_->half_s, &record_->last_byte_s}) {
    if (*phase_s) *phase_s = time_s;
  }
}

size_t ClientMeter::find_activity_index(double time_s) {
  ActivityRecord& activity = record_->activity;
  const double elapsed_s = std::max(time_s - arrival_s_, 0.0);
  for (; elapsed_s >= kMaxActivityIntervalCount * activity.interval_s; activity.interval_s *= 2) {
    merge_adjacent_pairs(activity.received_bytes);
    merge_adjacent_pairs(activity.queued_s);
  }
  const auto index = static_cast<size_t>(elapsed_s / activity.interval_s);
  if (index >= activity.received_bytes.size()) activity.received_bytes.resize(index + 1);
  return index;
}

void ClientMeter::count_slice_packet(double time_s, size_t ip_bytes) {
  slice_bytes_ += ip_bytes - kSliceOverheadBytes;
  if (!record_->first_byte_s) record_->first_byte_s = time_s;
  if (!record_->half_s && 2 * slice_bytes_ >= size_bytes_) record_->half_s = time_s;
  record_->last_byte_s = time_s;
}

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
  const size_t activity_index = find_activity_index(time_s);
  record_->activity.received_bytes[activity_index] += ip_bytes;
  if (ip_bytes >= kSliceBytes + kSliceOverheadBytes) count_slice_packet(time_s, ip_bytes);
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
  if (counters.is_queued) add_queued_time(last_update_s_, time_s);
  last_update_s_ = std::max(last_update_s_, time_s);
  last_counters_ = counters;
}

void ClientMeter::add_queued_time(double start_s, double end_s) {
  ActivityRecord& activity = record_->activity;
  const size_t last_index = find_activity_index(end_s);
  activity.queued_s.resize(activity.received_bytes.size());
  for (size_t index = find_activity_index(start_s); index <= last_index; ++index) {
    const double interval_start_s = arrival_s_ + (static_cast<double>(index) * activity.interval_s);
    activity.queued_s[index] += std::max(
        std::min(end_s, interval_start_s + activity.interval_s) - std::max(start_s, interval_start_s), 0.0);
  }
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
  const double cache_bytes = sum_metric(metrics, "rankcast_cache_used_bytes");
  if (cache_bytes > 1.01 * peak_cache_bytes_) {
    peak_cache_bytes_ = cache_bytes;
    record_->cache_filled_s = std::max(time_s, 0.0);
  }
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
    if (pending_entries > 0) {
      record_->pending_entries.resize(static_cast<size_t>(interval_index));
      record_->pending_entries.push_back(pending_entries);
    }
  }
  return pending_entries;
}

void add_client_traffic(const Scenario& scenario, size_t link_index, uint64_t bytes_sent,
                        uint64_t bytes_delivered, ClientRecord& client) {
  client.bytes_offered += bytes_sent;
  if (bytes_delivered == 0) return;
  const ScenarioLink link = scenario.make_link(link_index);
  client.link_bytes[link_index] += bytes_delivered;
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
