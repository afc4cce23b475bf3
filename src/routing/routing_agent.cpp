#include "routing/routing_agent.hpp"

#include <nlohmann/json.hpp>

#include "routing/catalog_replicator.hpp"
#include "routing/directory_service.hpp"
#include "routing/name_directory.hpp"
#include "routing/origin_log.hpp"
#include "routing/routing_status.hpp"

namespace rankcast {

/// Connects the routing modules to the faces and to the delegate. Events only record what has changed and
/// call schedule_poll(), so an idle poll() costs one comparison.
class RoutingAgent::Implementation final : public FaceListener {
 public:
  Implementation(FaceTable& faces, RoutingDelegate& delegate, TrustStore trust_store)
      : faces_(&faces),
        delegate_(&delegate),
        node_id_(faces.get_options().node_id),
        neighbors_(faces),
        routes_(neighbors_.get_neighbors(), make_sender()),
        catalog_(std::move(trust_store), faces.get_options().network_key.value_or(NetworkKey{})),
        replicator_(node_id_, catalog_, routes_, make_sender()),
        queries_(catalog_, routes_, make_sender()),
        directory_(node_id_, catalog_, routes_, queries_),
        directory_service_(faces, [this](TimePoint now, FaceId face_id, const Bytes& request) {
          answer_directory_request(now, request, [this, face_id](const Bytes& reply) {
            directory_service_.send_reply(face_id, reply);
          });
        }) {
    faces.add_listener(*this);
  }

  void handle_face_up(TimePoint /*now*/, FaceId face_id) override {
    if (!neighbors_.add_face(face_id)) return;
    invalidate_neighbors();
    recheck_neighbor_log(face_id);
  }

  void handle_face_down(TimePoint /*now*/, FaceId face_id) override {
    if (!is_neighbor(face_id)) return;
    neighbors_.remove_face(face_id);
    routes_.remove_neighbor(face_id);
    replicator_.remove_neighbor(face_id);
    invalidate_neighbors();
  }

  void handle_face_liveness(TimePoint /*now*/, FaceId face_id, FaceState /*state*/) override {
    if (is_neighbor(face_id)) invalidate_neighbors();
  }

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override {
    if (channel != MessageChannel::kRouting) return;
    std::optional<RoutingMessage> message = parse_routing_message(bytes);
    if (!message || !is_neighbor(face_id)) {
      ++invalid_message_count_;
      return;
    }
    dispatch_message(now, face_id, *message);
    schedule_poll();
  }

 private:
  friend class RoutingAgent;

  [[nodiscard]] bool is_neighbor(FaceId face_id) const {
    return neighbors_.get_neighbors().contains(face_id);
  }
  void schedule_poll() { deadline_ = TimePoint::min(); }

  void invalidate_neighbors() {
    neighbor_deadline_ = TimePoint::min();
    schedule_poll();
  }

  RoutingMessageSender make_sender() { return std::bind_front(&Implementation::send_message, this); }

  void send_message(FaceId face_id, const RoutingMessage& message) {
    if (!is_neighbor(face_id)) return;
    const Bytes bytes = encode_routing_message(message);
    faces_->send_message(face_id, MessageChannel::kRouting, bytes);
    ++sent_message_count_;
    sent_byte_count_ += bytes.size();
  }

  void dispatch_message(TimePoint now, FaceId face_id, RoutingMessage& message) {
    if (const auto* update = std::get_if<RouteUpdate>(&message)) {
      routes_.apply_update(face_id, *update);
    } else if (const auto* subscription = std::get_if<CatalogSubscription>(&message)) {
      replicator_.add_subscription(face_id, *subscription);
    } else if (const auto* delta = std::get_if<CatalogDelta>(&message)) {
      replicator_.apply_delta(now, face_id, *delta);
    } else if (auto* query = std::get_if<CatalogQuery>(&message)) {
      queries_.handle_query(face_id, std::move(*query));
    } else if (auto* answer = std::get_if<CatalogAnswer>(&message)) {
      if (queries_.handle_answer(*answer)) directory_.handle_answer(now, *answer);
    } else if (const auto& tombstone = std::get<Tombstone>(message);
               catalog_.get_trust_store().verify_tombstone(tombstone)) {
      received_tombstones_.push_back(tombstone);
    } else {
      ++invalid_message_count_;
    }
  }

  void answer_directory_request(TimePoint now, ByteSpan bytes, NameDirectory::ReplySender send_reply) {
    std::optional<DirectoryRequest> request = parse_directory_request(bytes);
    if (request) directory_.answer_request(now, std::move(*request), std::move(send_reply));
    if (directory_.has_lookups()) schedule_poll();
  }

  void request_content_entries(const ContentId& content_id) {
    if (!queries_.has_loading_logs()) return;
    queries_.request_content_entries(content_id);
    schedule_poll();
  }

  /// An origin that reconnects may have missed a tombstone whose other holders are now unreachable.
  void recheck_neighbor_log(FaceId face_id) {
    const NodeId node_id = neighbors_.get_neighbors().at(face_id).node_id;
    if (catalog_.find_log(node_id) != nullptr) catalog_.repeat_changes(node_id);
  }

