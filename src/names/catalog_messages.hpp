// The messages that replicate and query the catalog. They share MessageChannel::kRouting with the route
// messages. docs/routing.md gives their encoding.
#pragma once

#include <variant>

#include "names/vote_messages.hpp"
#include "routing/route_messages.hpp"

namespace rankcast {

inline constexpr size_t kMaxQueryHops = 255;
inline constexpr size_t kMaxAnswerTreeDepth = 5;

/// Keeps a message below kMaxMessageBytes, and its signature checks to a few milliseconds.
inline constexpr size_t kMaxEntriesPerMessage = 32;

enum class HoldingState : uint8_t {
  kHeld,
  kUntrusted,  ///< The origin does not trust the key of the manifest or channel pointer.
  kAbsent,     ///< Also while a damaged copy is withdrawn.
};

/// One change in the log of an origin: a record or a vote that its store has durably.
struct CatalogEntry {
  uint64_t version = 0;
  HoldingState state = HoldingState::kAbsent;  ///< Of the content that a committed manifest names.
  RecordPointer record;
  std::optional<Ballot> ballot;  ///< Set for a vote, whose record is a proposal.
  Signature signature{};         ///< By the origin's run key. Comparisons ignore it.

  bool operator==(const CatalogEntry& other) const {
    return std::tie(version, state, *record, ballot) ==
           std::tie(other.version, other.state, *other.record, other.ballot);
  }
};

/// Asks for one CatalogDelta, which the neighbor sends as soon as it has something to report.
struct CatalogSubscription {
  NodeId origin_id{};
  uint64_t after_version = 0;
  bool has_checkpoint = false;  ///< The subscriber has received the checkpoint of `after_version`.
  bool operator==(const CatalogSubscription&) const = default;
};

/// The first current entries of one origin with versions above `after_version`.
struct CatalogDelta {
  NodeId origin_id{};
  uint64_t after_version = 0;
  std::vector<CatalogEntry> entries;
  std::optional<LogCheckpoint> checkpoint;  ///< Set if the entries reach it.
  bool operator==(const CatalogDelta&) const = default;
};

/// The names that one page of a listing covers.
struct NameRange {
  std::string name_prefix;
  std::string after_name;
  std::string last_name;  ///< Empty for the last page.
  auto operator<=>(const NameRange&) const = default;
};

/// Bounds CatalogQuery::page_records, so that the longest return path fits the message too.
inline constexpr size_t kMaxQueryPageBytes = size_t{20} * 1024;

/// The empty name has no entries, and asks only for the state of the log. A range asks for a listing digest.
using CatalogKey = std::variant<std::string, ContentId, NameRange>;

/// Travels along the route to one origin. Each node on the path appends the face on which it arrived.
struct CatalogQuery {
  NodeId origin_id{};
  uint64_t query_id = 0;
  std::vector<FaceId> return_path;
  CatalogKey key;
  std::optional<VoteRequest> vote_request;  ///< Concerns the name in `key`.
  Signature signature{};                    ///< Of a vote request and its name, by get_requester_key().
  uint64_t nonce = 0;  ///< Only the sender can compute it, so nobody can obtain the answer in advance.

  /// With a NameRange: the rows of the router's page, for which it asks the origin to sign. See PageVerifier.
  std::optional<std::vector<NameRecord>> page_records;
  bool operator==(const CatalogQuery&) const = default;
};

struct CatalogAnswer {
  CatalogQuery query;  ///< Each node on the path removes the last face of the return path.
  OriginDescription description;
  VoterStatus status;  ///< Valid unless the key is a content ID, for which any node can answer.
  uint64_t log_version = 0;
  std::vector<CatalogEntry> entries;
  std::optional<VoteResult> vote_result;  ///< Replaces the query's `vote_request`.
  Digest listing_digest{};                ///< Only for a NameRange; see compute_listing_digest().
  Digest query_digest{};                  ///< compute_query_digest() of the query with its `vote_request`.
  std::vector<Digest> tree_path;          ///< See sign_answers().
  Signature signature{};                  ///< By the origin's run key, unless the key is a content ID.
  bool operator==(const CatalogAnswer&) const = default;
};

/// Identifies the current records of a router that reaches no origin.
struct RecordSummary {
  Digest digest{};
  bool operator==(const RecordSummary&) const = default;
};

struct RecordRequest {
  std::string after_name;
  bool operator==(const RecordRequest&) const = default;
};

/// The current records of the names that follow `after_name`. It is empty after the last name.
struct RecordPage {
  std::string after_name;
  std::vector<NameRecord> records;
  bool operator==(const RecordPage&) const = default;
};

/// Asks every router for the records that the logs of `log_origin_ids` lack. See ReportSurvey.
struct ReportRequest {
  NodeId origin_id{};
  uint64_t serial_number = 0;
  std::vector<NodeId> log_origin_ids;
  bool operator==(const ReportRequest&) const = default;
};

inline constexpr size_t kMaxReportedRouterNames = 32;

/// Unless it is final, it shows progress, and names the routers that have not reported yet. The final one
/// follows all reports, and names the routers that were not heard. The empty name stands for the sender.
struct ReportReply {
  NodeId origin_id{};
  uint64_t serial_number = 0;
  bool is_final = false;
  std::vector<std::string> router_names;
  bool operator==(const ReportReply&) const = default;
};

void write_router_names(ByteWriter& writer, const std::vector<std::string>& names);
std::vector<std::string> read_router_names(ByteReader& reader);

/// A NameRecord by itself is a report; see RecordReporter.
/// The index of an alternative is its type on the wire.
using RoutingMessage =
    std::variant<RouteUpdate, CatalogSubscription, CatalogDelta, CatalogQuery, CatalogAnswer, NameRecord,
                 PeerAnnouncement, RecordSummary, RecordRequest, RecordPage, OriginCredential, SequenceProof,
                 LogCheckpoint, RootChange, NodeRevocation, IdentityChange, ReportRequest, ReportReply>;
using RoutingMessageSender = std::function<void(FaceId, const RoutingMessage&)>;

/// Each returns what the message's signature covers.
Bytes make_signed_bytes(const CatalogEntry& entry);
Bytes make_signed_bytes(const CatalogQuery& query);

/// Covers everything but the return path, the tree path and the signature.
Digest compute_answer_digest(CatalogAnswer answer);

/// Covers the origin, the query ID, the key and the vote request.
Digest compute_query_digest(const CatalogQuery& query);

Bytes encode_routing_message(const RoutingMessage& message);
std::optional<RoutingMessage> parse_routing_message(ByteSpan bytes);

}  // namespace rankcast
