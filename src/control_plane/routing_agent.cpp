#include "control_plane/routing_agent.hpp"

#include <nlohmann/json.hpp>

#include "control_plane/routing_status.hpp"
#include "names/catalog_replicator.hpp"
#include "names/directory_service.hpp"
#include "names/name_directory.hpp"
#include "names/origin_log.hpp"
#include "names/orphaned_records.hpp"
#include "names/record_exchange.hpp"
#include "routing/trust_exchange.hpp"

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
        origins_(faces),
        authenticator_(neighbors_.get_neighbors(), origins_, make_route_sender()),
        routes_(neighbors_.get_neighbors(),
                [this](FaceId face_id, const RouteMessage& update) {
                  authenticator_.send_update(face_id, std::get<RouteUpdate>(update));
                }),
        trust_(faces, neighbors_.get_neighbors(), origins_, authenticator_, routes_, make_route_sender()),
        peer_group_(faces, neighbors_.get_neighbors(), routes_, make_route_sender()),
        catalog_(std::move(trust_store)),
        queries_(faces.get_options(), catalog_, routes_, origins_, make_sender()),
        replicator_(node_id_, faces.get_options().role, catalog_, routes_, neighbors_.get_neighbors(),
                    origins_, make_sender(), queries_),
        record_exchange_(catalog_, neighbors_.get_neighbors(), routes_, make_sender()),
        barrier_(catalog_, routes_, queries_),
        orphans_(catalog_, routes_, barrier_),
        reporter_(catalog_, routes_, make_sender()),
        report_survey_(faces, catalog_, routes_, neighbors_.get_neighbors(), reporter_, make_sender()),
        prover_(routes_, origins_, queries_),
        directory_(catalog_, routes_, queries_, barrier_, prover_),
        directory_service_(
            faces,
            [this](TimePoint now, FaceId face_id, const Bytes& request) {
              const FaceInfo* face = faces_->find_face(face_id);
              answer_directory_request(
                  now, {faces_->get_options().worker_index, face_id}, request,
                  [this, face_id](const Bytes& reply) { directory_service_.send_reply(face_id, reply); },
                  face != nullptr && face->remote_role == Role::kPublisher);
            },
            catalog_.get_access_policy()) {
    faces.add_listener(*this);
    if (is_router())
      catalog_.set_logged_record_handler(std::bind_front(&RecordReporter::add_logged_record, &reporter_));
  }

  void handle_face_up(TimePoint /*now*/, FaceId face_id) override {
    if (!neighbors_.add_face(face_id)) return;
    trust_.send_trust_state(face_id);
    invalidate_neighbors();
  }

  void handle_face_down(TimePoint /*now*/, FaceId face_id) override {
    if (!is_neighbor(face_id)) return;
    neighbors_.remove_face(face_id);
    authenticator_.remove_neighbor(face_id);
    routes_.remove_neighbor(face_id);
    peer_group_.remove_neighbor(face_id);
    record_exchange_.remove_neighbor(face_id);
    replicator_.remove_neighbor(face_id);
    reporter_.remove_neighbor(face_id);
    report_survey_.remove_neighbor(face_id);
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
  [[nodiscard]] bool is_router() const { return faces_->get_options().role == Role::kRouter; }
  void schedule_poll() { deadline_ = TimePoint::min(); }

  void invalidate_neighbors() {
    neighbor_deadline_ = TimePoint::min();
    schedule_poll();
  }

  RoutingMessageSender make_sender() { return std::bind_front(&Implementation::send_message, this); }

  RouteMessageSender make_route_sender() {
    return [this](FaceId face_id, const RouteMessage& message) {
      std::visit([&](const auto& body) { send_message(face_id, body); }, message);
    };
  }

  void send_message(FaceId face_id, const RoutingMessage& message) {
    if (!is_neighbor(face_id)) return;
    const Bytes bytes = encode_routing_message(message);
    faces_->send_message(face_id, MessageChannel::kRouting, bytes);
    ++sent_message_count_;
    sent_byte_count_ += bytes.size();
  }

  void dispatch_message(TimePoint now, FaceId face_id, RoutingMessage& message) {
    if (const auto* update = std::get_if<RouteUpdate>(&message)) {
      routes_.apply_update(face_id, authenticator_.filter_update(face_id, *update));
      peer_group_.invalidate_members();
    } else if (auto* announcement = std::get_if<PeerAnnouncement>(&message)) {
      peer_group_.apply_announcement(face_id, std::move(*announcement));
    } else if (const auto* credential = std::get_if<OriginCredential>(&message)) {
      trust_.handle_credential(*credential);
    } else if (const auto* proof = std::get_if<SequenceProof>(&message)) {
      origins_.add_proof(*proof);
    } else if (const auto* revocation = std::get_if<NodeRevocation>(&message)) {
      trust_.handle_revocation(*revocation);
    } else if (const auto* change = std::get_if<IdentityChange>(&message)) {
      trust_.handle_neighbor_identity(face_id, *change);
    } else if (std::holds_alternative<RootChange>(message)) {
      trust_.handle_root_change(face_id);
    } else if (const auto* summary = std::get_if<RecordSummary>(&message)) {
      record_exchange_.handle_summary(face_id, *summary);
    } else if (const auto* request = std::get_if<RecordRequest>(&message)) {
      record_exchange_.handle_request(face_id, *request);
    } else if (const auto* page = std::get_if<RecordPage>(&message)) {
      record_exchange_.handle_page(now, face_id, *page);
    } else if (const auto* checkpoint = std::get_if<LogCheckpoint>(&message)) {
      replicator_.add_checkpoint(face_id, *checkpoint);
    } else if (const auto* subscription = std::get_if<CatalogSubscription>(&message)) {
      replicator_.add_subscription(face_id, *subscription);
      report_survey_.handle_subscription(now, face_id, *subscription);
    } else if (const auto* delta = std::get_if<CatalogDelta>(&message)) {
      replicator_.apply_delta(now, face_id, *delta);
    } else if (auto* query = std::get_if<CatalogQuery>(&message)) {
      handle_query(face_id, std::move(*query));
    } else if (auto* answer = std::get_if<CatalogAnswer>(&message)) {
      if (queries_.handle_answer(*answer)) dispatch_answer(*answer);
    } else if (const auto* report_request = std::get_if<ReportRequest>(&message)) {
      report_survey_.handle_request(now, face_id, *report_request);
    } else if (const auto* report_reply = std::get_if<ReportReply>(&message)) {
      report_survey_.handle_reply(now, face_id, *report_reply);
    } else {
      handle_report(face_id, std::make_shared<const NameRecord>(std::move(std::get<NameRecord>(message))));
    }
  }

  void handle_report(FaceId face_id, const RecordPointer& record) {
    const RecordReporter::ReportResult result = reporter_.handle_report(face_id, record);
    if (result == RecordReporter::ReportResult::kInvalid) ++invalid_message_count_;
    if (result == RecordReporter::ReportResult::kNew) delegate_->handle_reported_record(record);
  }

  void dispatch_answer(const CatalogAnswer& answer) {
    if (answer.vote_result) {
      delegate_->handle_vote_answer(answer);
    } else if ((answer.query.query_id & kProofQueryFlag) != 0) {
      prover_.handle_answer(answer);
    } else {
      barrier_.handle_answer(answer);
    }
  }

  void handle_query(FaceId face_id, CatalogQuery query) {
    if (!origin_log_ || query.origin_id != node_id_ || !query.vote_request) {
      queries_.handle_query(face_id, std::move(query));
      return;
    }
    if (const auto key = get_requester_key(*query.vote_request); key && !is_statement_signed(query, {*key})) {
      ++invalid_message_count_;
      return;
    }
    const FaceInfo* face = faces_->find_face(face_id);
    const bool is_direct =
        face != nullptr && face->remote_role == Role::kPublisher && query.return_path.empty();
    delegate_->handle_vote_request(std::get<std::string>(query.key), *query.vote_request,
                                   is_direct ? face : nullptr,
                                   [this, face_id, query](const VoteResult& result) {
                                     queries_.send_vote_answer(face_id, query, result);
                                   });
  }

  void answer_directory_request(TimePoint now, RequesterId requester_id, ByteSpan bytes,
                                NameDirectory::ReplySender send_reply, bool is_from_publisher = false) {
    if (std::optional<DirectoryRequest> request = parse_directory_request(bytes)) {
      directory_.answer_request(now, requester_id, std::move(*request), std::move(send_reply),
                                is_from_publisher);
      schedule_poll();
    } else {
      directory_.remove_requester(requester_id);
    }
  }

  void request_content_entries(const ContentId& content_id) {
    if (!queries_.has_loading_logs()) return;
    queries_.request_content_entries(content_id);
    schedule_poll();
  }

  [[nodiscard]] bool is_catalog_current() const {
    return rankcast::is_catalog_synchronized(catalog_, routes_) &&
           std::ranges::any_of(catalog_.list_logs(), [&](NodeId origin_id) {
             return routes_.is_reachable(origin_id) &&
                    catalog_.find_log(origin_id)->checkpoint.is_origin_current;
           });
  }

  OriginLog& modify_origin_log() {
    RANKCAST_ASSERT(origin_log_ != nullptr);
    schedule_poll();
    return *origin_log_;
  }

  TimePoint poll(TimePoint now) {
    if (trust_.detect_identity_change()) schedule_poll();
    if (now < deadline_) return deadline_;
    if (!std::exchange(has_started_discovery_, true)) directory_.start_discovery(now);
    if (now >= neighbor_deadline_) {
      neighbor_deadline_ = neighbors_.update_states(now);
      routes_.invalidate_routes();
      peer_group_.invalidate_members();
    }
    const bool have_routes_changed = routes_.update_routes(now);
    peer_group_.update_members();
    if (have_routes_changed) directory_.handle_routes_changed(now);
    deadline_ = std::min({neighbor_deadline_, neighbors_.log_handshake_errors(now),
                          origin_log_ ? origin_log_->poll(now) : kNoDeadline, replicator_.poll(now),
                          queries_.poll(now)});
    if (is_router()) deadline_ = std::min(deadline_, record_exchange_.poll(now));
    if (catalog_.has_unlogged_names() && is_catalog_current() &&
        rankcast::has_loaded_read_quorum(catalog_, routes_))
      catalog_.remove_unlogged_names();
    if (is_router()) deadline_ = std::min(deadline_, orphans_.drop_lost_records(now));
    deadline_ = std::min({deadline_, report_survey_.poll(now), reporter_.poll(now)});

    // From here on, callbacks can call schedule_poll().
    for (const NodeRevocation& revocation : trust_.take_received_revocations())
      delegate_->handle_node_revoked(revocation);
    report_records(now);
    const TimePoint barrier_deadline = barrier_.poll(now);
    if (catalog_.has_changed_names()) schedule_poll();
    deadline_ = std::min({deadline_, barrier_deadline, prover_.poll(now)});
    for (const ContentId& content_id : catalog_.take_revoked_contents())
      delegate_->handle_content_revoked(now, content_id);
    const std::pair catalog_state(catalog_.get_revision(), queries_.has_loading_logs());
    if (std::exchange(reported_catalog_state_, catalog_state) != catalog_state || have_routes_changed) {
      delegate_->handle_routes_changed(now);
    }
    return std::max(now, deadline_);
  }

  void report_records(TimePoint now) {
    std::vector<RecordPointer> records;
    for (const std::string& name : catalog_.take_changed_names()) {
      directory_.handle_name_changed(now, name);
      std::ranges::copy(catalog_.get_records(name).get_records(), std::back_inserter(records));
    }
    directory_.confirm_later_records();
    for (const RecordPointer& record : records) delegate_->handle_record(now, record);
  }

  void collect_metrics(MetricList& metrics) const {
    metrics.add_gauge("rankcast_routing_neighbors", "Faces with a session to a router or an origin.",
                      std::ranges::count_if(neighbors_.get_neighbors(), [](const auto& item) {
                        return item.second.role != Role::kPublisher;
                      }));
    metrics.add_gauge("rankcast_routing_reachable_origins", "Other origins to which this node has a route.",
                      routes_.list_remote_origins().size());
    metrics.add_gauge("rankcast_routing_group_peers",
                      "Other routers that share their uplinks and caches with this one.",
                      peer_group_.get_members().size());
    metrics.add_gauge("rankcast_revoked_nodes", "Names that this node refuses.",
                      faces_->get_revocations().list_revoked_names().size());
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
    metrics.add_drop_counter("catalog_checkpoint_mismatch", replicator_.get_mismatch_count());
    metrics.add_drop_counter("routing_unsigned_claim", origins_.get_invalid_count() +
                                                           trust_.get_invalid_count() +
                                                           authenticator_.get_unsupported_count() +
                                                           queries_.get_invalid_answer_count());
    metrics.add_drop_counter("routing_table_full", routes_.get_overflow_count());
    metrics.add_drop_counter("directory_lookup_limit", directory_.get_overload_count());
    metrics.add_drop_counter("directory_proof_limit", prover_.get_overload_count());
    directory_service_.collect_metrics(metrics);
  }

  FaceTable* faces_;
  RoutingDelegate* delegate_;
  NodeId node_id_;
  NeighborTable neighbors_;
  OriginRegistry origins_;
  RouteAuthenticator authenticator_;
  DistanceVector routes_;
  TrustExchange trust_;
  PeerGroup peer_group_;
  Catalog catalog_;
  QueryForwarder queries_;
  CatalogReplicator replicator_;
  RecordExchange record_exchange_;
  ReadBarrier barrier_;
  OrphanedRecords orphans_;
  RecordReporter reporter_;
  ReportSurvey report_survey_;
  DenialProver prover_;
  NameDirectory directory_;
  DirectoryService directory_service_;
  std::unique_ptr<OriginLog> origin_log_;
  bool has_started_discovery_ = false;
  std::pair<uint64_t, bool> reported_catalog_state_;  ///< The revision, and whether a log is loading.
  TimePoint deadline_ = TimePoint::min();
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

void RoutingAgent::add_revocation(const NodeRevocation& revocation) {
  implementation_->trust_.add_revocation(revocation);
  implementation_->schedule_poll();
}

Route RoutingAgent::get_route(const ContentId& content_id) {
  implementation_->request_content_entries(content_id);
  const Implementation& agent = *implementation_;
  // A holder of only some aliases rejects the other generations, however near it is.
  Route route = agent.routes_.get_anycast_route(agent.catalog_.find_complete_holders(content_id));
  if (route.next_hops.empty())
    route = agent.routes_.get_anycast_route(agent.catalog_.find_holders(content_id));
  return route;
}

std::shared_ptr<const Manifest> RoutingAgent::find_manifest(const ContentId& content_id) {
  implementation_->request_content_entries(content_id);
  return implementation_->catalog_.find_manifest(content_id);
}

bool RoutingAgent::is_catalog_synchronized() const { return implementation_->is_catalog_current(); }

bool RoutingAgent::has_exhausted_record_sources(TimePoint now) const {
  return implementation_->record_exchange_.is_exhausted(now);
}

void RoutingAgent::add_stored_records(std::span<const NameRecord> records) {
  for (const NameRecord& record : records)
    implementation_->catalog_.add_unlogged_record(record, Catalog::SignatureCheck::kDone);
  implementation_->schedule_poll();
}

void RoutingAgent::add_saved_heads(std::vector<NameRecord> records) {
  for (NameRecord& record : records)
    implementation_->reporter_.add_logged_record(std::make_shared<const NameRecord>(std::move(record)));
}

const RecordHeads& RoutingAgent::get_logged_heads() const {
  return implementation_->reporter_.get_logged_heads();
}

const RecordHeads& RoutingAgent::get_received_heads() const {
  return implementation_->reporter_.get_received_heads();
}

void RoutingAgent::start_report_survey(TimePoint now) {
  implementation_->report_survey_.start_survey(now);
  implementation_->schedule_poll();
}

const ReportSurveyStatus& RoutingAgent::get_report_survey_status() const {
  return implementation_->report_survey_.get_status();
}

std::vector<NodeId> RoutingAgent::list_remote_origins() const {
  return implementation_->routes_.list_remote_origins();
}

std::optional<bool> RoutingAgent::is_upstream_face(FaceId face_id) const {
  const Distance neighbor_distance = implementation_->routes_.get_nearest_distance(face_id);
  const Distance own_distance = implementation_->routes_.get_nearest_distance();
  if (std::max(neighbor_distance, own_distance) == kInfiniteDistance) return std::nullopt;
  return neighbor_distance < own_distance;
}

std::vector<FaceId> RoutingAgent::list_origin_faces() const {
  std::vector<FaceId> face_ids;
  for (const NodeId origin_id : list_remote_origins()) {
    if (const Route& route = implementation_->routes_.get_route(origin_id); route.distance == 1)
      face_ids.push_back(route.next_hops.front());
  }
  return face_ids;
}

bool RoutingAgent::has_loading_logs() const { return implementation_->queries_.has_loading_logs(); }

bool RoutingAgent::has_loaded_read_quorum() const {
  return rankcast::has_loaded_read_quorum(implementation_->catalog_, implementation_->routes_);
}

bool RoutingAgent::has_configured_peer() const {
  const NeighborTable& neighbors = implementation_->neighbors_;
  return std::ranges::any_of(neighbors.get_peers(), [&](const auto& peer) {
    const FaceInfo* face = implementation_->faces_->find_face(peer.second);
    return face == nullptr || face->remote_node_id != implementation_->node_id_;
  });
}

size_t RoutingAgent::count_unconnected_peers() const {
  return std::ranges::count_if(implementation_->neighbors_.get_peers(), [this](const auto& peer) {
    const FaceInfo* face = implementation_->faces_->find_face(peer.second);
    return face == nullptr || face->state == FaceState::kConnecting ||
           (face->remote_role == Role::kOrigin &&
            !implementation_->routes_.is_reachable(face->remote_node_id));
  });
}

TokenGate& RoutingAgent::get_token_gate() { return implementation_->directory_service_.get_gate(); }

const PeerGroup& RoutingAgent::get_peer_group() const { return implementation_->peer_group_; }

const Catalog& RoutingAgent::get_catalog() const { return implementation_->catalog_; }

void RoutingAgent::read_logs(TimePoint now, ReadBarrier::Handler handler) {
  implementation_->barrier_.start_read(now, "", std::move(handler));
  implementation_->schedule_poll();
}

std::vector<OriginReport> RoutingAgent::list_log_reports(uint16_t origin_count) const {
  return implementation_->barrier_.list_log_reports(origin_count);
}

void RoutingAgent::send_query(const CatalogQuery& query) { implementation_->queries_.send_query(query); }

void RoutingAgent::quarantine_face(TimePoint now, FaceId face_id, TimePoint end_time) {
  implementation_->neighbors_.quarantine_face(now, face_id, end_time);
  implementation_->invalidate_neighbors();
}

void RoutingAgent::start_origin(OriginDescription description) {
  Implementation& agent = *implementation_;
  RANKCAST_ASSERT(agent.origin_log_ == nullptr);
  description.label = sanitize_label(description.label);
  agent.origins_.start_origin(description);
  agent.origin_log_ =
      std::make_unique<OriginLog>(*agent.origins_.find_origin(agent.node_id_),
                                  agent.origins_.get_run_signer(), agent.catalog_, agent.routes_);
  agent.routes_.originate_route(agent.node_id_);
  agent.schedule_poll();
}

void RoutingAgent::set_voter_status(const VoterStatus& status) {
  implementation_->queries_.set_local_status(status);
  if (status.state == VoterState::kCurrent && implementation_->origin_log_->mark_current())
    implementation_->schedule_poll();
}

void RoutingAgent::add_local_record(const RecordPointer& record, HoldingState state) {
  implementation_->modify_origin_log().add_record(record, state);
}

void RoutingAgent::add_local_vote(const Vote& vote) { implementation_->modify_origin_log().add_vote(vote); }

void RoutingAgent::mark_content_damaged(const ContentId& content_id) {
  implementation_->modify_origin_log().mark_damaged(content_id);
}

void RoutingAgent::end_withdrawal(TimePoint now, const ContentId& content_id) {
  implementation_->modify_origin_log().end_withdrawal(now, content_id);
}

void RoutingAgent::mark_content_repaired(const ContentId& content_id) {
  implementation_->modify_origin_log().mark_repaired(content_id);
}

void RoutingAgent::answer_directory_request(TimePoint now, RequesterId requester_id, ByteSpan request,
                                            std::function<void(Bytes)> send_reply) {
  implementation_->answer_directory_request(now, requester_id, request, std::move(send_reply));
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