  void send_tombstone(NodeId origin_id, const Tombstone& tombstone) {
    for (const auto& [face_id, neighbor] : neighbors_.get_neighbors()) {
      if (neighbor.node_id == origin_id) send_message(face_id, tombstone);
    }
  }

  OriginLog& modify_origin_log() {
    RANKCAST_ASSERT(origin_log_ != nullptr);
    schedule_poll();
    return *origin_log_;
  }

  TimePoint poll(TimePoint now) {
    if (now < deadline_) return deadline_;
    if (now >= neighbor_deadline_) {
      neighbor_deadline_ = neighbors_.update_states(now);
      routes_.invalidate_routes();
    }
    const bool have_routes_changed = routes_.update_routes(now);
    deadline_ = std::min({neighbor_deadline_, neighbors_.log_handshake_errors(now),
                          origin_log_ ? origin_log_->poll(now) : kNoDeadline, replicator_.poll(now),
                          queries_.poll(now), directory_.poll(now)});

    for (const Tombstone& tombstone : std::exchange(received_tombstones_, {}))
      adopt_tombstone(now, tombstone);
    for (const CatalogChange& change : catalog_.take_changes()) report_change(now, change);
    for (const ContentId& content_id : catalog_.take_revoked_contents())
      delegate_->handle_content_revoked(now, content_id);
    const std::pair catalog_state(catalog_.get_revision(), queries_.has_loading_logs());
    if (std::exchange(reported_catalog_state_, catalog_state) != catalog_state || have_routes_changed) {
      delegate_->handle_routes_changed(now);
    }
    return std::max(now, deadline_);
  }

  void adopt_tombstone(TimePoint now, const Tombstone& tombstone) {
    if (!origin_log_ || modify_origin_log().add_tombstone(tombstone))
      delegate_->handle_tombstone(now, tombstone);
  }

  void report_change(TimePoint now, const CatalogChange& change) {
    if (const auto* tombstone = std::get_if<Tombstone>(change.record.get())) {
      adopt_tombstone(now, *tombstone);
      send_tombstone_to_holders(*tombstone);
      return;
    }
    const auto& publication = std::get<Publication>(*change.record);
    if (const Tombstone* tombstone = catalog_.find_tombstone(*publication.manifest)) {
      send_tombstone(change.origin_id, *tombstone);
    } else if (change.origin_id != node_id_) {
      delegate_->handle_publication(now, publication);
    }
  }

  void send_tombstone_to_holders(const Tombstone& tombstone) {
    for (const NodeId origin_id : catalog_.list_logs()) {
      for (const CatalogEntry& entry : catalog_.find_entries(origin_id, tombstone.reference.name)) {
        const auto* publication = std::get_if<Publication>(&entry.record);
        if (publication == nullptr || !is_revoked_by(*publication->manifest, tombstone)) continue;
        if (entry.state != HoldingState::kRemoved) send_tombstone(origin_id, tombstone);
      }
    }
  }

  void collect_metrics(MetricList& metrics) const {
    metrics.add_gauge("rankcast_routing_neighbors", "Faces with a session to a router or an origin.",
                      neighbors_.get_neighbors().size());
    metrics.add_gauge("rankcast_routing_reachable_origins", "Other origins to which this node has a route.",
                      routes_.list_remote_origins().size());
    metrics.add_counter("rankcast_routing_sent_messages_total", "Routing messages sent.",
                        sent_message_count_);
    metrics.add_counter("rankcast_routing_sent_bytes_total", "Bytes of routing messages sent.",
                        sent_byte_count_);
    metrics.add_gauge("rankcast_catalog_names", "Names in the catalog, unpublished ones included.",
                      catalog_.get_name_count());
    const Catalog::Counters& counters = catalog_.get_counters();
    metrics.add_counter("rankcast_catalog_signature_checks_total", "Signatures of catalog entries verified.",
                        counters.signature_checks);
    metrics.add_drop_counter("catalog_invalid_signature", counters.invalid_signatures);
    metrics.add_drop_counter("catalog_full", counters.overflows);
    metrics.add_drop_counter("catalog_query_undeliverable", queries_.get_drop_count());
    metrics.add_drop_counter("routing_invalid_message", invalid_message_count_);
    metrics.add_drop_counter("routing_table_full", routes_.get_overflow_count());
    metrics.add_drop_counter("directory_lookup_limit", directory_.get_overload_count());
    directory_service_.collect_metrics(metrics);
  }

