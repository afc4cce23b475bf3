// What a back end observed during one run. The report derives every metric from it and from the scenario.
// Times are seconds from the scenario's time 0. Link byte counts are IP bytes.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "testbed/link/link.hpp"
#include "testbed/link/link_load.hpp"
#include "testbed/record/duration_histogram.hpp"

namespace rankcast::testbed {

/// kUnfinished: the operation was still running, or its process was down, when the run ended.
enum class Outcome : uint8_t { kUnfinished, kSuccess, kUnavailable, kError, kCancelled };

std::string_view to_string(Outcome outcome);

struct RecoveryRecord {
  double restore_s = 0;
  std::optional<double> recovered_s;  ///< When the interface had received 16 KiB since `restore_s`.
};

struct InterfaceRecord {
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  std::vector<RecoveryRecord> recoveries;
};

/// A fetch in equal intervals from its arrival. The interval doubles as the fetch gets longer.
struct ActivityRecord {
  double interval_s = 0.125;
  std::vector<uint64_t> received_bytes;
  std::vector<double> queued_s;  ///< Self-reported: the time in which its routers had told it to wait.
};

/// Counters are summed over the client's restarts.
struct ClientRecord {
  size_t client_index = 0;
  Outcome outcome = Outcome::kUnfinished;
  std::string error_message;
  double end_s = 0;  ///< Ignored with Outcome::kUnfinished.
  bool has_corrupt_output = false;
  bool has_partial_output = false;
  uint64_t bytes_offered = 0;    ///< Sent to it by routers, before any queue or loss.
  uint64_t discovery_bytes = 0;  ///< Delivered to its interfaces with `discovery`.
  uint64_t remote_bytes = 0;     ///< The part of those from routers outside their regions.
  uint64_t slices_received = 0;
  uint64_t slices_non_innovative = 0;
  std::optional<double> queue_delay_p95_ms;
  std::optional<double> peak_rss_mib;
  std::vector<InterfaceRecord> interfaces;
  size_t first_packet_second = 0;
  std::vector<uint32_t> packets_per_second;  ///< Sent, in each second from `first_packet_second`.
  size_t shard_index = 0;
  std::optional<double> resolved_s;  ///< Unknown for a client process.

  // The packets with slices: the first, the one that completes half of the object's size, and the last.
  std::optional<double> first_byte_s;
  std::optional<double> half_s;
  std::optional<double> last_byte_s;
  ActivityRecord activity;
  std::map<size_t, uint64_t> link_bytes;  ///< Delivered, by the index of the link, which can be implicit.
};

/// One origin or router. Counters start at time 0 and are summed over restarts.
struct NodeRecord {
  size_t node_index = 0;
  uint64_t bytes_sent = 0;                        ///< Offered to any link, before loss.
  uint64_t bytes_received_from_nodes = 0;         ///< Delivered by the links to routers and origins.
  uint64_t bytes_received_from_other_groups = 0;  ///< A part of `bytes_received_from_nodes`.
  uint64_t peak_pending_entries = 0;
  std::optional<uint64_t> residual_pending_entries;  ///< 10 s after the last fetch has ended.
  std::optional<double> peak_rss_mib;
  std::optional<double> cpu_s;
  std::map<std::string, double> counters;  ///< Self-reported, by Prometheus name and labels.
  std::optional<double> cache_filled_s;    ///< When the peak of its cache's size last grew by 1%.
  std::vector<uint64_t> pending_entries;   ///< Per kSeriesIntervalS, up to the last one that had any.
};

inline constexpr std::array kNodeByteCounters{&NodeRecord::bytes_sent, &NodeRecord::bytes_received_from_nodes,
                                              &NodeRecord::bytes_received_from_other_groups};

/// The downlink of one egress or shared link.
struct SharedLinkRecord : LinkLoad {
  size_t link_index = 0;
};

/// One scheduled publish. Publishes during setup are not recorded.
struct PublishRecord {
  size_t object_index = 0;
  Outcome outcome = Outcome::kUnfinished;
  std::string error_message;
  double end_s = 0;
};

enum class Series : uint8_t {
  kClientBytesReceived,
  kClientPacketsSent,
  kVerifiedBytes,  ///< Content bytes that clients delivered to their outputs.
  kOriginBytesSent,
  kPendingEntries,  ///< Each router adds its PIT size once per interval.
  kInterestsSent,   ///< By routers and clients.
  kInterestsRetried,
  kSlicesReceived,  ///< By clients.
  kSlicesNonInnovative,
};
inline constexpr size_t kSeriesCount = 9;
inline constexpr double kSeriesIntervalS = 0.5;

/// Sums per interval of kSeriesIntervalS.
struct TimeSeries {
  std::array<std::vector<double>, kSeriesCount> values;

