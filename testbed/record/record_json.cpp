#include "testbed/record/record_json.hpp"

template <class Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& output, const std::optional<Value>& value) {
    output = value ? json(*value) : json(nullptr);
  }

  static void from_json(const json& input, std::optional<Value>& value) {
    if (!input.is_null()) value = input.get<Value>();
  }
};

namespace rankcast::testbed {

constexpr std::array<const char*, kSeriesCount> kSeriesNames{
    "client_bytes_received", "client_packets_sent", "verified_bytes",
    "origin_bytes_sent",     "pending_entries",     "interests_sent",
    "interests_retried",     "slices_received",     "slices_non_innovative"};

// NOLINTBEGIN: nlohmann::json finds these functions by argument-dependent lookup, and its macros define them.
static void to_json(nlohmann::json& output, const TimeSeries& series) {
  output["interval_s"] = kSeriesIntervalS;
  for (size_t index = 0; index < kSeriesCount; ++index) output[kSeriesNames[index]] = series.values[index];
}

static void from_json(const nlohmann::json& input, TimeSeries& series) {
  for (size_t index = 0; index < kSeriesCount; ++index)
    input.at(kSeriesNames[index]).get_to(series.values[index]);
}

static void to_json(nlohmann::json& output, const DurationHistogram& histogram) {
  output = {{"p99_ms", histogram.get_percentile_ms(0.99)}, {"bucket_counts", histogram.get_counts()}};
}

static void from_json(const nlohmann::json& input, DurationHistogram& histogram) {
  histogram = DurationHistogram(input.at("bucket_counts").get<std::vector<uint64_t>>());
}

NLOHMANN_JSON_SERIALIZE_ENUM(Outcome, {{Outcome::kUnfinished, to_string(Outcome::kUnfinished)},
                                       {Outcome::kSuccess, to_string(Outcome::kSuccess)},
                                       {Outcome::kUnavailable, to_string(Outcome::kUnavailable)},
                                       {Outcome::kError, to_string(Outcome::kError)},
                                       {Outcome::kCancelled, to_string(Outcome::kCancelled)}})
NLOHMANN_JSON_SERIALIZE_ENUM(BackEnd, {{BackEnd::kRun, "run"}, {BackEnd::kSimulate, "simulate"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryRecord, restore_s, recovered_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InterfaceRecord, bytes_received, bytes_sent, recoveries)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ActivityRecord, interval_s, received_bytes, queued_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientRecord, client_index, outcome, error_message, end_s,
                                   has_corrupt_output, has_partial_output, bytes_offered, discovery_bytes,
                                   remote_bytes, slices_received, slices_non_innovative, queue_delay_p95_ms,
                                   peak_rss_mib, interfaces, first_packet_second, packets_per_second,
                                   shard_index, resolved_s, first_byte_s, half_s, last_byte_s, activity,
                                   link_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeRecord, node_index, bytes_sent, bytes_received_from_nodes,
                                   bytes_received_from_other_groups, peak_pending_entries,
                                   residual_pending_entries, peak_rss_mib, cpu_s, counters, cache_filled_s,
                                   pending_entries)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharedLinkRecord, link_index, packets_offered, packets_dropped,
                                   packets_marked, first_interval_index, transmitted_bytes, offered_counts,
                                   dropped_counts, tcp_flow_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishRecord, object_index, outcome, error_message, end_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EmulatorRecord, shard_index, packet_count, unintended_drop_count,
                                   tunnel_drop_count, lags, cpu_s, steal_s, core_count, convergence_s,
                                   tunnel_bytes, cpu_times)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunRecord, back_end, seed, end_s, wall_time_s, clients, nodes,
                                   shared_links, publishes, unscheduled_exits, series, emulators,
                                   remote_offered_bytes, notes)
// NOLINTEND

nlohmann::json encode_record(const RunRecord& record) { return record; }

Result<RunRecord> decode_record(const nlohmann::json& value) {
  try {
    return value.get<RunRecord>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid run record: {}", error.what());
  }
}

}  // namespace rankcast::testbed
