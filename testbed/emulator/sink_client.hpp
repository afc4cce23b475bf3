// A hash_sink client: the product's FetchNode, attached directly to its access links on an emulator thread.
#pragma once

#include "client/fetch_node.hpp"
#include "testbed/emulator/deferred_executor.hpp"
#include "testbed/emulator/emulated_link.hpp"
#include "testbed/faults/fault_state.hpp"
#include "testbed/link/input_gate.hpp"
#include "testbed/tcp_model/tcp_model_node.hpp"
#include "testbed/workload/output_checker.hpp"

namespace rankcast::testbed {

struct SinkClientOptions {
  const Scenario* scenario = nullptr;
  ClientRecord* record = nullptr;
  ClientMeter* meter = nullptr;
  std::shared_ptr<const TrustStore> trust_store;
  std::function<PortFactory(size_t link_index)> get_port_factory;
  std::function<SocketAddress(size_t host_index)> get_node_address;

  /// It must call SinkClient::stop_client().
  std::function<void(TimePoint, Outcome, std::string error_message)> handle_outcome;
};

class SinkClient final : private DatagramSink {
 public:
  SinkClient(WorkerContext& context, SinkClientOptions options);

  /// `router_index` is an index into the result of Scenario::list_host_links().
  [[nodiscard]] EmulatedLink& get_link(size_t router_index) { return *links_[router_index]; }

  /// Call it once time 0 is known.
  void schedule_arrival();
  void apply_fault(TimePoint now, const Fault& fault, bool is_active);

  /// Stops polling the fetch for good.
  void stop_client() { is_finished_ = true; }

  /// Passes the self-reported counters to the meter.
  void report_counters(TimePoint now);

 private:
  /// What a crash destroys.
  struct Process {
    Process(const ContentObject& object, ClientRecord& record, const FetchOptions& options,
            size_t start_count);

    std::unique_ptr<FetchOutput> create_output(const ContentObject& object, ClientRecord& record);

    std::optional<OutputChecker> checker;  ///< For a plain file.
    DeferredExecutor executor;
    std::unique_ptr<FetchOutput> output;
    FetchNode node;
    TcpModelNode network_stack;
    std::vector<std::pair<NetworkPath, Bytes>> paused_datagrams;
  };

  struct OutgoingBurst {
    NetworkPath path;
    size_t datagram_bytes = 0;
    Bytes bytes;
  };

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;
  void send_outgoing_burst();

  /// Once an event is due, also handles those of the next `lookahead_`, each at its modelled time, while the
  /// client's state is in the CPU cache. See journal/cluster-runs.md.
  void handle_timer(TimePoint now);

  /// Returns the open link whose next packet arrives first, or nullptr if none has a packet.
  [[nodiscard]] EmulatedLink* find_next_link() const;
  [[nodiscard]] TimePoint get_next_event_time() const;
  void handle_events(TimePoint time);
  void receive_datagram(TimePoint arrival_time, const NetworkPath& path, ByteSpan datagram);
  void start_process();
  TimePoint poll_node(TimePoint now);
  void poll_process(TimePoint now);
  void finish_fetch(TimePoint now, const Result<>& result);

  WorkerContext* context_;
  SinkClientOptions options_;
  const ScenarioHost* host_;
  Timer timer_;
  Duration lookahead_;
  TimePoint poll_time_ = kNoDeadline;
  std::vector<std::unique_ptr<EmulatedLink>> links_;
  std::vector<EmulatedLink*> open_links_;  ///< A client with discovery uses few of its links.
  std::map<NetworkPath, EmulatedLink*> path_links_;
  std::vector<PathOptions> paths_;
  std::unique_ptr<Process> process_;
  HostState state_;
  size_t start_count_ = 0;
  bool is_finished_ = false;
  TimePoint node_time_;
  InputGate input_gate_;
  OutgoingBurst outgoing_;
};

}  // namespace rankcast::testbed