  FaceTable* faces_;
  RoutingDelegate* delegate_;
  NodeId node_id_;
  NeighborTable neighbors_;
  DistanceVector routes_;
  Catalog catalog_;
  CatalogReplicator replicator_;
  QueryForwarder queries_;
  NameDirectory directory_;
  DirectoryService directory_service_;
  std::unique_ptr<OriginLog> origin_log_;
  std::vector<Tombstone> received_tombstones_;
  std::pair<uint64_t, bool> reported_catalog_state_;  ///< The revision, and whether a log is loading.
  TimePoint deadline_ = kNoDeadline;
  TimePoint neighbor_deadline_ = kNoDeadline;
  uint64_t sent_message_count_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t invalid_message_count_ = 0;
};

RoutingAgent::RoutingAgent(FaceTable& faces, RoutingDelegate& delegate, TrustStore trust_store)
    : implementation_(std::make_unique<Implementation>(faces, delegate, std::move(trust_store))) {}

RoutingAgent::~RoutingAgent() = default;

void RoutingAgent::set_peers(const std::vector<SocketAddress>& peers) {
  implementation_->neighbors_.set_peers(peers);
  implementation_->schedule_poll();
}

void RoutingAgent::set_trust_store(TrustStore trust_store) {
  implementation_->catalog_.set_trust_store(std::move(trust_store));
  implementation_->schedule_poll();
}

void RoutingAgent::set_network_key(const NetworkKey& network_key) {
  if (network_key == implementation_->catalog_.get_network_key()) return;
  implementation_->catalog_.set_network_key(network_key);
  if (implementation_->origin_log_) implementation_->origin_log_->reissue_certificates();
  implementation_->schedule_poll();
}

Route RoutingAgent::get_route(const ContentId& content_id) {
  implementation_->request_content_entries(content_id);
  return implementation_->routes_.get_anycast_route(implementation_->catalog_.find_holders(content_id));
}

std::shared_ptr<const Manifest> RoutingAgent::find_manifest(const ContentId& content_id) {
  implementation_->request_content_entries(content_id);
  return implementation_->catalog_.find_manifest(content_id);
}

bool RoutingAgent::is_catalog_synchronized() const {
  return rankcast::is_catalog_synchronized(implementation_->catalog_, implementation_->routes_);
}

size_t RoutingAgent::get_remote_origin_count() const {
  return implementation_->routes_.list_remote_origins().size();
}

std::vector<Publication> RoutingAgent::find_publications(const std::string& name) const {
  std::vector<Publication> publications = implementation_->catalog_.find_publications({.name = name});
  const auto get_content_id = [](const Publication& publication) { return publication.manifest->content_id; };
  publications.erase(std::ranges::unique(publications, {}, get_content_id).begin(), publications.end());
  return publications;
}

std::optional<Tombstone> RoutingAgent::find_tombstone(const Manifest& manifest) const {
  const Tombstone* tombstone = implementation_->catalog_.find_tombstone(manifest);
  return tombstone == nullptr ? std::nullopt : std::optional(*tombstone);
}

void RoutingAgent::quarantine_face(FaceId face_id, TimePoint end_time) {
  implementation_->neighbors_.quarantine_face(face_id, end_time);
  implementation_->invalidate_neighbors();
}

void RoutingAgent::start_origin(OriginDescription description) {
  Implementation& agent = *implementation_;
  RANKCAST_ASSERT(agent.origin_log_ == nullptr);
  description.label = sanitize_label(description.label);
  agent.origin_log_ = std::make_unique<OriginLog>(agent.node_id_, description, agent.catalog_, agent.routes_);
  agent.routes_.originate_route(agent.node_id_);
  for (const NodeId origin_id : agent.catalog_.list_logs()) agent.catalog_.repeat_changes(origin_id);
  agent.schedule_poll();
}

void RoutingAgent::add_local_publication(const Publication& publication) {
  implementation_->modify_origin_log().add_publication(publication);
}

void RoutingAgent::remove_local_publication(const std::string& name, const ContentId& content_id) {
  implementation_->modify_origin_log().remove_publication(name, content_id);
}

void RoutingAgent::add_local_tombstone(const Tombstone& tombstone) {
  implementation_->modify_origin_log().add_tombstone(tombstone);
}

void RoutingAgent::mark_content_damaged(const ContentId& content_id) {
  implementation_->modify_origin_log().mark_damaged(content_id);
}

void RoutingAgent::end_withdrawal(const ContentId& content_id) {
  implementation_->modify_origin_log().end_withdrawal(content_id);
}

void RoutingAgent::mark_content_repaired(const ContentId& content_id) {
  implementation_->modify_origin_log().mark_repaired(content_id);
}

void RoutingAgent::answer_directory_request(TimePoint now, ByteSpan request,
                                            std::function<void(Bytes)> send_reply) {
  implementation_->answer_directory_request(now, request, std::move(send_reply));
}

TimePoint RoutingAgent::poll(TimePoint now) { return implementation_->poll(now); }

std::vector<ServiceError> RoutingAgent::list_service_errors() const {
  const Implementation& agent = *implementation_;
  return rankcast::list_service_errors(*agent.faces_, agent.neighbors_, agent.routes_, agent.catalog_);
}

nlohmann::json RoutingAgent::get_status() const {
  const Implementation& agent = *implementation_;
  return make_routing_status(*agent.faces_, agent.neighbors_, agent.routes_, agent.catalog_);
}

void RoutingAgent::collect_metrics(MetricList& metrics) const { implementation_->collect_metrics(metrics); }

}  // namespace rankcast
