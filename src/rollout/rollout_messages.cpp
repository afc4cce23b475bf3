#include "rollout/rollout_messages.hpp"

#include "base/extension_fields.hpp"
#include "base/message_fields.hpp"

namespace rankcast {
namespace {

/// The shortest description has 28 bytes.
constexpr size_t kMaxNodesPerReply = 2048;

// The extension fields of a FetchReport.
constexpr uint64_t kRouterBytesField = 1;
constexpr uint64_t kMirrorBytesField = 2;
constexpr uint64_t kFailureField = 3;

void write_node(ByteWriter& writer, const NodeDescription& node) {
  write_node_id(writer, node.node_id);
  write_enumerator(writer, node.role);
  writer.write_string(node.name);
  writer.write_bytes(node.address.ip.bytes);
  writer.write_integer(node.address.port);
}

NodeDescription read_node(ByteReader& reader) {
  NodeDescription node{
      .node_id = read_node_id(reader),
      .role = reader.read_enum(Role::kOrigin),
      .name = read_printable_text(reader),
      .address = {{reader.read_array<sizeof(IpAddress)>()}, reader.read_integer<uint16_t>()}};
  if (node.name.size() > kMaxNodeNameBytes) reader.set_invalid();
  return node;
}

void write_node_report(ByteWriter& writer, const NodeReport& report) {
  write_node(writer, report.node);
  writer.write_sized_bytes(report.status);
}

NodeReport read_node_report(ByteReader& reader) {
  NodeDescription node = read_node(reader);
  const ByteSpan status = reader.read_bytes(reader.read_varint(kMaxNodeStatusBytes));
  return {std::move(node), {status.begin(), status.end()}};
}

void write_signed_fields(ByteWriter& writer, const SurveyRequest& request) {
  write_enumerator(writer, request.survey_id);
  writer.write_string(request.name);
  write_optional(writer, request.prefetch_id, write_enumerator<PrefetchId>);
}

void write_fields(ByteWriter& writer, const FetchReport& report) {
  writer.write_bytes(report.content_id.bytes);
  write_enumerator(writer, report.phase);
  writer.write_varint(report.rate_bps);
  write_flag(writer, report.is_primary);
  for (const auto& [type, size_bytes] : {std::pair(kRouterBytesField, report.new_bytes.from_routers),
                                         {kMirrorBytesField, report.new_bytes.from_mirrors}}) {
    if (size_bytes != 0) write_varint_extension(writer, type, size_bytes);
  }
  if (report.failure) write_varint_extension(writer, kFailureField, static_cast<uint64_t>(*report.failure));
}

FetchReport read_fetch_report(ByteReader& reader) {
  FetchReport report{{reader.read_array<kDigestBytes>()},
                     reader.read_enum(FetchPhase::kAborted),
                     reader.read_varint(),
                     read_flag(reader)};
  read_extensions(reader, [&](uint64_t type, ByteReader& field_reader) {
    if (type == kRouterBytesField) report.new_bytes.from_routers = field_reader.read_varint();
    if (type == kMirrorBytesField) report.new_bytes.from_mirrors = field_reader.read_varint();
    if (type == kFailureField)
      report.failure = read_extensible_enum(field_reader, FailureCause::kIo, FailureCause::kOther);
  });
  return report;
}

void write_fields(ByteWriter& writer, const SurveyRequest& request) {
  write_signed_fields(writer, request);
  write_certified_signature(writer, request.signature);
}

void write_fields(ByteWriter& writer, const SurveyReply& reply) {
  write_enumerator(writer, reply.survey_id);
  write_flag(writer, reply.is_last);
  write_list(writer, reply.reports, write_node_report);
  write_list(writer, reply.silent_nodes, write_node);
}

std::optional<RolloutMessage> read_rollout_message(ByteReader& reader) {
  switch (reader.read_varint()) {
    case 0:
      return read_fetch_report(reader);
    case 1:
      return SurveyRequest{
          SurveyId{reader.read_varint()}, reader.read_string(),
          read_optional(reader, [](ByteReader& input) { return PrefetchId{input.read_varint()}; }),
          read_certified_signature(reader)};
    case 2:
      return SurveyReply{SurveyId{reader.read_varint()}, read_flag(reader),
                         read_list(reader, kMaxNodesPerReply, read_node_report),
                         read_list(reader, kMaxNodesPerReply, read_node)};
    default:
      return std::nullopt;
  }
}

}  // namespace

std::string NodeDescription::get_label() const {
  if (*this == NodeDescription()) return "a peer whose name does not resolve";
  return name.empty() || name == kSelfEnrolledName ? address.to_string() : name;
}

Bytes make_signed_bytes(const SurveyRequest& request) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string("rankcast survey");
  write_signed_fields(writer, request);
  return bytes;
}

Bytes encode_rollout_message(const RolloutMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(message.index());
  std::visit([&](const auto& alternative) { write_fields(writer, alternative); }, message);
  return bytes;
}

std::optional<RolloutMessage> parse_rollout_message(MessageChannel channel, ByteSpan bytes) {
  if (channel != MessageChannel::kRollout) return std::nullopt;
  ByteReader reader(bytes);
  std::optional<RolloutMessage> message = read_rollout_message(reader);
  skip_extensions(reader);
  return reader.is_complete() ? std::move(message) : std::nullopt;
}

}  // namespace rankcast
