// The process that publishes one object after time 0, on a host of its own.
#pragma once

#include "origin_client/publisher_node.hpp"
#include "testbed/simulator/simulated_process.hpp"

namespace rankcast::testbed {

class SimulatedPublisher final : private Node {
 public:
  /// Adds the host and its links to the network.
  SimulatedPublisher(SimulationContext& context, size_t object_index);

  void start_publish();

  /// Applies or reverts a partition on the links to the origins that it targets.
  void apply_partition(const Fault& fault, bool is_active);

  [[nodiscard]] const PublishRecord& get_record() const { return record_; }

 private:
  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  SimulationContext* context_;
  HostId host_;
  PublishRecord record_;
  std::map<size_t, LinkId> links_;  ///< By the host index of the origin.
  std::unique_ptr<SimulatedFileSystem> disk_;
  std::unique_ptr<PublisherNode> node_;
};

}  // namespace rankcast::testbed
