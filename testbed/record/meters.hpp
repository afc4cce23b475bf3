// Turn packets and metric snapshots into records, in the same way on both back ends.
// A meter borrows its record and its TimeSeries. One thread at a time uses each of them.
#pragma once

#include "base/metric.hpp"
#include "testbed/record/duration_histogram.hpp"
#include "testbed/record/run_record.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Self-reported totals of one run of one client.
struct FetchCounters {
  uint64_t verified_bytes = 0;
  uint64_t slices_received = 0;
  uint64_t slices_non_innovative = 0;
  uint64_t interests_sent = 0;
  uint64_t interests_retried = 0;
  bool is_queued = false;  ///< Its routers have told it to wait.
};

class ClientMeter {
 public:
  ClientMeter(ClientRecord& record, TimeSeries& series) : record_(&record), series_(&series) {}

  /// Call it before the other methods.
  void plan_fetch(const Scenario& scenario, size_t host_index);

  /// The client has a manifest. Only the first call counts.
  void mark_resolved(double time_s);

  /// The client has offered a packet to its uplink.
  void count_sent_packet(double time_s, size_t interface_index, size_t ip_bytes);

  /// The downlink has delivered a packet.
  void count_received_packet(double time_s, size_t interface_index, size_t ip_bytes);

  /// A packet has waited for `delay` in the queue of a downlink.
  void add_queue_delay(Duration delay) { queue_delays_.add_duration(delay); }

  /// The interface has a path to an origin again. Call it only while the fetch is active.
  void start_recovery(double time_s, size_t interface_index);

  /// Call it about once per kSeriesIntervalS, and when a run of the client ends.
  void update_counters(double time_s, const FetchCounters& counters);

  /// The client has restarted, so its counters start at 0 again.
  void reset_counters() { last_counters_ = {}; }

  /// Call it once, with Outcome::kUnfinished if the run ends first.
  void finish_fetch(double time_s, Outcome outcome, std::string error_message = {});

 private:
  /// Returns the index of the interval of `record_->activity` that has `time_s`, and adds it if necessary.
  size_t find_activity_index(double time_s);
  void add_queued_time(double start_s, double end_s);
  void count_slice_packet(double time_s, size_t ip_bytes);

  ClientRecord* record_;
  TimeSeries* series_;
  double arrival_s_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t slice_bytes_ = 0;
  double last_update_s_ = 0;
  DurationHistogram queue_delays_;
  FetchCounters last_counters_;

  struct OpenRecovery {
    size_t interface_index = 0;
    size_t recovery_index = 0;
    uint64_t target_bytes = 0;
  };
  std::vector<OpenRecovery> open_recoveries_;
};

class NodeMeter {
 public:
  NodeMeter(NodeRecord& record, TimeSeries& series) : record_(&record), series_(&series) {}

  /// Call it once just before time 0, then once per kSeriesIntervalS. Returns the PIT size.
  uint64_t update_metrics(double time_s, const MetricList& metrics);

  /// The node has restarted, so its counters start at 0 again.
  void reset_counters() { last_counters_.clear(); }

 private:
  NodeRecord* record_;
  TimeSeries* series_;
  std::map<std::string, double> last_counters_;
  int64_t last_interval_index_ = -1;
  double peak_cache_bytes_ = 0;
};

/// Adds the bytes of one direction of a link to the records of the nodes at its ends. `nodes` is by host
/// index.
void add_node_traffic(const Scenario& scenario, LinkDirection link_direction, uint64_t bytes_sent,
                      uint64_t bytes_delivered, std::map<size_t, NodeRecord>& nodes);

/// Adds the bytes of the downlink of a client's link to its record.
void add_client_traffic(const Scenario& scenario, size_t link_index, uint64_t bytes_sent,
                        uint64_t bytes_delivered, ClientRecord& client);

/// Returns the sum over all labels.
double sum_metric(const MetricList& metrics, std::string_view name);

/// Returns kUnavailable or kError.
Outcome classify_error(ErrorCode code);

}  // namespace rankcast::testbed
