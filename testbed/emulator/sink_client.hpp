// A hash_sink client: the product's FetchNode, attached directly to its access links on an emulator thread.
#pragma once

#include "client/fetch_node.hpp"
#include "testbed/emulator/deferred_executor.hpp"
#include "testbed/emulator/emulated_link.hpp"
#include "testbed/emulator/hop_forwarder.hpp"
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
  const HopPlan* hop_plan = nullptr;
  HopForwarder* hops = nullptr;
  std::function<SocketAddress(size_t host_index)> get_node_address;

  /// Creates the link from an interface to the router with the gateway `address`, or returns nullptr.
  std::function<EmulatedLink*(size_t primary_link_index, const SocketAddress& address)> create_link;

  /// It must call SinkClient::stop_client().
  std::function<void(TimePoint, Outcome, std::string error_message)> handle_outcome;
};

class SinkClient final : private DatagramSink {
 public:
  SinkClient(WorkerContext& context, SinkClientOptions options);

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

  struct OpenLink {
    NetworkPath path;
    EmulatedLink* link = nullptr;
  };

  struct OutgoingBurst {
    NetworkPath path;
    size_t datagram_bytes = 0;
    SharedBytes bytes;
  };

  /// The client runs the hop whenever it wakes, which saves most wake-ups of the hop.
  void adopt_access_hop(uint32_t hop_index);
  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;
  EmulatedLink* find_or_create_link(const NetworkPath& path);
  void send_outgoing_burst();

  /// Also handles the events of the next `lookahead_`, each at its modelled time, while the client's state is
  /// in the CPU cache. See journal/cluster-runs.md.
  void handle_timer(TimePoint now);
  [[nodiscard]] TimePoint get_next_event_time() const {
    return std::min(poll_time_, std::max(arrivals_.get_front_time(), input_gate_.get_read_time()));
  }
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
  std::vector<OpenLink> links_;  ///< By LinkPacket::tag.
  std::vector<LocalHop*> downlink_hops_;
  std::vector<LocalHop*> uplink_hops_;
  ArrivalQueue arrivals_;
  std::vector<PathOptions> paths_;
  std::unique_ptr<Process> process_;
  HostState state_;
  size_t start_count_ = 0;
  bool is_finished_ = false;
  TimePoint node_time_;
  InputGate input_gate_;
  std::optional<OutgoingBurst> outgoing_;
};

}  // namespace rankcast::testbed
