#include "face/tcp/tcp_endpoint.hpp"

namespace rankcast {
namespace {

/// The kernel repeats a lost SYN only after 1 s, and then backs off, so further connections race the first.
constexpr Duration kAttemptInterval = 250ms;

/// A loss burst lasts for a number of packets, so a face that gets no response opens a connection in each of
/// this many intervals.
constexpr size_t kFastIntervalCount = 40;

/// Otherwise it opens two connections per cycle of intervals. The one with small segments closely follows a
/// normal one, so it rarely wins where both work.
constexpr size_t kIntervalsPerCycle = 7;
constexpr size_t kDefaultSegmentIndex = 1;
constexpr size_t kSmallSegmentIndex = 2;

constexpr Duration kAttemptTimeout = 7s;
constexpr size_t kMaxOpenAttemptCount = 16;

/// Without credit in the HandshakeBudget, no attempt follows a connected one sooner.
constexpr Duration kMinAttemptSpacing = 1s;

/// kMaxOpenAttemptCount does not evict this many oldest attempts, so that a slow handshake can finish.
constexpr int kRetainedAttemptCount = 3;

/// The handshakes of TCP and TLS, and the Hello.
constexpr int kHandshakeRoundTrips = 3;

/// A router measures no RTT over TCP.
constexpr Duration kAssumedClientRtt = 100ms;

TcpHello make_tcp_hello(const FaceTableOptions& options) {
  return {.node_id = options.node_id, .parameters = options.client_parameters};
}

bool has_udp_session(const FaceRegistry& registry) {
  return std::ranges::any_of(registry.list_faces(), [&](FaceId face_id) {
    return registry.find_face(face_id)->udp_transport != nullptr;
  });
}

}  // namespace

void TcpEndpoint::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  const auto entry = connections_.find(path.connection_id);
  const Connection connection = entry == connections_.end() ? Connection{} : entry->second;
  if (connection.transport != nullptr) {
    handle_session_datagram(now, connection, datagram);
    return;
  }
  Face* face = connection.face;
  if (discarded_ids_.contains(path.connection_id)) return;
  const TcpPacket packet =
      parse_tcp_packet(datagram, context_->options.hooks.payload_mode).value_or(TcpPadding{});
  const auto* hello = std::get_if<TcpHello>(&packet);
  if (face == nullptr && hello != nullptr) {
    accept_face(now, path, *hello);
  } else if (face == nullptr && std::holds_alternative<TcpDelayProbe>(packet)) {
    accept_probe_connection(path);
  } else if (face == nullptr) {
    context_->counters.count_drop(FaceDropReason::kMalformed);
    discard_connection(path.connection_id);
  } else if (hello != nullptr && hello->version == kWireVersion && !face->is_closing) {
    finish_attempts(now, *face, path.connection_id, *hello);
  } else if (const auto* refusal = std::get_if<TcpRefusal>(&packet)) {
    face->info.handshake_error = refusal->reason == RefusalReason::kUnsupportedVersion
                                     ? HandshakeError::kUnsupportedVersion
                                     : HandshakeError::kOverloaded;
    Attempts& attempts = attempts_.at(face->id);
    attempts.backoff_end_interval = attempts.interval_count + kIntervalsPerCycle;
  }
}

void TcpEndpoint::handle_session_datagram(TimePoint now, Connection connection, ByteSpan datagram) {
  const auto [face, transport, is_probe_connection] = connection;
  if (is_probe_connection) {
    transport->handle_probe_datagram(now, datagram);
    if (!transport->get_probe_policy().is_connection_needed(now)) discard_probe_connection(face->id);
  } else {
    transport->handle_datagram(now, datagram);
    if (transport->get_probe_policy().take_open_request(now))
      probe_requester_ids_.push_back(face->info.path.connection_id);
  }
  registry_->advance_deadline(now, *face, transport->get_deadline());
}

