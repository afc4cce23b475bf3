// All TCP consoles. Loopback has neither loss nor delay, so each face only limits its rate to that of its
// access link and, until the router orders it, to its share of the port. Its packets occupy the port, but do
// not wait there.
#pragma once

#include <map>

#include "bench/router/content_reader.hpp"

namespace rankcast {

class TcpLoadThread final : public LoadThread, ReaderTable, Node {
 public:
  TcpLoadThread(const LoadOptions& load_options, const PatternCatalog& pattern_catalog);
  void run_loop(const std::stop_token& stop_token) override;

 private:
  ContentReader& get_reader_by_index(size_t client_index) override {
    return readers_[client_index - options->get_udp_client_count()];
  }
  ContentReader& get_reader_by_face(FaceId face_id) override { return *readers_by_face_.at(face_id); }
  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    if (options->port) options->port->enqueue_message(now, datagram.size() + testbed::kIpOverheadBytes);
    faces.handle_datagram(now, path, datagram);
  }
  [[nodiscard]] Duration get_max_input_delay() const override { return 1ms; }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  void open_next_face();
  void limit_rate(const ContentReader& reader);

  std::deque<ContentReader> readers_;
  std::map<FaceId, ContentReader*> readers_by_face_;
  TimePoint request_time_;
  std::stop_token stop_token_;
};

}  // namespace rankcast
