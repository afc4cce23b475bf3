#include "discovery/discovery_messages.hpp"

#include "base/extension_fields.hpp"
#include "base/message_fields.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kValidatorIdField = 1;

void write_referred_router(ByteWriter& writer, const ReferredRouter& router) {
  write_socket_address(writer, router.address);
  write_flag(writer, router.is_remote);
}

void write_fields(ByteWriter& writer, const Referral& referral) {
  write_enumerator(writer, referral.load);
  write_flag(writer, referral.is_remote);
  write_flag(writer, referral.is_redirect);
  write_list(writer, referral.routers, write_referred_router);
}

void write_fields(ByteWriter& writer, const AddressClaim& claim) { write_claim(writer, claim); }
void write_fields(ByteWriter& writer, const AddressProof& proof) { writer.write_integer(proof.nonce); }

void write_fields(ByteWriter& writer, const Announcement& announcement) {
  write_claim(writer, announcement.claim);
  write_certified_signature(writer, announcement.validator);
  writer.write_varint(announcement.lifetime / 1s);
  if (announcement.validator_id)
    write_varint_extension(writer, kValidatorIdField, static_cast<uint64_t>(*announcement.validator_id));
}

void write_fields(ByteWriter& writer, const Withdrawal& withdrawal) {
  writer.write_integer(static_cast<uint64_t>(withdrawal.announcer_id));
  writer.write_varint(withdrawal.sequence_number);
}

void write_fields(ByteWriter& writer, const BusyReport& report) {
  writer.write_integer(static_cast<uint64_t>(report.announcer_id));
}

void write_fields(ByteWriter& writer, const RouterDrainRequest& request) {
  write_flag(writer, request.is_draining);
}
void write_fields(ByteWriter& writer, const RouterDrainStatus& status) {
  writer.write_varint(status.client_count);
}

void write_fields(ByteWriter& writer, const LoadUpdate& update) {
  write_list(writer, update.reports, [](ByteWriter& output, const LoadReport& report) {
    output.write_integer(static_cast<uint64_t>(report.announcer_id));
    output.write_varint(report.sequence_number);
    output.write_varint(
        std::chrono::ceil<std::chrono::milliseconds>(std::min(report.load.backlog_time, kMaxBacklogTime)) /
        1ms);
    output.write_varint(report.load.capacity_bps);
    write_flag(output, report.load.accepts_remote_clients);
    write_flag(output, report.load.is_filling);
    write_flag(output, report.load.invites_return);
  });
}

void write_fields(ByteWriter& writer, const LoadNotice& notice) {
  write_enumerator(writer, notice.overload);
  write_optional(writer, notice.rate_limit_pps,
                 [](ByteWriter& output, uint32_t rate_pps) { output.write_varint(rate_pps); });
  write_list(writer, notice.offers, write_referred_router);
}

LoadReport read_load_report(ByteReader& reader) {
  return {AnnouncerId{reader.read_integer<uint64_t>()},
          reader.read_varint(),
          {std::chrono::milliseconds(reader.read_varint<uint32_t>(kMaxBacklogTime / 1ms)),
           reader.read_varint(), read_flag(reader), read_flag(reader), read_flag(reader)}};
}

Announcement read_announcement(ByteReader& reader) {
  Announcement announcement{read_claim(reader), read_certified_signature(reader),
                            std::chrono::seconds(reader.read_varint<uint32_t>(kAnnouncementLifetime / 1s))};
  read_extensions(reader, [&](uint64_t type, ByteReader& field) {
    if (type == kValidatorIdField) announcement.validator_id = NodeId{field.read_varint()};
  });
  return announcement;
}

ReferredRouter read_referred_router(ByteReader& reader) {
  return {read_socket_address(reader), read_flag(reader)};
}

std::optional<DiscoveryMessage> read_discovery_message(ByteReader& reader) {
  switch (reader.read_varint()) {
    case 0:
      return Referral{reader.read_enum(RouterLoad::kDraining), read_flag(reader), read_flag(reader),
                      read_list(reader, kMaxReferredRouters, read_referred_router)};
    case 1:
      return read_claim(reader);
    case 2:
      return AddressProof{reader.read_integer<uint64_t>()};
    case 3:
      return read_announcement(reader);
    case 4:
      return Withdrawal{AnnouncerId{reader.read_integer<uint64_t>()}, reader.read_varint()};
    case 5:
      return BusyReport{AnnouncerId{reader.read_integer<uint64_t>()}};
    case 6:
      return RouterDrainRequest{read_flag(reader)};
    case 7:
      return RouterDrainStatus{reader.read_varint()};
    case 8:
      return LoadUpdate{read_list(reader, kMaxLoadReportsPerUpdate, read_load_report)};
    case 9:
      return LoadNotice{
          reader.read_enum(Overload::kConfirmed),
          read_optional(reader, [](ByteReader& input) { return input.read_varint<uint32_t>(); }),
          read_list(reader, kMaxOfferCount, read_referred_router)};
    default:
      return std::nullopt;
  }
}

}  // namespace

Bytes encode_discovery_message(const DiscoveryMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(message.index());
  std::visit([&](const auto& alternative) { write_fields(writer, alternative); }, message);
  return bytes;
}

std::optional<DiscoveryMessage> parse_discovery_message(MessageChannel channel, ByteSpan bytes) {
  if (channel != MessageChannel::kDiscovery) return std::nullopt;
  ByteReader reader(bytes);
  std::optional<DiscoveryMessage> message = read_discovery_message(reader);
  skip_extensions(reader);
  return reader.is_complete() ? std::move(message) : std::nullopt;
}

Bytes encode_address_challenge(const AddressChallenge& challenge) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_packet_header(writer, PacketType::kAddressChallenge, SessionToken{});
  writer.write_integer(static_cast<uint64_t>(challenge.sender_id));
  writer.write_integer(challenge.nonce);
  return bytes;
}

std::optional<AddressChallenge> parse_address_challenge(ByteSpan datagram) {
  const std::optional<PacketHeader> header = parse_packet_header(datagram);
  if (!header || header->type != PacketType::kAddressChallenge) return std::nullopt;
  ByteReader reader(datagram.subspan(kPacketHeaderBytes));
  return reader.accept_if_complete(AddressChallenge{read_node_id(reader), reader.read_integer<uint64_t>()});
}

}  // namespace rankcast
