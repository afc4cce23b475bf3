#include "names/catalog_messages.hpp"

#include "base/message_fields.hpp"
#include "names/directory_messages.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kRoutingVersion = 2;

/// Holds a node's name and its address.
constexpr size_t kMaxRouterLabelBytes = 160;

/// The type of a key that is a NameRange, and is followed by CatalogQuery::page_records.
constexpr uint64_t kPageKeyType = std::variant_size_v<CatalogKey>;

void write_entry(ByteWriter& writer, const CatalogEntry& entry) {
  writer.write_varint(entry.version);
  write_enumerator(writer, entry.state);
  write_name_record(writer, *entry.record);
  write_optional(writer, entry.ballot, write_ballot);
  writer.write_bytes(entry.signature);
}

CatalogEntry read_entry(ByteReader& reader) {
  return {.version = reader.read_varint(),
          .state = reader.read_enum(HoldingState::kAbsent),
          .record = std::make_shared<const NameRecord>(read_name_record(reader)),
          .ballot = read_optional(reader, read_ballot),
          .signature = reader.read_array<kSignatureBytes>()};
}

void write_body(ByteWriter& writer, const CatalogSubscription& subscription) {
  write_node_id(writer, subscription.origin_id);
  writer.write_varint(subscription.after_version);
  write_flag(writer, subscription.has_checkpoint);
}

CatalogSubscription read_subscription(ByteReader& reader) {
  return {.origin_id = read_node_id(reader),
          .after_version = reader.read_varint(),
          .has_checkpoint = read_flag(reader)};
}

void write_body(ByteWriter& writer, const CatalogDelta& delta) {
  write_node_id(writer, delta.origin_id);
  writer.write_varint(delta.after_version);
  write_list(writer, delta.entries, write_entry);
  write_optional(writer, delta.checkpoint, write_checkpoint);
}

CatalogDelta read_delta(ByteReader& reader) {
  return {.origin_id = read_node_id(reader),
          .after_version = reader.read_varint(),
          .entries = read_list(reader, kMaxEntriesPerMessage, read_entry),
          .checkpoint = read_optional(reader, read_checkpoint)};
}

void write_catalog_key(ByteWriter& writer, const CatalogKey& key) {
  if (const auto* name = std::get_if<std::string>(&key)) {
    writer.write_string(*name);
  } else if (const auto* range = std::get_if<NameRange>(&key)) {
    for (const std::string& bound : {range->name_prefix, range->after_name, range->last_name})
      writer.write_string(bound);
  } else {
    writer.write_bytes(std::get<ContentId>(key).bytes);
  }
}

std::string read_name_or_empty(ByteReader& reader) {
  std::string name = reader.read_string();
  if (!name.empty() && !validate_name(name)) reader.set_invalid();
  return name;
}

CatalogKey read_catalog_key(ByteReader& reader, uint64_t type) {
  if (type == 0) return read_name_or_empty(reader);
  if (type == 1) return ContentId{reader.read_array<kDigestBytes>()};
  NameRange range{reader.read_string(), read_name_or_empty(reader), read_name_or_empty(reader)};
  if (range.name_prefix != "/" && !validate_name(range.name_prefix)) reader.set_invalid();
  return range;
}

void write_body(ByteWriter& writer, const CatalogQuery& query) {
  write_node_id(writer, query.origin_id);
  writer.write_varint(query.query_id);
  write_list(writer, query.return_path, write_enumerator<FaceId>);
  writer.write_varint(query.page_records ? kPageKeyType : query.key.index());
  write_catalog_key(writer, query.key);
  if (query.page_records) write_list(writer, *query.page_records, write_name_record);
  write_optional(writer, query.vote_request, write_vote_request);
  if (query.vote_request) writer.write_bytes(query.signature);
  writer.write_integer(query.nonce);
}

CatalogQuery read_query(ByteReader& reader) {
  CatalogQuery query{.origin_id = read_node_id(reader), .query_id = reader.read_varint()};
  query.return_path =
      read_list(reader, kMaxQueryHops, [](ByteReader& input) { return FaceId{input.read_varint()}; });
  const uint64_t key_type = reader.read_varint(kPageKeyType);
  query.key = read_catalog_key(reader, key_type);
  if (key_type == kPageKeyType) {
    const size_t remaining_size = reader.get_remaining_size();
    query.page_records = read_list(reader, kMaxRowsPerReply, read_name_record);
    if (remaining_size - reader.get_remaining_size() > kMaxQueryPageBytes) reader.set_invalid();
  }
  query.vote_request = read_optional(reader, read_vote_request);
  if (query.vote_request) query.signature = reader.read_array<kSignatureBytes>();
  query.nonce = reader.read_integer<uint64_t>();
  if (query.vote_request && !std::holds_alternative<std::string>(query.key)) reader.set_invalid();
  return query;
}

void write_body(ByteWriter& writer, const CatalogAnswer& answer) {
  write_body(writer, answer.query);
  write_description(writer, answer.description);
  write_voter_status(writer, answer.status);
  writer.write_varint(answer.log_version);
  write_list(writer, answer.entries, write_entry);
  write_optional(writer, answer.vote_result, write_vote_result);
  if (std::holds_alternative<NameRange>(answer.query.key)) writer.write_bytes(answer.listing_digest);
  writer.write_bytes(answer.query_digest);
  write_list(writer, answer.tree_path, std::mem_fn(&ByteWriter::write_bytes));
  writer.write_bytes(answer.signature);
}

