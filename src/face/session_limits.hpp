// What one session may occupy.
#pragma once

#include "wire/session_parameters.hpp"

namespace rankcast {

inline constexpr size_t kMaxMessageBytes = 32 * size_t{1024};

/// The largest message from a client. It bounds the memory that an anonymous face can occupy.
inline constexpr size_t kMaxClientMessageBytes = 2048;

struct SessionLimits {
  size_t stream_window_bytes;   ///< In flight, per stream.
  size_t stream_backlog_bytes;  ///< Queued per stream. More end the session.

  /// Congestion shrinks the window of the message stream down to this. That of the frame stream is fixed,
  /// because the congestion control of Data limits its traffic.
  size_t min_message_window_bytes;
};

inline constexpr SessionLimits kAnonymousLimits{size_t{16} << 10, size_t{128} << 10, size_t{16} << 10};
inline constexpr SessionLimits kAuthenticatedLimits{size_t{192} << 10, size_t{64} << 20, 3840};
inline constexpr SessionParameters kAuthenticatedParameters{.max_open_interests = 8192,
                                                            .accepts_report_request = true};

}  // namespace rankcast
