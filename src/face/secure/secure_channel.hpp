// The result of a handshake: the tokens and keys of one session. It seals and opens packets, and rejects
// forged and replayed ones.
#pragma once

#include <tl/expected.hpp>

#include "face/face_counters.hpp"
#include "face/secure/handshake.hpp"
#include "wire/control_packet.hpp"

namespace rankcast {

enum class HandshakeSide : uint8_t { kInitiator, kResponder };

class SecureChannel {
 public:
  SecureChannel(HandshakeSide side, const Confirm& confirm, const SessionKeys& keys);

  /// Sets the token and number of `packet`, and replaces `datagram` with its sealed encoding. A client's
  /// datagrams start with its Confirm until the channel is confirmed.
  void seal_control_packet(ControlPacket& packet, Bytes& datagram);

  /// Returns an authentic packet that is newer than all earlier ones. A packet that a later one has overtaken
  /// counts as lost, which also rejects every replay.
  tl::expected<ControlPacket, FaceDropReason> open_control_packet(ByteSpan datagram);

  /// Returns whether the neighbor sealed this Control packet, without recording it.
  bool is_authentic_control_packet(ByteSpan datagram);

  /// Returns whether this channel sealed the Control packet that `reset` quotes.
  bool is_valid_reset(ByteSpan reset);

  /// The transport numbers and seals Data packets, and drops their duplicates.
  [[nodiscard]] PacketProtection& get_send_protection() { return send_protection_; }

  /// `verified_number` is the sequence number with which a copy of the receive protection has accepted
  /// `packet`.
  bool verify_data_packet(ByteSpan packet, uint64_t sequence_number, std::optional<uint64_t> verified_number);
  [[nodiscard]] PacketProtection clone_receive_protection() const { return receive_protection_.clone(); }

  /// Returns `packet` without its tag.
  [[nodiscard]] ByteSpan get_body(ByteSpan packet) const { return receive_protection_.get_body(packet); }
  [[nodiscard]] size_t get_tag_size() const { return send_protection_.get_tag_size(); }
  [[nodiscard]] size_t get_control_overhead_bytes() const { return confirm_prefix_.size() + get_tag_size(); }
  [[nodiscard]] SessionToken get_remote_token() const { return remote_token_; }
  [[nodiscard]] uint64_t get_next_receive_number() const { return next_receive_number_; }

  /// Returns whether the responder is known to have the session.
  [[nodiscard]] bool is_confirmed() const { return confirm_prefix_.empty(); }

 private:
  SessionToken remote_token_;
  PacketProtection send_protection_;
  PacketProtection receive_protection_;
  Bytes confirm_prefix_;
  uint64_t next_send_number_ = 0;
  uint64_t next_receive_number_ = 0;
};

}  // namespace rankcast
