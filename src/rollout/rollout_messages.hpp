// The messages of MessageChannel::kRollout. docs/rollout.md gives their encoding.
#pragma once

#include <variant>

#include "base/address.hpp"
#include "identity/certified_signature.hpp"
#include "rollout/fetch_usage.hpp"

namespace rankcast {

inline constexpr Duration kFetchReportInterval = 2s;

/// With these limits, a SurveyReply stays below kMaxMessageBytes.
inline constexpr size_t kMaxNodeStatusBytes = 4096;
inline constexpr size_t kMaxSurveyReplyBytes = size_t{24} * 1024;

enum class FetchPhase : uint8_t { kActive, kCompleted, kAborted };

/// From a client to each router that it uses.
struct FetchReport {
  ContentId content_id;  ///< Is zero if the fetch has failed before it has resolved its name.
  FetchPhase phase = FetchPhase::kActive;
  uint64_t rate_bps = 0;    ///< Over all paths, since the last report or, in the final one, since the start.
  bool is_primary = false;  ///< Set for one router, so that totals count the fetch once.

  // Only the primary router gets these.
  DownloadedBytes new_bytes;            ///< Since the last report that the fetch has sent.
  std::optional<FailureCause> failure;  ///< With kAborted.
  bool operator==(const FetchReport&) const = default;
};

enum class SurveyId : uint64_t {};
enum class PrefetchId : uint64_t {};

/// A publisher signs it, and each node passes it to all its neighbors.
struct SurveyRequest {
  SurveyId survey_id{};
  std::string name;                       ///< NAME or NAME@CONTENT_ID.
  std::optional<PrefetchId> prefetch_id;  ///< Each router starts or continues this prefetch.
  CertifiedSignature signature;
  bool operator==(const SurveyRequest&) const = default;
};

struct NodeDescription {
  NodeId node_id{};
  Role role = Role::kRouter;
  std::string name;  ///< Of its identity. Empty for a peer that has never answered, whose role is unknown.
  SocketAddress address;  ///< As a neighbor sees it.

  /// Returns the name, or the address of a node that has no name of its own.
  [[nodiscard]] std::string get_label() const;
  bool operator==(const NodeDescription&) const = default;
};

struct NodeReport {
  NodeDescription node;
  Bytes status;  ///< An encoded RouterStatus, or empty for an origin.
  bool operator==(const NodeReport&) const = default;
};

/// What a node has gathered from itself and from the nodes that it has asked first.
struct SurveyReply {
  SurveyId survey_id{};
  bool is_last = false;
  std::vector<NodeReport> reports;
  std::vector<NodeDescription> silent_nodes;  ///< They may have answered another neighbor.
  bool operator==(const SurveyReply&) const = default;
};

/// The index of an alternative is its type on the wire.
using RolloutMessage = std::variant<FetchReport, SurveyRequest, SurveyReply>;

Bytes make_signed_bytes(const SurveyRequest& request);
Bytes encode_rollout_message(const RolloutMessage& message);

/// Returns nullopt for another channel, an unknown type or a malformed message.
std::optional<RolloutMessage> parse_rollout_message(MessageChannel channel, ByteSpan bytes);

}  // namespace rankcast
