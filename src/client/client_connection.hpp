// What a client keeps from one fetch to the next: its paths, their sessions, and what it has learned about
// the routers.
#pragma once

#include "client/fetch_options.hpp"
#include "client/path_set.hpp"
#include "names/name_lookup.hpp"
#include "names/resolver.hpp"

namespace rankcast {

class ClientConnection final : private ConsumerDelegate, private FaceListener {
 public:
  using GenerationHandler =
      std::function<void(TimePoint, const GenerationKey&, std::shared_ptr<const Generation>)>;

  explicit ClientConnection(const FetchOptions& options);
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;

  /// Applies the trusted keys and limits of a fetch, and opens the paths if they are closed.
  void begin_fetch(const FetchOptions& options, GenerationHandler handler);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram);

  /// Call it after the paths, the resolver and the consumer have been polled.
  TimePoint poll_faces(TimePoint now, DatagramSink& sink);

  TokenPresenter& get_presenter() { return presenter_; }
  FaceTable& get_faces() { return faces_; }
  PathSet& get_paths() { return paths_; }
  Resolver& get_resolver() { return resolver_; }
  NameLookup& get_lookup() { return lookup_; }
  Consumer& get_consumer() { return consumer_; }
  void collect_metrics(MetricList& metrics) const;

 private:
  Route get_route(const ContentId& content_id) override;
  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    update_window();
    generation_handler_(now, key, std::move(generation));
  }
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

  /// Makes the number of active generations follow the bandwidth-delay product (journal/client-window.md).
  void update_window();

  FaceTable faces_;
  TokenPresenter presenter_{faces_};
  Resolver resolver_;
  NameLookup lookup_{faces_};
  Consumer consumer_;
  PathSet paths_;
  GenerationHandler generation_handler_;
  size_t max_window_generations_ = 0;
};

}  // namespace rankcast
