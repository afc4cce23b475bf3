#include "client/client_connection.hpp"

namespace rankcast {
namespace {

/// The largest number of decoders that keeps the process below 64 MiB. Long, fast, lossy paths double it.
constexpr size_t kMaxActiveGenerations = 160;

class CountingSink final : public DatagramSink {
 public:
  CountingSink(DatagramSink& sink, PathSet& paths) : sink_(&sink), paths_(&paths) {}

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    paths_->count_sent_datagrams(path, size_bytes, count);
    return sink_->allocate_datagrams(path, size_bytes, count);
  }

  ConnectionDriver* get_connections() override { return sink_->get_connections(); }

 private:
  DatagramSink* sink_;
  PathSet* paths_;
};

}  // namespace

ClientConnection::ClientConnection(const FetchOptions& options)
    : faces_(options.faces),
      resolver_(faces_, {}),
      consumer_(faces_, *this,
                {.max_active_generations = kMaxActiveGenerations, .overcommits_decoders = true}),
      paths_(faces_, consumer_) {
  for (const PathOptions& path : options.paths) paths_.add_path(path);
  faces_.add_listener(*this);
}

void ClientConnection::begin_fetch(const FetchOptions& options, GenerationHandler handler) {
  generation_handler_ = std::move(handler);
  resolver_.set_trust_store(*options.trust_store);
  paths_.begin_fetch(options.timeout);
  paths_.set_rate_limit(options.rate_limit_bps);
}

void ClientConnection::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  faces_.handle_datagram(now, path, datagram);
  paths_.count_received_datagram(path, datagram);
}

TimePoint ClientConnection::poll_faces(TimePoint now, DatagramSink& sink) {
  CountingSink counting_sink(sink, paths_);
  return faces_.poll(now, counting_sink);
}

void ClientConnection::collect_metrics(MetricList& metrics) const {
  faces_.collect_metrics(metrics);
  consumer_.collect_metrics(metrics);
}

Route ClientConnection::get_route(const ContentId& /*content_id*/) {
  Route route{.next_hops = paths_.list_faces()};
  std::erase_if(route.next_hops, [this](FaceId face_id) { return resolver_.has_refused_name(face_id); });
  return route;
}

void ClientConnection::handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                                      ByteSpan /*message*/) {
  if (channel == MessageChannel::kDirectory) consumer_.invalidate_routes();
}

}  // namespace rankcast