CatalogAnswer read_answer(ByteReader& reader) {
  CatalogQuery query = read_query(reader);
  const bool has_listing_digest = std::holds_alternative<NameRange>(query.key);
  return {
      .query = std::move(query),
      .description = read_description(reader),
      .status = read_voter_status(reader),
      .log_version = reader.read_varint(),
      .entries = read_list(reader, kMaxEntriesPerMessage, read_entry),
      .vote_result = read_optional(reader, read_vote_result),
      .listing_digest = has_listing_digest ? reader.read_array<kDigestBytes>() : Digest{},
      .query_digest = reader.read_array<kDigestBytes>(),
      .tree_path = read_list(reader, kMaxAnswerTreeDepth, std::mem_fn(&ByteReader::read_array<kDigestBytes>)),
      .signature = reader.read_array<kSignatureBytes>()};
}

void write_body(ByteWriter& writer, const NameRecord& record) { write_name_record(writer, record); }

void write_body(ByteWriter& writer, const RouteUpdate& update) { write_route_update(writer, update); }

void write_body(ByteWriter& writer, const PeerAnnouncement& announcement) {
  write_peer_announcement(writer, announcement);
}

void write_body(ByteWriter& writer, const RecordSummary& summary) { writer.write_bytes(summary.digest); }
void write_body(ByteWriter& writer, const RecordRequest& request) { writer.write_string(request.after_name); }

void write_body(ByteWriter& writer, const RecordPage& page) {
  writer.write_string(page.after_name);
  write_list(writer, page.records, write_name_record);
}

void write_body(ByteWriter& writer, const OriginCredential& credential) {
  write_credential(writer, credential);
}
void write_body(ByteWriter& writer, const SequenceProof& proof) { write_sequence_proof(writer, proof); }
void write_body(ByteWriter& writer, const LogCheckpoint& checkpoint) { write_checkpoint(writer, checkpoint); }
void write_body(ByteWriter& /*writer*/, const RootChange& /*change*/) {}
void write_body(ByteWriter& writer, const NodeRevocation& revocation) {
  write_node_revocation(writer, revocation);
}
void write_body(ByteWriter& writer, const IdentityChange& change) {
  write_certified_signature(writer, change.signer);
}

void write_body(ByteWriter& writer, const ReportRequest& request) {
  write_node_id(writer, request.origin_id);
  writer.write_varint(request.serial_number);
  write_list(writer, request.log_origin_ids, write_node_id);
}

void write_body(ByteWriter& writer, const ReportReply& reply) {
  write_node_id(writer, reply.origin_id);
  writer.write_varint(reply.serial_number);
  write_flag(writer, reply.is_final);
  write_router_names(writer, reply.router_names);
}

constexpr auto kWriteBody = [](ByteWriter& writer, const auto& body) { write_body(writer, body); };

std::optional<RoutingMessage> read_message(ByteReader& reader) {
  switch (reader.read_integer<uint8_t>()) {
    case 0:
      return read_route_update(reader);
    case 1:
      return read_subscription(reader);
    case 2:
      return read_delta(reader);
    case 3:
      return read_query(reader);
    case 4:
      return read_answer(reader);
    case 5:
      return read_name_record(reader);
    case 6:
      return read_peer_announcement(reader);
    case 7:
      return RecordSummary{reader.read_array<kDigestBytes>()};
    case 8:
      return RecordRequest{reader.read_string()};
    case 9:
      return RecordPage{reader.read_string(), read_list(reader, kMaxEntriesPerMessage, read_name_record)};
    case 10:
      return read_credential(reader);
    case 11:
      return read_sequence_proof(reader);
    case 12:
      return read_checkpoint(reader);
    case 13:
      return RootChange{};
    case 14:
      return read_node_revocation(reader);
    case 15:
      return IdentityChange{read_certified_signature(reader)};
    case 16:
      return ReportRequest{read_node_id(reader), reader.read_varint(),
                           read_list(reader, kMaxOriginCount, read_node_id)};
    case 17:
      return ReportReply{read_node_id(reader), reader.read_varint(), read_flag(reader),
                         read_router_names(reader)};
    default:
      return std::nullopt;
  }
}

}  // namespace

void write_router_names(ByteWriter& writer, const std::vector<std::string>& names) {
  write_list(writer, names, [](ByteWriter& output, const std::string& name) { output.write_string(name); });
}

std::vector<std::string> read_router_names(ByteReader& reader) {
  return read_list(reader, kMaxReportedRouterNames, [](ByteReader& input) {
    std::string name = read_printable_text(input);
    if (name.size() > kMaxRouterLabelBytes) input.set_invalid();
    return name;
  });
}

Bytes make_signed_bytes(const CatalogEntry& entry) {
  return encode_for_signing("rankcast entry", entry, write_entry);
}

Bytes make_signed_bytes(const CatalogQuery& query) {
  return encode_for_signing("rankcast vote request",
                            CatalogQuery{.key = query.key, .vote_request = query.vote_request}, kWriteBody);
}

Digest compute_answer_digest(CatalogAnswer answer) {
  answer.query.return_path.clear();
  answer.tree_path.clear();
  return compute_sha256(encode_for_signing("rankcast answer", std::move(answer), kWriteBody));
}

Digest compute_query_digest(const CatalogQuery& query) {
  return compute_sha256(encode_for_signing("rankcast query",
                                           CatalogQuery{.origin_id = query.origin_id,
                                                        .query_id = query.query_id,
                                                        .key = query.key,
                                                        .vote_request = query.vote_request},
                                           kWriteBody));
}

Bytes encode_routing_message(const RoutingMessage& message) {
  Bytes bytes{kRoutingVersion, static_cast<uint8_t>(message.index())};
  ByteWriter writer(bytes);
  std::visit([&](const auto& body) { write_body(writer, body); }, message);
  return bytes;
}

std::optional<RoutingMessage> parse_routing_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kRoutingVersion) return std::nullopt;
  std::optional<RoutingMessage> message = read_message(reader);
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

}  // namespace rankcast