void TcpEndpoint::open_probe_connection(Connection session, DatagramSink& sink) {
  discard_probe_connection(session.face->id);
  NetworkPath path = session.face->info.path;
  path.connection_id = sink.get_connections()->open_connection(path, SegmentSize::kMinimum);
  sink.send_datagram(path, encode_tcp_packet(TcpDelayProbe{}));
  connections_[path.connection_id] = {
      .face = session.face, .transport = session.transport, .is_probe_connection = true};
  probe_connection_ids_[session.face->id] = path.connection_id;
}

void TcpEndpoint::discard_probe_connection(FaceId face_id) {
  if (const auto entry = probe_connection_ids_.extract(face_id)) discard_connection(entry.mapped());
}

void TcpEndpoint::accept_probe_connection(const NetworkPath& path) {
  if (is_accepting_ && probe_sender_.add_connection(path)) return;
  context_->counters.count_drop(FaceDropReason::kFaceLimit);
  discard_connection(path.connection_id);
}

void TcpEndpoint::accept_face(TimePoint now, const NetworkPath& path, const TcpHello& hello) {
  const bool is_supported = hello.version == kWireVersion;
  if (!is_supported || !is_accepting_ || !registry_->can_admit_client(path.remote.ip)) {
    context_->counters.count_drop(is_supported ? FaceDropReason::kFaceLimit : FaceDropReason::kMalformed);
    replies_.emplace_back(
        path, TcpRefusal{is_supported ? RefusalReason::kOverloaded : RefusalReason::kUnsupportedVersion});
    discard_connection(path.connection_id);
    return;
  }
  // The padding fills a segment, so a connection that loses large segments never starts a session.
  replies_.insert(replies_.end(), 2, {path, TcpPadding{}});
  replies_.emplace_back(path, make_tcp_hello(context_->options));
  start_session(now, registry_->add_face({.path = path}), hello, kAssumedClientRtt);
}

void TcpEndpoint::finish_attempts(TimePoint now, Face& face, ConnectionId connection_id,
                                  const TcpHello& hello) {
  const TimePoint start_time = attempts_.at(face.id).start_times.extract(connection_id).mapped();
  discard_attempts(face.id);
  face.info.path.connection_id = connection_id;
  face.info.remote_role = Role::kRouter;
  start_session(now, face, hello, (now - start_time) / kHandshakeRoundTrips);
}

void TcpEndpoint::start_session(TimePoint now, Face& face, const TcpHello& hello, Duration rtt) {
  face.info.remote_node_id = hello.node_id;
  face.info.remote_parameters = hello.parameters;
  face.info.min_rtt = face.info.smoothed_rtt = rtt;
  registry_->start_session(now, face, [&](TransportListener& listener) {
    auto transport = std::make_unique<TcpTransport>(now, *context_, face.id, face.info, listener);
    connections_[face.info.path.connection_id] = {&face, transport.get()};
    return transport;
  });
}

void TcpEndpoint::begin_poll(TimePoint now, DatagramSink& sink) {
  ConnectionDriver* driver = sink.get_connections();
  if (driver == nullptr) return;
  for (const auto& [path, packet] : std::exchange(replies_, {}))
    sink.send_datagram(path, encode_tcp_packet(packet));
  for (const ConnectionEvent& event : driver->take_events()) {
    if (event.kind == ConnectionEvent::Kind::kClosed) probe_sender_.remove_connection(event.connection_id);
    const auto entry = connections_.find(event.connection_id);
    if (entry == connections_.end()) continue;
    const auto [face, transport, is_probe_connection] = entry->second;
    if (transport == nullptr || is_probe_connection) continue;
    transport->handle_event(event.kind);
    registry_->advance_deadline(now, *face, now);
  }
  for (const ConnectionId connection_id : std::exchange(probe_requester_ids_, {})) {
    if (const auto entry = connections_.find(connection_id); entry != connections_.end())
      open_probe_connection(entry->second, sink);
  }
  for (const NetworkPath& path : std::exchange(syn_probe_paths_, {})) driver->send_syn_probe(path);
  probe_sender_.send_probes(now, context_->options.probe_clock, sink);
}

