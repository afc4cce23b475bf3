#include "testbed/tcp_model/tcp_model_node.hpp"

#include "wire/protocol.hpp"

namespace rankcast::testbed {

void TcpModelNode::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  if (is_tcp_segment(datagram)) {
    model_.handle_segment(now, path, datagram, std::bind_front(&Node::handle_datagram, node_, now));
  } else {
    node_->handle_datagram(now, path, datagram);
  }
}

TimePoint TcpModelNode::poll(TimePoint now, DatagramSink& sink) {
  sink_ = &sink;
  const TimePoint deadline = node_->poll(now, *this);
  send_allocated_datagrams();
  return std::min(deadline, model_.flush(now, [&sink](const NetworkPath& path, ByteSpan segment) {
    sink.send_datagram(path.copy_with_protocol(TransportProtocol::kUdp), segment);
  }));
}

MutableByteSpan TcpModelNode::allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) {
  if (!path.is_tcp()) return sink_->allocate_datagrams(path, size_bytes, count);
  send_allocated_datagrams();
  allocated_datagrams_.resize(size_bytes * count);
  allocated_size_bytes_ = size_bytes;
  allocated_id_ = path.connection_id;
  return allocated_datagrams_;
}

ConnectionDriver* TcpModelNode::get_connections() {
  send_allocated_datagrams();  // They count in get_writable_bytes().
  return &model_;
}

void TcpModelNode::send_allocated_datagrams() {
  for (size_t offset = 0; offset < allocated_datagrams_.size(); offset += allocated_size_bytes_) {
    const ByteSpan datagram = ByteSpan(allocated_datagrams_).subspan(offset, allocated_size_bytes_);
    model_.send_datagram(allocated_id_, datagram, is_data_packet(datagram) ? omitted_data_bytes_ : 0);
  }
  allocated_datagrams_.clear();
}

}  // namespace rankcast::testbed
