// Gives a node modelled TCP connections, on a driver that carries only datagrams.
#pragma once

#include "testbed/tcp_model/tcp_model.hpp"

namespace rankcast::testbed {

class TcpModelNode final : public Node, private DatagramSink {
 public:
  /// `start_count` makes the ports differ from those of the host's earlier processes. On a link, each Data
  /// packet is `omitted_data_bytes` larger than `node` makes it.
  explicit TcpModelNode(Node& node, size_t start_count = 0, size_t omitted_data_bytes = 0)
      : node_(&node), model_(start_count), omitted_data_bytes_(omitted_data_bytes) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] Duration get_max_input_delay() const override { return node_->get_max_input_delay(); }

 private:
  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;
  ConnectionDriver* get_connections() override;
  void send_allocated_datagrams();

  Node* node_;
  TcpModel model_;
  size_t omitted_data_bytes_;
  DatagramSink* sink_ = nullptr;

  // The last allocation for a connection.
  Bytes allocated_datagrams_;
  size_t allocated_size_bytes_ = 0;
  ConnectionId allocated_id_{};
};

}  // namespace rankcast::testbed
