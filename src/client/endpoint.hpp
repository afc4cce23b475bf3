// The UDP or the TCP endpoint of a router, as one path knows it.
#pragma once

#include <tuple>

#include "consumer/consumer.hpp"
#include "discovery/port_load.hpp"

namespace rankcast {

/// The handshakes, the name and the first request of a new face.
inline constexpr int kConnectRoundTrips = 4;

/// A stalled path keeps a session or source port this long, so that the replies in flight can end the stall.
inline constexpr int kRenewalRoundTrips = 8;

/// A router that works starts a session within this time. It is also the shortest time between two attempts.
inline constexpr Duration kEndpointConnectTimeout = 2s;

/// A session that works delivers a slice within this time.
inline constexpr Duration kEndpointDeliveryTimeout = 3s;

/// The time between two measurements of the faces.
inline constexpr Duration kPathUpdateInterval = 50ms;

/// The most routers that a path uses at once, and that it remembers.
inline constexpr size_t kMaxPathRouterCount = 4;

/// Bounds each exponential backoff.
inline constexpr int kMaxEndpointRetryDoublings = 8;

/// A path without progress for this long has no transfer that a new session could slow.
inline constexpr Duration kPathIdleTime = 1s;

/// The lowest rate limit. An endpoint that delivers less beside another one is closed.
inline constexpr double kMinFaceRatePps = 10;

/// Every state but kClosed has a face that gets requests.
enum class EndpointState : uint8_t {
  kClosed,
  kRacing,     ///< Opened by a failover. The racing endpoint that delivers most becomes active.
  kProbing,    ///< Opened beside the active endpoints, at a limited rate.
  kCandidate,  ///< Opened to replace an endpoint whose port is full, at any rate.
  kActive,
  kLeaving,  ///< Limited to what the other endpoints do not deliver. It closes if they replace it.
};

/// What a face has delivered, as of the last EndpointTable::measure_faces().
struct FaceMeasurement {
  NextHopStatus status;
  LinkEstimate link;
  double goodput_pps = 0;           ///< Smoothed over a few measurements.
  uint64_t round_slice_count = 0;   ///< Innovative slices in the current round.
  uint64_t round_lost_count = 0;    ///< Data packets that were lost in the current round.
  bool is_losing_all_data = false;  ///< Packets were lost, and none has arrived since.
  TimePoint connecting_time;        ///< The latest time at which the face had no session.

  /// The latest time at which the router has reported that all requests wait for its upstream, or at which it
  /// had none and another router has.
  TimePoint waiting_time;

  // The bursts of a probe build a queue, which hides a policer from `link` for a round.
  TimePoint policed_time = TimePoint::min();  ///< The latest time at which `link` has shown a policer.
  bool is_policed = false;                    ///< That was less than kEndpointConnectTimeout ago.

  // The same for a group, which a noisy probe hides for a period.
  TimePoint group_time = TimePoint::min();
  bool is_in_group = false;

  // From the router's last LoadNotice.
  Overload overload = Overload::kNone;
  double rate_limit_pps = INFINITY;
};

struct Endpoint {
  /// An endpoint of a higher tier is a fallback for those of a lower one.
  using Tier = std::tuple<bool, bool, bool>;

  NetworkPath network_path;
  bool is_listed = false;  ///< The caller has named it. Otherwise a router has.
  bool is_remote = false;
  bool has_redirected = false;
  bool was_offered = false;  ///< Another router has offered it, so it offers a nearer router in turn.
  RouterLoad load = RouterLoad::kNormal;

  EndpointState state = EndpointState::kClosed;
  FaceId face_id{};                            ///< Valid unless `state` is kClosed.
  FaceMeasurement face;                        ///< Empty if `state` is kClosed.
  TimePoint open_time = TimePoint::min();      ///< Of its latest face.
  TimePoint retry_time = TimePoint::min();     ///< The earliest time of its next probe.
  TimePoint progress_time = TimePoint::min();  ///< Of the last innovative slice that counts as progress.
  int unanswered_count = 0;                    ///< Consecutive faces that never had a session.

  // After trials in which it has neither delivered nor announced a turn.
  TimePoint unusable_end_time = TimePoint::min();
  int unusable_count = 0;

  [[nodiscard]] bool is_open() const { return state != EndpointState::kClosed; }
  [[nodiscard]] bool is_tcp() const { return network_path.is_tcp(); }
  [[nodiscard]] bool is_draining() const { return load == RouterLoad::kDraining; }
  [[nodiscard]] bool is_overloaded() const { return rankcast::is_overloaded(face.overload); }
  [[nodiscard]] bool has_delivered() const { return progress_time >= open_time; }
  [[nodiscard]] Tier get_tier() const { return {is_draining(), is_remote, is_tcp()}; }
};

}  // namespace rankcast
