// What all sessions of one FaceTable share.
#pragma once

#include "base/random.hpp"
#include "congestion/rate_pool.hpp"
#include "face/burst_scaler.hpp"
#include "face/face_counters.hpp"
#include "face/face_options.hpp"
#include "face/pacer.hpp"
#include "face/session_limits.hpp"
#include "face/tcp/handshake_budget.hpp"
#include "face/udp/probe_limiter.hpp"
#include "identity/revocation.hpp"
#include "wire/handshake_packet.hpp"

namespace rankcast {

struct FaceContext {
  explicit FaceContext(FaceTableOptions table_options)
      : options(std::move(table_options)),
        secure_random(options.random_seed),
        random(secure_random.generate_integer()) {
    if (options.identity) revocations.add_trusted_root(options.identity->get_root_key());
  }

  template <class Method, class... Arguments>
  void notify_listeners(Method method, const Arguments&... arguments) {
    has_notified_listeners = true;
    for (FaceListener* listener : listeners) (listener->*method)(arguments...);
  }

  void set_liveness(TimePoint now, FaceId face_id, FaceInfo& info, FaceState state) {
    info.state = state;
    ++face_change_count;
    notify_listeners(&FaceListener::handle_face_liveness, now, face_id, state);
  }

  void count_sent_packets(FaceInfo& info, size_t size_bytes, size_t count) {
    info.bytes_sent += size_bytes * count;
    info.packets_sent += count;
    counters.bytes_sent += size_bytes * count;
    if (info.is_incoming_client())
      counters.client_ip_bytes_sent += (size_bytes + get_ip_header_bytes(info.path)) * count;
  }

  /// Returns whether either end of the face is a client.
  [[nodiscard]] bool is_anonymous(const FaceInfo& info) const {
    return options.role == Role::kClient || info.is_incoming_client();
  }

  /// Returns whether the ends of the face align their probe clocks.
  [[nodiscard]] bool is_clock_shared(const FaceInfo& info) const {
    const auto is_daemon = [](Role role) { return role == Role::kRouter || role == Role::kOrigin; };
    return is_daemon(options.role) && is_daemon(info.remote_role);
  }
  [[nodiscard]] const SessionLimits& get_limits(const FaceInfo& info) const {
    return is_anonymous(info) ? kAnonymousLimits : kAuthenticatedLimits;
  }

  /// Returns the parameters that this node announces to a neighbor.
  [[nodiscard]] const SessionParameters& get_parameters(Role remote_role) const {
    return is_anonymous({.remote_role = remote_role}) ? options.client_parameters : kAuthenticatedParameters;
  }

  /// A face that a client opens during a long fetch replaces a router, as a second session of one face does.
  [[nodiscard]] bool is_reconnection(const FaceInfo& info) const {
    return info.has_had_session() || probe_limiter.has_steady_rate();
  }

  /// Returns the Challenge that has carried the cookie, without its proof.
  [[nodiscard]] Challenge make_challenge(const Confirm& confirm) const {
    return {.initiator_token = confirm.hello.initiator_token,
            .role = options.role,
            .node_id = options.node_id,
            .timestamp_echo = confirm.hello.timestamp,
            .cookie = confirm.cookie,
            .parameters = encode_session_parameters(get_parameters(confirm.hello.role))};
  }

  /// A face to a peer serves many clients, so the rate of one client must not limit it.
  RatePool& get_rate_pool(Role remote_role) {
    return remote_role == Role::kClient ? client_rate_pool : peer_rate_pool;
  }

  FaceTableOptions options;
  RevocationList revocations;
  RootPointer trusted_roots = options.identity;
  Duration poll_lateness{};  ///< How long after its deadline the current face is polled.
  TimePoint hello_storm_end_time = TimePoint::min();  ///< Shortly after HelloFilter last dropped a Hello.
  SecureRandom secure_random;
  Random random;
  HmacContext hmac;
  FaceCounters counters;
  ProbeLimiter probe_limiter;        ///< Limits nothing unless the role is kClient.
  HandshakeBudget handshake_budget;  ///< The same.
  BurstScaler burst_scaler;
  RatePool client_rate_pool;
  RatePool peer_rate_pool;
  std::vector<FaceListener*> listeners;
  InterestHandler* interest_handler = nullptr;
  SliceHandler* slice_handler = nullptr;
  Redirector redirector;
  ClientFilter client_filter;
  size_t send_queue_count = 0;       ///< Sessions that have used SendQueues.
  uint64_t face_change_count = 0;    ///< See FaceTable::get_change_count().
  size_t requesting_face_count = 0;  ///< See FaceTable::get_requesting_face_count().
  bool has_notified_listeners = false;
  Bytes packet_buffer;  ///< Reused for each Control packet.
};

}  // namespace rankcast
