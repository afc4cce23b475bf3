// What a publisher asks the origins during a vote, and what they answer. Queries and answers carry both.
#pragma once

#include "base/time.hpp"
#include "content/sealed_key.hpp"
#include "content/vote.hpp"

namespace rankcast {

/// After a start, the time that the neighbors of a node have to connect and to advertise their origins.
inline constexpr Duration kOriginDiscoveryTime = 2s;

inline constexpr size_t kMaxStoredContentIds = 256;

/// Keeps a grant below kMaxMessageBytes.
inline constexpr size_t kMaxReportedChannels = 16;

enum class VoterState : uint8_t {
  kEmpty,       ///< The store is new, and the origin has never heard of a record.
  kIncomplete,  ///< The store may lack what the origin has acknowledged: it is wiped, restored or damaged.
  kIntact,      ///< The origin has restarted with its own store, and has not caught up yet.
  kCurrent,     ///< The origin has caught up. It votes, and its answers confirm records and denials.
};

struct VoterStatus {
  VoterState state = VoterState::kIncomplete;
  bool is_discovering = true;  ///< The origin started less than kOriginDiscoveryTime ago.
  uint16_t origin_count = 0;   ///< 0 if unknown.
  uint64_t max_round = 0;      ///< At least the round of every ballot that the origin has promised.

  /// The origin's own store, then the others that it has seen most recently, up to `origin_count` in all.
  std::vector<MemberId> member_ids;
  uint64_t unix_time = 0;  ///< The origin's wall clock has reached this many microseconds.

  /// The origin has seen each record of its log, up to this version, in the logs of a majority.
  /// With VoterState::kIntact, 1 means that the store is known not to be a snapshot.
  uint64_t replicated_version = 0;
  bool operator==(const VoterStatus&) const = default;
};

/// Asks for the promise to accept no lower ballot. Every origin refuses round 0, which therefore only reads.
struct PrepareRequest {
  Ballot ballot;
  PublicKey publisher_key;
  std::vector<NodeId> founder_ids;  ///< A majority of kEmpty origins, which start a new network.
  bool operator==(const PrepareRequest&) const = default;
};

struct AcceptRequest {
  Vote vote;
  bool requires_content = false;  ///< The origin accepts only if it holds the proposed content durably.
  bool operator==(const AcceptRequest&) const = default;
};

/// An origin refuses it after a promise of a higher ballot, which may have cancelled the proposal.
struct CommitRequest {
  NameRecord record;
  Ballot ballot;

  /// With round 0, an origin passes a scheduled switch to another one, which only keeps it until it is due.
  [[nodiscard]] bool is_scheduled_switch() const {
    return ballot.round == 0 && record.get_channel_pointer() != nullptr;
  }
  bool operator==(const CommitRequest&) const = default;
};

/// From one origin to another: asks for the release key of the name's current manifest.
struct KeyRequest {
  NodeId origin_id{};  ///< Of the sender.
  bool operator==(const KeyRequest&) const = default;
};

/// From one origin to another: asks for its unverified version of a hash page that it cannot rebuild either.
struct HashPageRequest {
  ContentId content_id;
  uint32_t page_index = 0;
  uint8_t depth = 0;  ///< 0 for the stored page, or the number of levels below it from which it is computed.
  bool operator==(const HashPageRequest&) const = default;
};

/// Every request is idempotent. The index of an alternative is its type byte.
using VoteRequest = std::variant<PrepareRequest, AcceptRequest, CommitRequest, KeyRequest, HashPageRequest>;

enum class VoteOutcome : uint8_t {
  kGranted,      ///< The effect of the request is durable.
  kOutdated,     ///< The publisher must prepare again.
  kUnavailable,  ///< The same request can succeed later.
  kUntrusted,
};

struct VoteResult {
  VoteOutcome outcome = VoteOutcome::kGranted;
  std::string reason;
  uint64_t promised_round = 0;  ///< With kOutdated, the round that the next ballot must exceed.

  /// In the grant of a prepare: the name's contents of which the origin has a complete copy or a record.
  /// In the grant of a HashPageRequest: the slots of the page.
  std::vector<ContentId> stored_content_ids;
  std::optional<SealedKey> sealed_key;  ///< In the grant of a KeyRequest.

  /// In the grant of a prepare or accept: the known channels that point to the name, or have a vote or a
  /// scheduled switch to it. The name itself is among them if it has a scheduled switch.
  std::vector<std::string> channel_names;

  /// In the grant of a prepare: the sequence number that the origin keeps for a due switch. In the grant of
  /// an accept: that of a record or vote that withdraws the target of the proposed channel. Otherwise 0.
  uint64_t conflicting_number = 0;
  bool operator==(const VoteResult&) const = default;
};

std::string_view to_string(VoterState state);

/// Returns the publisher key that must have signed `request`, and that the origin must trust.
std::optional<PublicKey> get_requester_key(const VoteRequest& request);

void write_voter_status(ByteWriter& writer, const VoterStatus& status);
VoterStatus read_voter_status(ByteReader& reader);
void write_vote_request(ByteWriter& writer, const VoteRequest& request);
VoteRequest read_vote_request(ByteReader& reader);
void write_vote_result(ByteWriter& writer, const VoteResult& result);
VoteResult read_vote_result(ByteReader& reader);

}  // namespace rankcast
