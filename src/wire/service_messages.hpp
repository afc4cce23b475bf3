// The messages of the service channel, with which a router orders the consoles of its full port.
#pragma once

#include <optional>
#include <variant>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace rankcast {

/// What a console declares on each face. Sizes and rates count content bytes.
struct ServiceDemand {
  uint64_t fetch_id = 0;  ///< Random, and equal on all faces of one fetch.
  Duration age{};         ///< Since the start of the fetch. Encoding rounds it down to milliseconds.
  uint64_t total_bytes = 0;
  uint64_t remaining_bytes = 0;
  uint64_t console_rate_bps = 0;  ///< What all links of the console can deliver.
  uint64_t face_rate_bps = 0;     ///< The part of `console_rate_bps` that is due to this face.
  uint64_t free_rate_bps = 0;     ///< What this face can add to the served ones. 0 just before the finish.
  bool is_path_idle = false;      ///< The face waits, although its round trips show no queue.
  bool is_background = false;     ///< The fetch yields to all that are not.

  bool operator==(const ServiceDemand&) const = default;
};

enum class ServiceState : uint8_t {
  kUnordered,  ///< The router shares its port equally.
  kServed,     ///< The port is full, and it is the face's turn.
  kWaiting,    ///< The console should request nothing on the face. If it does, it gets an equal share.
};

/// What a router tells a console. The delays count from the arrival of the message, and are 0 in
/// ServiceState::kUnordered. Encoding rounds them down to milliseconds.
struct ServiceStatus {
  ServiceState state = ServiceState::kUnordered;
  Duration start_delay{};
  Duration finish_delay{};

  /// What the face can expect from now on. It continues at this rate after a wait, and otherwise at least at
  /// this rate. 0 leaves the rate unchanged.
  uint64_t start_rate_bps = 0;

  bool operator==(const ServiceStatus&) const = default;
};

/// A parser clamps each value to its limit, so that sums and products cannot overflow.
inline constexpr Duration kMaxServiceDuration = 1000h;
inline constexpr uint64_t kMaxServiceQuantity = uint64_t{1} << 48;

/// The index of an alternative is its type.
using ServiceMessage = std::variant<ServiceDemand, ServiceStatus>;

Bytes encode_service_message(const ServiceMessage& message);

/// Returns nullopt if `bytes` is malformed or has an unknown type.
std::optional<ServiceMessage> parse_service_message(ByteSpan bytes);

}  // namespace rankcast