  /// Ignores a negative `time_s`, which is in setup.
  void add_value(Series series, double time_s, double value) {
    if (time_s < 0) return;
    std::vector<double>& sums = values[static_cast<size_t>(series)];
    const auto index = static_cast<size_t>(time_s / kSeriesIntervalS);
    if (index >= sums.size()) sums.resize(index + 1);
    sums[index] += value;
  }

  [[nodiscard]] const std::vector<double>& get_values(Series series) const {
    return values[static_cast<size_t>(series)];
  }

  void add_series(const TimeSeries& other);
};

enum class CpuState : uint8_t { kUser, kKernel, kDisk, kSteal, kIdle };
inline constexpr std::array kCpuStateNames{"user", "kernel", "waiting for disks",
                                           "withheld by the hypervisor", "idle"};
inline constexpr double kCpuSampleIntervalS = 1;

/// Indexed by CpuState.
using CpuTimes = std::array<double, kCpuStateNames.size()>;

/// How faithfully one machine emulated its links.
struct EmulatorRecord {
  size_t shard_index = 0;
  uint64_t packet_count = 0;
  uint64_t unintended_drop_count = 0;
  uint64_t tunnel_drop_count = 0;   ///< The unintended drops that happened between machines.
  uint64_t tunnel_bytes = 0;        ///< The UDP payload that it sent to other machines.
  uint64_t tunnel_frame_count = 0;  ///< The datagrams of `tunnel_bytes`. Only progress lines show it.
  DurationHistogram lags;
  double cpu_s = 0;    ///< Of the harness: link emulation and the hash_sink clients.
  double steal_s = 0;  ///< The CPU time that the hypervisor withheld from the machine.
  size_t core_count = 0;
  std::optional<double> convergence_s;  ///< From the last node's start until every router had routes.
  std::vector<CpuTimes> cpu_times;      ///< The seconds of its cores, per kCpuSampleIntervalS.

  [[nodiscard]] double get_lag_p99_ms() const { return lags.get_percentile_ms(0.99).value_or(0); }
};

/// Returns the counts, lags and CPU time of all machines together.
EmulatorRecord sum_emulators(const std::vector<EmulatorRecord>& emulators);

enum class BackEnd : uint8_t { kRun, kSimulate };

struct RunRecord {
  BackEnd back_end = BackEnd::kRun;
  uint64_t seed = 0;
  double end_s = 0;  ///< When the last fetch or publish ended, or timeout_s.
  double wall_time_s = 0;
  std::vector<ClientRecord> clients;
  std::vector<NodeRecord> nodes;
  std::vector<SharedLinkRecord> shared_links;
  std::vector<PublishRecord> publishes;
  std::vector<std::string> unscheduled_exits;  ///< One description each.
  TimeSeries series;
  std::vector<EmulatorRecord> emulators;  ///< One per shard; empty in a simulation.

  /// By client of another shard: what the nodes of this shard have sent to it. merge_record() moves it to
  /// ClientRecord::bytes_offered.
  std::map<size_t, uint64_t> remote_offered_bytes;

  /// Sentences that the report shows, such as "Payload bytes were omitted."
  std::vector<std::string> notes;
};

/// Adds the record of another shard of the same run to `total`, whose nodes must be sorted by index.
void merge_record(RunRecord& total, const RunRecord& shard);

}  // namespace rankcast::testbed
