#include "client/client_connection.hpp"

namespace rankcast {
namespace {

/// Absorbs stalls and differences between paths, and keeps the process below 64 MiB.
constexpr size_t kMinWindowGenerations = 160;

/// The window limits the rates that it is computed from, so it needs room to grow.
constexpr size_t kWindowGain = 2;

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
    : faces_(options.faces), resolver_(faces_, {}), consumer_(faces_, *this, {}), paths_(faces_, consumer_) {
  for (const PathOptions& path : options.paths) paths_.add_path(path);
  paths_.set_current_face_predicate(std::bind_front(&Resolver::is_path_current, &resolver_));
  resolver_.set_token_presenter(presenter_);
  lookup_.set_token_presenter(presenter_);
  faces_.add_listener(*this);
}

void ClientConnection::begin_fetch(const FetchOptions& options, GenerationHandler handler) {
  generation_handler_ = std::move(handler);
  resolver_.set_trust_store(*options.trust_store);
  lookup_.set_trust_store(*options.trust_store);
  presenter_.set_credentials(options.credentials);
  paths_.begin_fetch(options.timeout);
  paths_.set_rate_limit(options.rate_limit_bps);
  paths_.set_background(options.is_background);
  max_window_generations_ = options.window_limit_bytes / kGenerationBytes;
  update_window();
}

void ClientConnection::update_window() {
  const size_t count =
      std::max(kMinWindowGenerations, kWindowGain * consumer_.estimate_generations_in_flight());
  consumer_.set_max_active_generations(std::min(count, max_window_generations_));
}

void ClientConnection::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  faces_.handle_datagram(now, path, datagram);
  paths_.count_received_datagram(now, path, datagram);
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
  std::erase_if(route.next_hops, [this](FaceId face_id) {
    return resolver_.has_refused_name(face_id) || paths_.is_face_waiting(face_id);
  });
  return route;
}

void ClientConnection::handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                                      ByteSpan /*message*/) {
  if (channel == MessageChannel::kDirectory) consumer_.invalidate_routes();
}

}  // namespace rankcast
