#include "testbed/record/run_record.hpp"

#include <algorithm>
#include <functional>

namespace rankcast::testbed {
namespace {

template <class Element>
void append_elements(std::vector<Element>& destination, const std::vector<Element>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

/// Each end of a link counts bytes in its own shard, and the shard that runs a node reports all else.
void merge_nodes(std::vector<NodeRecord>& total, const std::vector<NodeRecord>& nodes) {
  for (const NodeRecord& node : nodes) {
    const auto sum = std::ranges::lower_bound(total, node.node_index, {}, &NodeRecord::node_index);
    if (sum == total.end() || sum->node_index != node.node_index) {
      total.insert(sum, node);
      continue;
    }
    for (const auto counter : kNodeByteCounters) (*sum).*counter += node.*counter;
    sum->peak_pending_entries = std::max(sum->peak_pending_entries, node.peak_pending_entries);
    sum->residual_pending_entries = std::max(sum->residual_pending_entries, node.residual_pending_entries);
    sum->peak_rss_mib = std::max(sum->peak_rss_mib, node.peak_rss_mib);
    sum->cpu_s = std::max(sum->cpu_s, node.cpu_s);
    sum->cache_filled_s = std::max(sum->cache_filled_s, node.cache_filled_s);
    append_elements(sum->pending_entries, node.pending_entries);
    sum->counters.insert(node.counters.begin(), node.counters.end());
  }
}

}  // namespace

std::string_view to_string(Outcome outcome) {
  constexpr std::array kNames{"unfinished", "success", "unavailable", "error", "cancelled"};
  return kNames.at(static_cast<size_t>(outcome));
}

void TimeSeries::add_series(const TimeSeries& other) {
  for (size_t index = 0; index < kSeriesCount; ++index) {
    std::vector<double>& sums = values[index];
    sums.resize(std::max(sums.size(), other.values[index].size()));
    std::ranges::transform(other.values[index], sums, sums.begin(), std::plus{});
  }
}

EmulatorRecord sum_emulators(const std::vector<EmulatorRecord>& emulators) {
  EmulatorRecord total;
  for (const EmulatorRecord& emulator : emulators) {
    total.packet_count += emulator.packet_count;
    total.unintended_drop_count += emulator.unintended_drop_count;
    total.tunnel_drop_count += emulator.tunnel_drop_count;
    total.tunnel_bytes += emulator.tunnel_bytes;
    total.tunnel_frame_count += emulator.tunnel_frame_count;
    total.lags.add_histogram(emulator.lags);
    total.cpu_s += emulator.cpu_s;
    total.steal_s += emulator.steal_s;
  }
  return total;
}

void merge_record(RunRecord& total, const RunRecord& shard) {
  total.end_s = std::max(total.end_s, shard.end_s);
  total.wall_time_s = std::max(total.wall_time_s, shard.wall_time_s);
  append_elements(total.clients, shard.clients);
  for (const auto& [client_index, byte_count] : shard.remote_offered_bytes)
    total.remote_offered_bytes[client_index] += byte_count;
  for (ClientRecord& client : total.clients) {
    if (const auto entry = total.remote_offered_bytes.extract(client.client_index))
      client.bytes_offered += entry.mapped();
  }
  merge_nodes(total.nodes, shard.nodes);
  append_elements(total.shared_links, shard.shared_links);
  std::ranges::sort(total.shared_links, {}, &SharedLinkRecord::link_index);
  append_elements(total.publishes, shard.publishes);
  append_elements(total.unscheduled_exits, shard.unscheduled_exits);
  append_elements(total.emulators, shard.emulators);
  total.series.add_series(shard.series);
  for (const std::string& note : shard.notes) {
    if (std::ranges::find(total.notes, note) == total.notes.end()) total.notes.push_back(note);
  }
}

}  // namespace rankcast::testbed
