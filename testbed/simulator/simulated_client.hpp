// The process of a client. It meters the client's packets and compares its output with the source.
#pragma once

#include "testbed/baselines/baseline_client.hpp"
#include "testbed/simulator/simulated_process.hpp"
#include "testbed/workload/output_checker.hpp"

namespace rankcast::testbed {

class SimulatedClient final : public SimulatedProcess, private Node, private DatagramSink {
 public:
  SimulatedClient(SimulationContext& context, size_t host_index, ClientRecord& record);

  SimulatedFileSystem* get_disk() override { return disk_.get(); }
  [[nodiscard]] std::vector<std::string> list_quarantined_addresses() const override {
    return quarantined_addresses_;
  }

  void cancel_fetch();

  /// The interface has a path to an origin again.
  void start_recovery(size_t interface_index);
  void record_counters(TimePoint now);

  /// Ends the process, completes its record and adds its time series to `series`.
  void finish_record(TimeSeries& series);

  [[nodiscard]] const ClientRecord& get_record() const { return *record_; }
  [[nodiscard]] bool is_finished() const { return record_->outcome != Outcome::kUnfinished; }

 private:
  Node* create_node() override;
  void destroy_node() override;
  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] Duration get_max_input_delay() const override {
    return node_ ? node_->get_max_input_delay() : 0ns;
  }
  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;

  decltype(auto) visit_node(auto visitor) const { return node_ ? visitor(*node_) : visitor(*baseline_node_); }
  [[nodiscard]] const std::optional<Result<>>& get_result() const {
    return node_ ? node_->get_result() : baseline_node_->get_result();
  }
  [[nodiscard]] const ContentObject& get_object() const;
  Result<std::unique_ptr<FetchOutput>> create_output();
  std::unique_ptr<BaselineClient> create_baseline_node(const FetchOptions& options);
  void check_generation(GenerationIndex index, const Generation& generation);

  /// Checks the file at the output path, and returns whether it exists.
  bool check_output_file();
  void record_quarantines();
  void record_result(TimePoint now);

  ClientRecord* record_;
  TimeSeries series_;  ///< Private, because clients run in parallel.
  ClientMeter meter_;
  std::unique_ptr<SimulatedFileSystem> disk_;
  std::unique_ptr<FetchOutput> output_;
  std::unique_ptr<FetchNode> node_;
  std::unique_ptr<BaselineClient> baseline_node_;   ///< Replaces `node_` in some baselines.
  std::optional<OutputChecker> output_checker_;     ///< For a hash sink of a plain file.
  std::vector<std::string> quarantined_addresses_;  ///< Over all starts.
  uint64_t quarantine_count_ = 0;
  Node* network_stack_ = nullptr;  ///< Drives the node. The meter sees its TCP segments.
  DatagramSink* sink_ = nullptr;
  TimePoint arrival_time_;
  TimePoint poll_time_;
};

}  // namespace rankcast::testbed