void TcpEndpoint::finish_poll(DatagramSink& sink) {
  for (const ConnectionId connection_id : discarded_ids_) {
    ConnectionDriver& driver = *sink.get_connections();
    if (driver.is_connected(connection_id)) context_->handshake_budget.count_handshake();
    driver.close_connection(connection_id);
  }
  discarded_ids_.clear();
}

TimePoint TcpEndpoint::poll_face(TimePoint now, Face& face, DatagramSink& sink) {
  ConnectionDriver* driver = sink.get_connections();
  if (driver == nullptr) return kNoDeadline;
  const auto [entry, is_new] = attempts_.try_emplace(face.id);
  Attempts& attempts = entry->second;
  // The clients of a router that has restarted do not return at once.
  if (is_new && face.info.has_had_session())
    attempts.next_time = now + from_seconds(to_seconds(kAttemptInterval) * context_->random.sample_uniform());
  if (now < attempts.next_time) return attempts.next_time;

  attempts.next_time = std::max(now + kAttemptInterval, face.connection_race_time);
  const auto count_connected_attempts = [&](Duration max_age) {
    return std::ranges::count_if(attempts.start_times, [&](const auto& attempt) {
      return now < attempt.second + max_age && driver->is_connected(attempt.first);
    });
  };
  const bool has_credit = context_->handshake_budget.has_credit(count_connected_attempts(kAttemptTimeout));
  // A client without UDP would starve while it waits for a kernel that has backed off.
  if (!has_credit &&
      count_connected_attempts(has_udp_session(*registry_) ? kAttemptTimeout : kMinAttemptSpacing) > 0)
    return attempts.next_time;
  const bool is_fast = has_credit && attempts.interval_count >= attempts.backoff_end_interval &&
                       attempts.fast_interval_count < kFastIntervalCount;
  attempts.fast_interval_count += is_fast ? 1 : 0;
  const size_t cycle_index = attempts.interval_count++ % kIntervalsPerCycle;
  const bool has_small_segments = cycle_index == kSmallSegmentIndex;
  if (!is_fast && !has_small_segments && cycle_index != kDefaultSegmentIndex) return attempts.next_time;

  evict_attempts(now, attempts);
  NetworkPath path = face.info.path;
  path.connection_id =
      driver->open_connection(path, has_small_segments ? SegmentSize::kMinimum : SegmentSize::kDefault);
  sink.send_datagram(path, encode_tcp_packet(make_tcp_hello(context_->options)));
  connections_[path.connection_id] = {&face};
  attempts.start_times[path.connection_id] = now;
  return attempts.next_time;
}

void TcpEndpoint::evict_attempts(TimePoint now, Attempts& attempts) {
  auto& start_times = attempts.start_times;
  while (!start_times.empty() && now >= start_times.begin()->second + kAttemptTimeout)
    discard_connection(start_times.extract(start_times.begin()).key());
  if (start_times.size() == kMaxOpenAttemptCount)
    discard_connection(start_times.extract(std::next(start_times.begin(), kRetainedAttemptCount)).key());
}

void TcpEndpoint::release_face(const Face& face) {
  if (!face.info.path.is_tcp()) return;
  discard_attempts(face.id);
  discard_probe_connection(face.id);
  if (face.session) discard_connection(face.info.path.connection_id);
}

void TcpEndpoint::discard_attempts(FaceId face_id) {
  if (const auto entry = attempts_.extract(face_id)) {
    for (const auto& [connection_id, start_time] : entry.mapped().start_times)
      discard_connection(connection_id);
  }
}

void TcpEndpoint::discard_connection(ConnectionId connection_id) {
  connections_.erase(connection_id);
  probe_sender_.remove_connection(connection_id);
  discarded_ids_.insert(connection_id);
}

}  // namespace rankcast
