// The links and hash_sink clients of one emulator thread. The add_ methods are called before the thread
// starts, take_record() after it has ended, and all others on it.
#pragma once

#include <atomic>

#include "testbed/emulator/hop_forwarder.hpp"
#include "testbed/emulator/packet_mailbox.hpp"
#include "testbed/emulator/router_gateway.hpp"
#include "testbed/emulator/shard_completion.hpp"
#include "testbed/emulator/sink_client.hpp"
#include "testbed/faults/active_link_faults.hpp"

namespace rankcast::testbed {

struct EmulatorOptions {
  const Scenario* scenario = nullptr;
  size_t thread_count = 1;
  bool has_realtime_priority = false;
  HopPlan hop_plan;
  Placement placement;

  /// Without shard addresses, the run has one shard. Thread i uses each address's port plus i.
  TunnelOptions tunnel;
  std::function<SocketAddress(size_t host_index)> get_node_address;
  std::shared_ptr<const TrustStore> trust_store;

  // The emulator derives these.
  std::vector<HopPosition> hop_positions;
  std::map<SocketAddress, size_t> gateway_host_indices;

  [[nodiscard]] bool is_local_host(size_t host_index) const {
    return placement.host_shard_indices[host_index] == tunnel.shard_index;
  }
};

/// Any thread may read it.
struct WorkerProgress {
  std::atomic<size_t> finished_count = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<size_t> failed_count = 0;  ///< A part of `finished_count`.
  mutable std::mutex mutex;              ///< Guards `counters`.
  EmulatorRecord counters;
};

class Worker {
 public:
  /// `workers` must have all threads of the shard before any of them starts.
  Worker(const EmulatorOptions& options, size_t thread_index, std::deque<Worker>& workers);

  [[nodiscard]] Reactor& get_reactor() { return context_.reactor; }
  [[nodiscard]] const WorkerProgress& get_progress() const { return progress_; }

  /// Only the first thread of a shard has a value.
  [[nodiscard]] std::optional<ShardCompletion>& get_completion() { return completion_; }

  /// Adds a link whose downstream host is a local process. Returns the address that the process sends to.
  SocketAddress add_process_link(size_t link_index);

  /// Returns the port through which a gateway reaches its router, which may be in another shard.
  Port& add_gateway_port(size_t host_index);

  /// Adds an unimpaired link to an origin, which only a partition of the origin blocks.
  SocketAddress add_publisher_link(size_t origin_index);

  /// The links of a client with a file output must exist already.
  void add_client(size_t host_index);

  void set_hop_rate_factor(TimePoint now, size_t hop_index, double rate_factor) {
    hops_.set_rate_factor(now, hop_index, rate_factor);
  }
  void set_backbone_rate_factor(TimePoint now, double rate_factor);

  void start_measurement(TimePoint time_zero);
  void stop_measurement(TimePoint now);
  void apply_event(TimePoint now, const FaultEvent& event, std::span<const size_t> restored_link_indices);

  /// Records the end of a client process, which reports its counters only then.
  void finish_process_fetch(size_t host_index, TimePoint end_time, Outcome outcome, std::string error_message,
                            const FetchCounters& counters);

  /// The nodes have only their byte counts.
  RunRecord take_record();

 private:
  struct Client {
    explicit Client(TimeSeries& series) : meter(record, series) {}

    ClientRecord record;
    ClientMeter meter;
    std::unique_ptr<SinkClient> sink;
    std::vector<EmulatedLink*> links;
    Timer close_timer;
  };

  /// Creates the link, with the active faults, if this thread has not used it before.
  EmulatedLink& get_link(size_t link_index);
  EmulatedLink* create_client_link(size_t primary_link_index, const SocketAddress& gateway_address);
  void add_client_link(Client& client, size_t link_index);
  void apply_link_fault(const Fault& fault, size_t link_index, EmulatedLink& link, bool is_revert);
  [[nodiscard]] bool is_backbone_link(size_t link_index) const;
  PortFactory get_node_port_factory(const ScenarioLink& link);
  void finish_fetch(size_t host_index, TimePoint end_time, Outcome outcome, std::string error_message);
  void apply_link_faults(const Fault& fault, bool is_revert);
  void sample_counters(TimePoint now);
  void count_link_traffic(double time_s, LinkDirection link_direction, const LinkTraffic& traffic);

  const EmulatorOptions* options_;
  const Scenario* scenario_;
  WorkerContext context_;
  std::unique_ptr<Tunnel> tunnel_;
  HopForwarder hops_;
  std::optional<ShardCompletion> completion_;
  PacketMailbox mailbox_;
  std::unordered_map<size_t, Client> clients_;
  std::unordered_map<size_t, EmulatedLink> links_;
  std::multimap<size_t, EmulatedLink> publisher_links_;  ///< By origin.
  std::deque<ProcessEnd> process_ends_;
  std::vector<std::unique_ptr<Port>> gateway_ports_;
  ActiveLinkFaults active_faults_;
  double backbone_rate_factor_ = 1;
  std::map<size_t, uint64_t> offered_bytes_;  ///< See RunRecord.
  std::map<size_t, NodeRecord> nodes_;
  std::vector<SharedLinkRecord> shared_links_;
  Timer sample_timer_;
  EmulatorRecord fidelity_;
  WorkerProgress progress_;
  bool is_stopped_ = false;
};

}  // namespace rankcast::testbed
