// Keeps the TCP handshakes of a client to a small part of the Data that it receives. Racing connections and
// early reconnections repair losses quickly, but at a share of a few packets per second their handshakes
// would displace the Data of the whole crowd. See journal/tiny-shares.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace rankcast {

class HandshakeBudget {
 public:
  void count_udp_slice() { add_credit(1); }

  /// A client that depends on TCP has no other way to replace a connection whose kernel has backed off.
  void count_tcp_slice() { add_credit(kTcpSliceWeight); }

  /// Counts a connection that a router has accepted. One without a response costs the router's port nothing.
  void count_handshake() { add_credit(-kSlicesPerHandshake); }

  /// Returns whether credit remains after `pending_count` further handshakes.
  [[nodiscard]] bool has_credit(int64_t pending_count = 0) const {
    return credit_slices_ > pending_count * kSlicesPerHandshake;
  }

 private:
  void add_credit(int64_t slice_count) {
    credit_slices_ = std::clamp(credit_slices_ + slice_count, -kInitialCreditSlices, kMaxCreditSlices);
  }

  /// A handshake and its padding have the size of about 4 slices, so handshakes add at most a tenth to UDP.
  static constexpr int64_t kSlicesPerHandshake = 40;
  static constexpr int64_t kTcpSliceWeight = 4;

  /// One race, with a connection that has small segments. It also bounds the debt.
  static constexpr int64_t kInitialCreditSlices = 4 * kSlicesPerHandshake;

  /// The most connections that a face has open.
  static constexpr int64_t kMaxCreditSlices = 16 * kSlicesPerHandshake;

  int64_t credit_slices_ = kInitialCreditSlices;
};

}  // namespace rankcast
