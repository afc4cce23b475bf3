#include "face/face_table.hpp"

#include <utility>

#include "base/log.hpp"
#include "base/result.hpp"
#include "face/face_prefetcher.hpp"
#include "face/secure/handshake_endpoint.hpp"
#include "face/tcp/tcp_endpoint.hpp"
#include "face/udp/data_tag_verifier.hpp"

namespace rankcast {
namespace {

// An overloaded table returns to its driver after this many faces or slices. Otherwise sending outpaces
// receiving, and the socket drops feedback and upstream Data.
constexpr size_t kMaxFacesPerPoll = 32;
constexpr size_t kMaxSlicesPerPoll = 4 * kMaxBurstDatagrams;

// The state of fewer faces stays in the CPU cache.
constexpr size_t kMinPrefetchFaceCount = 16;

}  // namespace

class FaceTable::Implementation {
 public:
  explicit Implementation(FaceTableOptions options)
      : context(std::move(options)),
        registry(context),
        endpoint(context, registry),
        tcp_endpoint(context, registry) {}

  [[nodiscard]] Session* find_session(FaceId face_id) const {
    const Face* face = registry.find_face(face_id);
    return face == nullptr ? nullptr : face->session.get();
  }

  // Returns the session for an operation, and makes the next poll() serve it.
  Session* activate_session(FaceId face_id) {
    Face* face = registry.find_face(face_id);
    if (face == nullptr) return nullptr;
    registry.advance_deadline(now, *face, now);
    return face->is_revoked ? nullptr : face->session.get();
  }

  void end_revoked_sessions() {
    for (Face* face : registry.list_node_faces()) {
      if (!context.revocations.is_revoked(*face->info.remote_certificate) &&
          !context.revocations.is_revoked(*face->handshake_certificate))
        continue;
      face->is_revoked = true;
      activate_session(face->id);
    }
  }

  void prefetch_due_faces() {
    registry.visit_due_faces(now, kMaxFacesPerPoll, [this](const Face& face) { prefetcher.add_face(face); });
    prefetcher.prefetch_sessions();
  }

  // They load while `face` is polled.
  void prefetch_following_slices(const Face& face) const {
    registry.visit_due_faces(now, 2, [&face](const Face& due_face) {
      if (&due_face != &face && due_face.session) due_face.session->get_answers().prefetch_slices();
    });
  }

  [[nodiscard]] TimePoint get_wake_time() const {
    const TimePoint face_time = registry.get_wake_time(now, kMaxFacesPerPoll);
    const TimePoint probe_time = tcp_endpoint.get_deadline();
    return face_time - context.burst_scaler.get_slack() <= probe_time ? face_time : probe_time;
  }

  [[nodiscard]] bool needs_prefetch() const { return registry.get_face_count() >= kMinPrefetchFaceCount; }

  void poll_client_face(Face& face, DatagramSink& sink) {
    if (const TimePoint send_time = context.probe_limiter.get_send_time(now, face.new_input);
        send_time > now) {
      registry.set_deadline(face, send_time);
      return;
    }
    const FaceId face_id = face.id;
    const uint64_t initial_count = face.info.packets_sent;
    poll_face(face, sink);
    if (registry.find_face(face_id) == nullptr || face.info.packets_sent == initial_count) return;
    context.probe_limiter.count_packets(now, face.new_input,
                                        static_cast<int64_t>(face.info.packets_sent - initial_count));
  }

