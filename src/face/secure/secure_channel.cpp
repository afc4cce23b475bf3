#include "face/secure/secure_channel.hpp"

namespace rankcast {
namespace {

std::optional<ControlPacket> parse_sealed_packet(ByteSpan datagram, PacketProtection& protection) {
  auto packet = parse_control_packet(protection.get_body(datagram));
  if (packet && !protection.verify_packet(datagram, packet->number)) packet.reset();
  return packet;
}

}  // namespace

SecureChannel::SecureChannel(HandshakeSide side, const Confirm& confirm, const SessionKeys& keys)
    : remote_token_(confirm.hello.initiator_token),
      send_protection_(keys.mode, keys.responder_key),
      receive_protection_(keys.mode, keys.initiator_key) {
  if (side == HandshakeSide::kResponder) return;
  remote_token_ = get_responder_token(confirm);
  std::swap(send_protection_, receive_protection_);
  if (confirm.hello.role == Role::kClient) confirm_prefix_ = encode_confirm(confirm);
}

void SecureChannel::seal_control_packet(ControlPacket& packet, Bytes& datagram) {
  packet.token = remote_token_;
  packet.number = next_send_number_++;
  datagram = confirm_prefix_;
  encode_control_packet(packet, datagram);
  datagram.resize(datagram.size() + get_tag_size());
  send_protection_.seal_packet(MutableByteSpan(datagram).subspan(confirm_prefix_.size()), packet.number);
}

tl::expected<ControlPacket, FaceDropReason> SecureChannel::open_control_packet(ByteSpan datagram) {
  auto packet = parse_sealed_packet(datagram, receive_protection_);
  if (!packet) return tl::unexpected(FaceDropReason::kInvalidTag);
  if (packet->number < next_receive_number_) return tl::unexpected(FaceDropReason::kDuplicate);
  next_receive_number_ = packet->number + 1;
  confirm_prefix_.clear();
  return std::move(*packet);
}

bool SecureChannel::is_authentic_control_packet(ByteSpan datagram) {
  return parse_sealed_packet(datagram, receive_protection_).has_value();
}

bool SecureChannel::is_valid_reset(ByteSpan reset) {
  Bytes quoted_packet(reset.begin(), reset.end());
  quoted_packet.at(0) = static_cast<uint8_t>(PacketType::kControl);
  return parse_sealed_packet(quoted_packet, send_protection_).has_value();
}

bool SecureChannel::verify_data_packet(ByteSpan packet, uint64_t sequence_number,
                                       std::optional<uint64_t> verified_number) {
  if (verified_number != sequence_number && !receive_protection_.verify_packet(packet, sequence_number))
    return false;
  confirm_prefix_.clear();
  return true;
}

}  // namespace rankcast
