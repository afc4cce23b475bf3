// The limits that each side announces in the handshake, and that its neighbor then observes.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace rankcast {

/// The default values are part of the protocol, because they are not sent.
struct SessionParameters {
  size_t max_open_interests = 1024;  ///< The sender rejects further Interests as overloaded.
  Duration idle_timeout = 5s;        ///< The sender ends a client's session after this time without a packet.
  bool accepts_redirect = false;     ///< The receiver of the Hello may answer with RefusalReason::kRedirect.
  bool accepts_demand = false;       ///< The sender is a router that reads ServiceDemand messages.
  bool accepts_report_request = false;  ///< The sender reads ReportRequest messages.

  bool operator==(const SessionParameters&) const = default;
};

inline constexpr size_t kMaxParameterBytes = 256;

Bytes encode_session_parameters(const SessionParameters& parameters);

/// Skips unknown parameters, and clamps each value to the range that this implementation can use.
std::optional<SessionParameters> parse_session_parameters(ByteSpan bytes);

}  // namespace rankcast