  // Can remove the face.
  void poll_face(Face& face, DatagramSink& sink) {
    if (!face.session) {
      if (face.is_closing) {
        tcp_endpoint.release_face(face);
        registry.remove_face(face);
      } else if (face.info.path.is_tcp()) {
        registry.set_deadline(face, tcp_endpoint.poll_face(now, face, sink));
      } else {
        registry.set_deadline(face, endpoint.poll_face(now, face, sink));
      }
      return;
    }
    Transport& transport = face.session->get_transport();
    context.poll_lateness = now - face.timer.deadline;
    const bool must_end = face.is_closing || std::exchange(face.is_revoked, false);
    if (!must_end) transport.poll(now, sink);
    if (must_end || transport.has_ended()) {
      transport.send_close(now, sink);
      tcp_endpoint.release_face(face);
      registry.end_session(now, face);
    } else {
      registry.set_deadline(face, std::max(now, transport.get_deadline()));
      face.slack = transport.get_slack();
      registry.charge_memory(face);
    }
  }

  FaceContext context;
  FaceRegistry registry;
  HandshakeEndpoint endpoint;
  TcpEndpoint tcp_endpoint;
  FacePrefetcher prefetcher;
  TimePoint now;  // Of the latest call from the driver.
};

FaceTable::FaceTable(FaceTableOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {
  RANKCAST_ASSERT(get_options().role == Role::kClient || get_options().identity);
}

FaceTable::~FaceTable() = default;

void FaceTable::add_listener(FaceListener& listener) {
  implementation_->context.listeners.push_back(&listener);
}
void FaceTable::set_interest_handler(InterestHandler& handler) {
  implementation_->context.interest_handler = &handler;
}
void FaceTable::set_slice_handler(SliceHandler& handler) {
  implementation_->context.slice_handler = &handler;
}
void FaceTable::set_client_filter(ClientFilter filter) {
  implementation_->context.client_filter = std::move(filter);
}
void FaceTable::set_redirector(Redirector redirector) {
  implementation_->context.redirector = std::move(redirector);
}

void FaceTable::handle_verified_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram,
                                         VerifiedTag tag) {
  Implementation& table = *implementation_;
  table.now = now;
  if (path.is_tcp()) {
    table.tcp_endpoint.handle_datagram(now, path, datagram);
    return;
  }
  const auto header = parse_packet_header(datagram);
  if (!header || datagram.size() > kMaxDatagramBytes) {
    table.context.counters.count_drop(FaceDropReason::kMalformed);
    return;
  }
  const bool is_session_packet = header->type == PacketType::kData || header->type == PacketType::kControl;
  Face* face = is_session_packet ? table.registry.find_by_local_token(header->token) : nullptr;
  if (face == nullptr || face->udp_transport == nullptr) {
    table.endpoint.handle_packet(now, path.copy_with_ecn(EcnCodepoint::kNotEct), *header, datagram);
  } else if (header->type == PacketType::kData) {
    ++face->new_input.data_packet_count;
    const auto verified_number =
        tag.session_number == face->session_number ? std::optional(tag.sequence_number) : std::nullopt;
    table.registry.advance_deadline(
        now, *face, face->udp_transport->handle_data_packet(now, datagram, path.ecn, verified_number));
  } else {
    face->udp_transport->handle_control_packet(now, path.copy_with_ecn(EcnCodepoint::kNotEct), datagram);
    table.registry.advance_deadline(now, *face, face->udp_transport->get_deadline());
    face->slack = face->udp_transport->get_slack();
  }
}

std::unique_ptr<TagVerifier> FaceTable::make_tag_verifier() const {
  auto verifier = std::make_unique<DataTagVerifier>();
  for (const Face* face : implementation_->registry.list_node_faces()) {
    const auto sequence_number = face->udp_transport->get_next_receive_sequence_number();
    if (!sequence_number || !face->local_token) continue;
    verifier->add_session(*face->local_token,
                          {face->session_number, *sequence_number,
                           face->udp_transport->get_channel().clone_receive_protection()});
  }
  return verifier;
}

void FaceTable::prefetch_input(std::span<const ByteSpan> datagrams) {
  Implementation& table = *implementation_;
  if (!table.needs_prefetch()) return;
  for (const ByteSpan datagram : datagrams) {
    const auto header = parse_packet_header(datagram);
    if (!header || header->type != PacketType::kControl) continue;
    if (const Face* face = table.registry.find_by_local_token(header->token))
      table.prefetcher.add_face(*face);
  }
  table.prefetcher.prefetch_sessions();
}

TimePoint FaceTable::poll(TimePoint now, DatagramSink& sink) {
  Implementation& table = *implementation_;
  table.now = now;
  table.context.has_notified_listeners = false;
  table.endpoint.send_replies(sink);
  table.tcp_endpoint.begin_poll(now, sink);
  const auto count_slices = [&table, initial_count = table.context.counters.slices_sent] {
    return table.context.counters.slices_sent - initial_count;
  };
  // The faces wait for a blocked sink in the order of their deadlines. A client sends no Data, and a full
  // queue on one of its links must not delay the others.
  const auto is_blocked = [&] { return get_options().role != Role::kClient && sink.is_blocked(); };
  if (table.needs_prefetch()) table.prefetch_due_faces();
  for (size_t count = 0; count < kMaxFacesPerPoll; ++count) {
    if (is_blocked() || table.registry.get_next_deadline() > now) break;
    Face& face = table.registry.get_next_due_face();
    table.prefetch_following_slices(face);
    if (get_options().role == Role::kClient && !face.is_closing && !face.info.path.is_tcp()) {
      table.poll_client_face(face, sink);
    } else {
      table.poll_face(face, sink);
    }
    if (count_slices() >= kMaxSlicesPerPoll) break;
  }
  table.tcp_endpoint.finish_poll(sink);
  const TimePoint deadline = is_blocked() ? kNoDeadline : table.get_wake_time();
  table.context.burst_scaler.record_poll(now, deadline, table.registry.get_face_count(), count_slices());
  return table.context.has_notified_listeners ? now : deadline;
}

double FaceTable::get_load() const { return implementation_->context.burst_scaler.get_load(); }

double FaceTable::get_irreducible_load() const {
  return implementation_->context.burst_scaler.get_irreducible_load();
}

// Shared wake-ups are a little more than the slack apart. A shorter delay would add one between them.
Duration FaceTable::get_max_input_delay() const {
  return Pacer::kMaxSlack + (implementation_->context.burst_scaler.get_slack() / 2);
}

FaceId FaceTable::open_face(const NetworkPath& path, RedirectPolicy redirect_policy) {
  Face& face = implementation_->registry.add_face({.path = path, .is_outgoing = true});
  face.redirect_policy = redirect_policy;
  implementation_->activate_session(face.id);
  return face.id;
}

void FaceTable::delay_connection_race(FaceId face_id, TimePoint start_time) {
  if (Face* face = implementation_->registry.find_face(face_id)) face->connection_race_time = start_time;
}

bool FaceTable::has_handshake_credit() const {
  return implementation_->context.handshake_budget.has_credit();
}

void FaceTable::send_syn_probe(FaceId face_id) {
  if (const Face* face = implementation_->registry.find_face(face_id))
    implementation_->tcp_endpoint.queue_syn_probe(face->info.path);
}

void FaceTable::close_face(FaceId face_id) {
  if (Face* face = implementation_->registry.find_face(face_id)) face->is_closing = true;
  implementation_->activate_session(face_id);
}

void FaceTable::close_all_faces() {
  implementation_->endpoint.stop_accepting();
  implementation_->tcp_endpoint.stop_accepting();
  for (const FaceId face_id : list_faces()) close_face(face_id);
}

void FaceTable::set_identity(const IdentityPointer& identity) {
  FaceContext& context = implementation_->context;
  context.options.identity = identity;
  if (!context.revocations.add_trusted_root(identity->get_root_key())) return;
  context.trusted_roots = combine_roots(identity, context.trusted_roots);
  implementation_->end_revoked_sessions();
}

const RootPointer& FaceTable::get_trusted_roots() const { return implementation_->context.trusted_roots; }

void FaceTable::set_remote_certificate(FaceId face_id, const NodeCertificate& certificate) {
  Face* face = implementation_->registry.find_face(face_id);
  if (face == nullptr || !face->info.remote_certificate) return;
  face->info.remote_certificate = std::make_shared<const NodeCertificate>(certificate);
  implementation_->end_revoked_sessions();
  implementation_->context.notify_listeners(&FaceListener::handle_certificate_change, face_id);
}

void FaceTable::add_revocation(const NodeRevocation& revocation) {
  implementation_->context.revocations.add_revocation(revocation);
  implementation_->end_revoked_sessions();
}

void FaceTable::add_revoked_name(const std::string& name) {
  implementation_->context.revocations.add_revoked_name(name);
  implementation_->end_revoked_sessions();
}

const RevocationList& FaceTable::get_revocations() const { return implementation_->context.revocations; }

const FaceInfo* FaceTable::find_face(FaceId face_id) const {
  const Face* face = implementation_->registry.find_face(face_id);
  return face == nullptr ? nullptr : &face->info;
}

std::vector<FaceId> FaceTable::list_faces() const { return implementation_->registry.list_faces(); }

void FaceTable::prefetch_faces(std::span<const FaceId> face_ids) const {
  Implementation& table = *implementation_;
  if (!table.needs_prefetch()) return;
  for (const FaceId face_id : face_ids) {
    if (const Face* face = table.registry.find_face(face_id)) table.prefetcher.add_face_info(*face);
  }
  table.prefetcher.prefetch_counts();
}

uint64_t FaceTable::get_change_count() const { return implementation_->context.face_change_count; }
uint64_t FaceTable::get_client_ip_bytes_sent() const {
  return implementation_->context.counters.client_ip_bytes_sent;
}
const FaceTableOptions& FaceTable::get_options() const { return implementation_->context.options; }

void FaceTable::collect_metrics(MetricList& metrics) const {
  implementation_->context.counters.collect_metrics(metrics);
  std::map<Role, uint64_t> up_counts = {
      {Role::kClient, 0}, {Role::kRouter, 0}, {Role::kOrigin, 0}, {Role::kPublisher, 0}};
  uint64_t unresponsive_count = 0;
  for (const FaceId face_id : list_faces()) {
    const FaceInfo& info = *find_face(face_id);
    ++(info.state == FaceState::kUp ? up_counts[info.remote_role] : unresponsive_count);
  }
  for (const auto& [role, count] : up_counts) {
    metrics.add_gauge("rankcast_faces", "Faces that are up, by the neighbor's role.", count,
                      {{"role", std::string(to_string(role))}});
  }
  metrics.add_gauge("rankcast_unresponsive_faces", "Faces that are connecting or silent.",
                    unresponsive_count);
}

void FaceTable::send_message(FaceId face_id, MessageChannel channel, ByteSpan message,
                             MessageUrgency urgency) {
  // Peers and stored records determine the size of some messages, so an excess must not end the process.
  if (message.size() > kMaxMessageBytes) {
    log_message(LogLevel::kWarning, "dropped an outgoing message of {} bytes; the limit is {}",
                message.size(), kMaxMessageBytes);
    return;
  }
  if (Session* session = implementation_->activate_session(face_id))
    session->get_transport().send_message(implementation_->now, channel, message, urgency);
}

size_t FaceTable::get_message_backlog(FaceId face_id) const {
  Session* session = implementation_->find_session(face_id);
  return session == nullptr ? 0 : session->get_transport().get_message_backlog();
}

void FaceTable::answer_interest(FaceId face_id, RequestId request_id,
                                std::shared_ptr<const SliceSource> source) {
  if (Session* session = implementation_->activate_session(face_id))
    session->get_responder().answer_interest(implementation_->now, request_id, std::move(source));
}

void FaceTable::mark_memory_bound(FaceId face_id, RequestId request_id) {
  if (Session* session = implementation_->activate_session(face_id))
    session->get_responder().mark_memory_bound(request_id);
}

void FaceTable::reject_interest(FaceId face_id, RequestId request_id, const Nack& nack) {
  if (Session* session = implementation_->activate_session(face_id))
    session->get_responder().reject_interest(implementation_->now, request_id, nack);
}

void FaceTable::shed_answers(FaceId face_id, size_t retained_count, const Nack& nack) {
  if (Session* session = implementation_->activate_session(face_id))
    session->get_responder().shed_answers(implementation_->now, retained_count, nack);
}

size_t FaceTable::get_open_interest_count(FaceId face_id) const {
  const Session* session = implementation_->find_session(face_id);
  return session == nullptr ? 0 : session->get_open_interests().size();
}

size_t FaceTable::get_requesting_face_count() const { return implementation_->context.requesting_face_count; }

size_t FaceTable::count_omitted_stripes(FaceId face_id) const {
  size_t stripe_count = 0;
  if (const Session* session = implementation_->find_session(face_id)) {
    for (const auto& [request_id, open_interest] : session->get_open_interests()) {
      if (open_interest.source && open_interest.source->may_omit_stripes())
        stripe_count += std::ranges::count(open_interest.source->get_ranks(), 0);
    }
  }
  return stripe_count;
}

FaceTable::AnswerCounts FaceTable::get_answer_counts(FaceId face_id) const {
  const Session* session = implementation_->find_session(face_id);
  if (session == nullptr) return {};
  return {session->get_answers().get_queued_count(), session->get_answers().get_sent_count(),
          session->get_delivered_slice_count(), session->get_lost_slice_count()};
}

std::vector<std::pair<RequestId, GenerationKey>> FaceTable::list_open_interests(FaceId face_id) const {
  std::vector<std::pair<RequestId, GenerationKey>> interests;
  if (const Session* session = implementation_->find_session(face_id)) {
    for (const auto& [request_id, open_interest] : session->get_open_interests())
      interests.emplace_back(request_id, open_interest.interest.key);
  }
  return interests;
}

std::optional<RequestId> FaceTable::send_interest(FaceId face_id, const Interest& interest, uint64_t tag) {
  Session* session = implementation_->activate_session(face_id);
  return session == nullptr ? std::nullopt
                            : session->get_requester().send_interest(implementation_->now, interest, tag);
}

void FaceTable::cancel_request(FaceId face_id, RequestId request_id) {
  if (Session* session = implementation_->activate_session(face_id))
    session->get_requester().cancel_request(implementation_->now, request_id);
}

void FaceTable::abandon_request(FaceId face_id, RequestId request_id) {
  if (Session* session = implementation_->activate_session(face_id))
    session->get_requester().abandon_request(implementation_->now, request_id);
}

void FaceTable::set_receive_rate_limit(FaceId face_id, std::optional<double> rate_pps) {
  Face* face = implementation_->registry.find_face(face_id);
  if (face == nullptr) return;
  face->receive_rate_limit_pps = rate_pps;
  if (face->session) face->session->get_transport().set_receive_rate_limit(rate_pps);
}

void FaceTable::set_send_rate_limit(FaceId face_id, double rate_pps) {
  if (Face* face = implementation_->registry.find_face(face_id)) face->info.send_rate_limit_pps = rate_pps;
}

void FaceTable::set_coupled_rate(FaceId face_id, double goodput_pps) {
  if (Session* session = implementation_->find_session(face_id))
    session->get_transport().set_coupled_rate(goodput_pps);
}

void FaceTable::set_background(FaceId face_id, bool is_background) {
  if (Session* session = implementation_->find_session(face_id))
    session->get_transport().set_background(is_background);
}

LinkEstimate FaceTable::get_link_estimate(FaceId face_id) const {
  Session* session = implementation_->find_session(face_id);
  return session == nullptr ? LinkEstimate{} : session->get_transport().get_link_estimate();
}

}  // namespace rankcast
