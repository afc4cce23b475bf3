// The values of the Paxos vote by which a majority of origins chooses each record of a name.
#pragma once

#include "base/message_fields.hpp"
#include "content/name_record.hpp"

namespace rankcast {

/// Identifies and orders the attempts of publishers.
struct Ballot {
  uint64_t round = 0;
  NodeId proposer_id{};
  auto operator<=>(const Ballot&) const = default;
};

/// A proposal that an origin has accepted.
struct Vote {
  Ballot ballot;
  NameRecord proposal;  ///< Signed as RecordStage::kProposed.

  /// Of two votes on one name, only the one that takes precedence can still matter.
  [[nodiscard]] bool takes_precedence_over(const Vote& other) const {
    const std::strong_ordering order =
        compare_slots(proposal.sequence_number, other.proposal.sequence_number);
    return std::is_eq(order) ? ballot > other.ballot : std::is_gt(order);
  }
  bool operator==(const Vote&) const = default;
};

/// Bounds the routing table. Each run of an origin is a separate destination, identified by its NodeId.
inline constexpr size_t kMaxOriginCount = 256;

/// Identifies one store until it is wiped, copied or restored.
enum class MemberId : uint64_t {};

/// Returns the number of origins that commit a record.
constexpr size_t get_majority(size_t origin_count) { return (origin_count / 2) + 1; }

/// Returns the smallest number of origins that includes a member of every majority.
constexpr size_t get_read_quorum(size_t origin_count) { return (origin_count + 1) / 2; }

inline void write_member_ids(ByteWriter& writer, const std::vector<MemberId>& member_ids) {
  write_list(writer, member_ids, write_enumerator<MemberId>);
}

inline std::vector<MemberId> read_member_ids(ByteReader& reader) {
  return read_list(reader, kMaxOriginCount, [](ByteReader& input) { return MemberId{input.read_varint()}; });
}

inline void write_ballot(ByteWriter& writer, const Ballot& ballot) {
  writer.write_varint(ballot.round);
  write_node_id(writer, ballot.proposer_id);
}

inline Ballot read_ballot(ByteReader& reader) {
  return {.round = reader.read_varint(INT64_MAX), .proposer_id = read_node_id(reader)};
}

inline void write_vote(ByteWriter& writer, const Vote& vote) {
  write_ballot(writer, vote.ballot);
  write_name_record(writer, vote.proposal);
}

inline Vote read_vote(ByteReader& reader) {
  return {.ballot = read_ballot(reader), .proposal = read_name_record(reader)};
}

}  // namespace rankcast
