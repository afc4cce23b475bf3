#include "names/vote_messages.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "base/message_fields.hpp"

namespace rankcast {

/// A grant has no reason, so that field holds its channel names. No name contains this character.
constexpr char kChannelNameSeparator = '@';

/// VoteResult::conflicting_number follows this text in a further content ID, which release 968c958 ignores.
/// That release takes any `promised_round` as the round of its running ballot.
constexpr std::string_view kConflictMarker = "rankcast conflict number";
static_assert(kConflictMarker.size() + sizeof(uint64_t) == kDigestBytes);

std::string_view to_string(VoterState state) {
  constexpr std::array kNames{"empty", "incomplete", "intact", "current"};
  return kNames.at(static_cast<size_t>(state));
}

std::optional<PublicKey> get_requester_key(const VoteRequest& request) {
  if (const auto* prepare = std::get_if<PrepareRequest>(&request)) return prepare->publisher_key;
  if (const auto* accept = std::get_if<AcceptRequest>(&request))
    return accept->vote.proposal.get_ordering_key();
  if (const auto* commit = std::get_if<CommitRequest>(&request);
      commit != nullptr && !commit->is_scheduled_switch())
    return commit->record.get_ordering_key();
  return std::nullopt;
}

void write_voter_status(ByteWriter& writer, const VoterStatus& status) {
  write_enumerator(writer, status.state);
  write_flag(writer, status.is_discovering);
  writer.write_varint(status.origin_count);
  writer.write_varint(status.max_round);
  write_member_ids(writer, status.member_ids);
  writer.write_integer(status.unix_time);
  writer.write_varint(status.replicated_version);
}

VoterStatus read_voter_status(ByteReader& reader) {
  return {.state = reader.read_enum(VoterState::kCurrent),
          .is_discovering = read_flag(reader),
          .origin_count = reader.read_varint<uint16_t>(),
          .max_round = reader.read_varint(),
          .member_ids = read_member_ids(reader),
          .unix_time = reader.read_integer<uint64_t>(),
          .replicated_version = reader.read_varint()};
}

void write_vote_request(ByteWriter& writer, const VoteRequest& request) {
  writer.write_varint(request.index());
  if (const auto* prepare = std::get_if<PrepareRequest>(&request)) {
    write_ballot(writer, prepare->ballot);
    writer.write_bytes(prepare->publisher_key.bytes);
    write_list(writer, prepare->founder_ids, write_node_id);
  } else if (const auto* accept = std::get_if<AcceptRequest>(&request)) {
    write_vote(writer, accept->vote);
    write_flag(writer, accept->requires_content);
  } else if (const auto* key_request = std::get_if<KeyRequest>(&request)) {
    write_node_id(writer, key_request->origin_id);
  } else if (const auto* page_request = std::get_if<HashPageRequest>(&request)) {
    writer.write_bytes(page_request->content_id.bytes);
    writer.write_varint(page_request->page_index);
    writer.write_varint(page_request->depth);
  } else {
    const auto& commit = std::get<CommitRequest>(request);
    write_name_record(writer, commit.record);
    write_ballot(writer, commit.ballot);
  }
}

VoteRequest read_vote_request(ByteReader& reader) {
  switch (reader.read_varint(std::variant_size_v<VoteRequest> - 1)) {
    case 0:
      return PrepareRequest{read_ballot(reader),
                            {reader.read_array<kKeyBytes>()},
                            read_list(reader, kMaxOriginCount, read_node_id)};
    case 1:
      return AcceptRequest{read_vote(reader), read_flag(reader)};
    case 2:
      return CommitRequest{read_name_record(reader), read_ballot(reader)};
    case 3:
      return KeyRequest{read_node_id(reader)};
    default:
      return HashPageRequest{
          {reader.read_array<kDigestBytes>()}, reader.read_varint<uint32_t>(), reader.read_varint<uint8_t>()};
  }
}

void write_vote_result(ByteWriter& writer, const VoteResult& result) {
  write_enumerator(writer, result.outcome);
  writer.write_string(
      result.channel_names.empty()
          ? result.reason
          : fmt::to_string(fmt::join(result.channel_names, std::string(1, kChannelNameSeparator))));
  writer.write_varint(result.promised_round);
  std::vector<ContentId> content_ids = result.stored_content_ids;
  if (result.conflicting_number != 0) {
    Bytes bytes(kConflictMarker.begin(), kConflictMarker.end());
    ByteWriter(bytes).write_integer(result.conflicting_number);
    content_ids.resize(std::min(content_ids.size(), kMaxStoredContentIds - 1));
    std::ranges::copy(bytes, content_ids.emplace_back().bytes.begin());
  }
  write_list(writer, content_ids,
             [](ByteWriter& output, const ContentId& content_id) { output.write_bytes(content_id.bytes); });
  write_optional(writer, result.sealed_key, std::mem_fn(&ByteWriter::write_bytes));
}

VoteResult read_vote_result(ByteReader& reader) {
  VoteResult result{reader.read_enum(VoteOutcome::kUntrusted), read_printable_text(reader),
                    reader.read_varint(),
                    read_list(reader, kMaxStoredContentIds,
                              [](ByteReader& input) { return ContentId{input.read_array<kDigestBytes>()}; }),
                    read_optional(reader, std::mem_fn(&ByteReader::read_array<kSealedKeyBytes>))};
  if (result.outcome != VoteOutcome::kGranted) return result;
  if (std::vector<ContentId>& content_ids = result.stored_content_ids; !content_ids.empty()) {
    ByteReader last_id(content_ids.back().bytes);
    if (std::ranges::equal(last_id.read_bytes(kConflictMarker.size()), as_byte_span(kConflictMarker))) {
      result.conflicting_number = last_id.read_integer<uint64_t>();
      content_ids.pop_back();
    }
  }
  const std::string text = std::exchange(result.reason, {});
  for (const auto part : std::views::split(text, kChannelNameSeparator))
    result.channel_names.emplace_back(part.begin(), part.end());
  return result;
}

}  // namespace rankcast
