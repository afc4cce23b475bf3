#include "routing/route_messages.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

void write_advertisement(ByteWriter& writer, const RouteAdvertisement& advertisement) {
  write_node_id(writer, advertisement.origin_id);
  writer.write_varint(advertisement.sequence_number);
  writer.write_integer(advertisement.distance);
}

RouteAdvertisement read_advertisement(ByteReader& reader) {
  return {.origin_id = read_node_id(reader),
          .sequence_number = reader.read_varint(),
          .distance = reader.read_integer<Distance>()};
}

void write_request(ByteWriter& writer, const SequenceRequest& request) {
  write_node_id(writer, request.origin_id);
  writer.write_varint(request.sequence_number);
}

SequenceRequest read_request(ByteReader& reader) {
  return {.origin_id = read_node_id(reader), .sequence_number = reader.read_varint()};
}

void write_member(ByteWriter& writer, const PeerGroupMember& member) {
  write_node_id(writer, member.node_id);
  writer.write_varint(member.hop_count);
}

PeerGroupMember read_member(ByteReader& reader) {
  return {.node_id = read_node_id(reader), .hop_count = reader.read_varint<uint8_t>(kMaxPeerHops - 1)};
}

}  // namespace

void write_route_update(ByteWriter& writer, const RouteUpdate& update) {
  write_list(writer, update.advertisements, write_advertisement);
  write_list(writer, update.requests, write_request);
}

RouteUpdate read_route_update(ByteReader& reader) {
  return {.advertisements = read_list(reader, kMaxOriginCount, read_advertisement),
          .requests = read_list(reader, kMaxOriginCount, read_request)};
}

void write_peer_announcement(ByteWriter& writer, const PeerAnnouncement& announcement) {
  write_list(writer, announcement.members, write_member);
}

PeerAnnouncement read_peer_announcement(ByteReader& reader) {
  return {read_list(reader, kMaxPeerGroupSize, read_member)};
}

}  // namespace rankcast
