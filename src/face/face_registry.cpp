#include "face/face_registry.hpp"

#include <utility>

namespace rankcast {
namespace {

// Beyond this, the tokens of client sessions are not kept: a replayed client session has no secret to expose.
constexpr size_t kMaxRetiredClientTokens = 65536;

constexpr Duration kAbandonedHandshakeDelay = 500ms;

// With fewer faces, two bursts rarely share a wake-up, so waiting would mostly add jitter.
constexpr size_t kMinCoalescingFaceCount = 16;

uint64_t derive_hash_seed(const FaceTableOptions& options) {
  return load_big_endian(compute_hmac(options.random_seed, as_byte_span("face index")).data(),
                         sizeof(uint64_t));
}

}  // namespace

FaceRegistry::FaceRegistry(FaceContext& context)
    : context_(&context),
      faces_(derive_hash_seed(context.options)),
      faces_by_local_token_(derive_hash_seed(context.options)) {}

Face& FaceRegistry::add_face(const FaceInfo& info) {
  const FaceId face_id{next_face_id_++};
  faces_.add_entry(face_id, std::make_unique<Face>());
  Face& face = *find_face(face_id);
  face.id = face_id;
  face.info = info;
  ++context_->face_change_count;
  face.timer = timers_.add_entry(kNoDeadline, &face);
  if (face.info.is_incoming_client()) {
    face.admitted_address = get_quota_address(info.path.remote.ip);
    if (client_faces_.get_entry_count() >= context_->options.max_client_faces) {
      if (const auto replaced_id = client_faces_.find_entry_to_replace(face.admitted_address))
        shed_client_face(*replaced_id, FaceDropReason::kFaceLimit);
    }
    client_faces_.add_entry(face.admitted_address, face_id);
  }
  return face;
}

Face& FaceRegistry::add_incoming_face(const NetworkPath& path, const Confirm& confirm) {
  Face& face = add_face({.path = path,
                         .remote_role = confirm.hello.role,
                         .remote_node_id = confirm.hello.node_id,
                         .remote_parameters = get_parameters(confirm.hello)});
  face.hello = confirm.hello;
  assign_token(face, get_responder_token(confirm));
  return face;
}

void FaceRegistry::remove_face(Face& face) {
  if (face.info.is_incoming_client()) {
    client_faces_.remove_entry(face.admitted_address, face.id);
    set_charge(face, 0);
  }
  release_token(face);
  timers_.remove_entry(face.timer);
  faces_.remove_entry(face.id);
  ++context_->face_change_count;
}

bool FaceRegistry::assign_token(Face& face, SessionToken token) {
  if (!faces_by_local_token_.add_entry(token, &face)) return false;
  face.local_token = token;
  return true;
}

void FaceRegistry::release_token(Face& face) {
  if (face.local_token) faces_by_local_token_.remove_entry(*face.local_token);
  face.local_token.reset();
  face.tls_exchange.reset();
}

void FaceRegistry::abandon_handshake(TimePoint now, Face& face, HandshakeError error) {
  release_token(face);
  face.info.handshake_error = error;
  if (error != HandshakeError::kNone) face.next_hello_time = now + kAbandonedHandshakeDelay;
}

void FaceRegistry::start_session(TimePoint now, Face& face, const TransportFactory& make_transport) {
  face.info.state = FaceState::kUp;
  ++context_->face_change_count;
  face.info.handshake_error = HandshakeError::kNone;
  face.session = std::make_unique<Session>(*context_, face.id, face.info, make_transport);
  if (face.receive_rate_limit_pps)
    face.session->get_transport().set_receive_rate_limit(face.receive_rate_limit_pps);
  face.session_number = ++context_->counters.sessions_started;
  set_deadline(face, now);
  context_->notify_listeners(&FaceListener::handle_face_up, now, face.id);
}

void FaceRegistry::start_udp_session(TimePoint now, Face& face, SecureChannel channel,
                                     Duration handshake_rtt) {
  face.first_hello_time = kNoDeadline;
  face.new_input = context_->probe_limiter.make_initial_input(now);
  // Clients choose their tokens, so indexing them would let one Reset cost a check of many faces.
  if (!face.info.is_incoming_client())
    resettable_faces_.emplace(std::pair(channel.get_remote_token(), face.id), &face);
  start_session(now, face, [&](TransportListener& listener) {
    auto transport = std::make_unique<UdpTransport>(now, *context_, face.id, face.info, std::move(channel),
                                                    handshake_rtt, listener);
    face.udp_transport = transport.get();
    return transport;
  });
}

void FaceRegistry::end_session(TimePoint now, Face& face) {
  const FaceId face_id = face.id;
  const std::unique_ptr<Session> session = std::move(face.session);
  face.info.state = FaceState::kConnecting;
  ++context_->face_change_count;
  face.info.service = {};
  face.slack = {};
  if (UdpTransport* transport = std::exchange(face.udp_transport, nullptr))
    resettable_faces_.erase({transport->get_channel().get_remote_token(), face_id});
  session->get_responder().cancel_waiting_interests(now);
  if (!face.info.is_outgoing) retire_token(now, face);
  if (face.info.is_outgoing && !face.is_closing) {
    release_token(face);
    set_deadline(face, now);
  } else {
    remove_face(face);
  }
  context_->notify_listeners(&FaceListener::handle_face_down, now, face_id);
}

void FaceRegistry::set_charge(Face& face, size_t charge_bytes) {
  if (std::exchange(face.charged_bytes, charge_bytes) != charge_bytes)
    client_memory_.set_charge(face.admitted_address, face.id, charge_bytes);
}

void FaceRegistry::charge_memory(Face& face) {
  if (!face.info.is_incoming_client()) return;
  set_charge(face, ClientMemoryTable::get_charge(face.session->get_queue_memory_bytes()));
  while (const auto face_id = client_memory_.select_face_to_shed())
    shed_client_face(*face_id, FaceDropReason::kClientMemoryLimit);
}

void FaceRegistry::shed_client_face(FaceId face_id, FaceDropReason reason) {
  Face& face = *find_face(face_id);
  context_->counters.count_drop(reason);
  client_faces_.remove_entry(face.admitted_address, face_id);
  set_charge(face, 0);
  face.is_closing = true;
  set_deadline(face, TimePoint{});
}

void FaceRegistry::retire_token(TimePoint now, const Face& face) {
  if (!face.local_token ||
      (face.info.is_incoming_client() && retired_tokens_.size() >= kMaxRetiredClientTokens))
    return;
  retired_tokens_.insert(*face.local_token);
  retirement_queue_.emplace_back(now + kCookieLifetime, *face.local_token);
}

bool FaceRegistry::is_token_used(TimePoint now, SessionToken token) {
  for (; !retirement_queue_.empty() && retirement_queue_.front().first <= now;
       retirement_queue_.pop_front()) {
    retired_tokens_.erase(retirement_queue_.front().second);
  }
  return find_by_local_token(token) != nullptr || retired_tokens_.contains(token);
}

void FaceRegistry::set_deadline(Face& face, TimePoint deadline) {
  timers_.remove_entry(std::exchange(face.timer, timers_.add_entry(deadline, &face)));
}

TimePoint FaceRegistry::get_wake_time(TimePoint now, size_t max_face_count) const {
  TimePoint wake_time = get_next_deadline();
  if (wake_time <= now || faces_.get_size() < kMinCoalescingFaceCount) return wake_time;
  TimePoint time_limit = kNoDeadline;
  timers_.visit_entries([&](const auto& timer) {
    if (timer.key.deadline >= time_limit || max_face_count-- == 0) return false;
    wake_time = timer.key.deadline;
    time_limit = std::min(time_limit, wake_time + timer.value->slack);
    return true;
  });
  return wake_time;
}

Face* FaceRegistry::find_by_reset(SessionToken remote_token, ByteSpan reset) const {
  for (auto entry = resettable_faces_.lower_bound({remote_token, FaceId{}});
       entry != resettable_faces_.end() && entry->first.first == remote_token; ++entry) {
    if (entry->second->udp_transport->get_channel().is_valid_reset(reset)) return entry->second;
  }
  return nullptr;
}

std::vector<FaceId> FaceRegistry::list_faces() const {
  std::vector<FaceId> face_ids = faces_.list_keys();
  std::ranges::sort(face_ids);
  return face_ids;
}

std::vector<Face*> FaceRegistry::list_node_faces() const {
  std::vector<Face*> faces;
  for (const auto& [key, face] : resettable_faces_) {
    if (face->info.remote_certificate) faces.push_back(face);
  }
  return faces;
}

bool FaceRegistry::can_admit_client(const IpAddress& address) const {
  const FaceTableOptions& options = context_->options;
  return client_faces_.get_entry_count(address) < options.max_client_faces_per_address &&
         (client_faces_.get_entry_count() < options.max_client_faces ||
          client_faces_.find_entry_to_replace(address));
}

}  // namespace rankcast
