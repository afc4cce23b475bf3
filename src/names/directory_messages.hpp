// The messages of MessageChannel::kDirectory. docs/content-format.md gives their encoding.
#pragma once

#include "content/name_record.hpp"
#include "names/publication.hpp"

namespace rankcast {

/// Together these keep the rows of one name below kMaxReplyRowBytes.
inline constexpr size_t kMaxRowsPerName = 8;
inline constexpr size_t kMaxHoldersPerRow = 32;
inline constexpr size_t kMaxReplyRowBytes = size_t{28} * 1024;
inline constexpr size_t kMaxRowsPerReply = 256;

/// Identifies a face among all workers of a node: the index of its worker, and its ID there.
using RequesterId = std::pair<size_t, FaceId>;

/// kResolve also subscribes to the name's later records, until the next request or the end of the session.
enum class DirectoryOperation : uint8_t { kResolve, kDescribe, kList };

struct DirectoryRequest {
  DirectoryOperation operation = DirectoryOperation::kResolve;
  uint64_t request_id = 0;
  ContentReference reference;  ///< kResolve and kDescribe only.
  std::string name_prefix;     ///< kList only.
  std::string after_name;      ///< kList only: the last name of the previous page, or empty.
  uint64_t denial_nonce = 0;   ///< Unless it is 0, kNotFound and each page need a proof for this nonce.

  /// The prefix of the session's token. DirectoryService sets it for a restricted name, whatever the client
  /// has sent.
  std::string token_prefix = "/";
  bool operator==(const DirectoryRequest&) const = default;
};

enum class DirectoryStatus : uint8_t {
  kOk,
  kNotFound,     ///< The origins have confirmed that the reference is not published.
  kUntrusted,    ///< The name exists, but the server does not trust its publisher key.
  kNoRoute,      ///< The server knows no such publication, and no origin is reachable.
  kUnconfirmed,  ///< Too few origins have confirmed a denial or a listing.
  kLoading,      ///< The server has no report from any origin yet.
  kOverloaded,
  kUndecided,    ///< The server knows no such publication, but only a minority may have its record.
  kNotEntitled,  ///< The name is restricted, and the client has proved no token for it.
};

enum class Freshness : uint8_t {
  kProvisional,  ///< The server is asking the origins, and replies again.
  kLastKnown,    ///< A newer record may exist.
  kConfirmed,    ///< A majority has the records, and had no newer ones when the request arrived.
};

struct DirectoryRow {
  NameRecord record;
  std::vector<HolderInfo> holders;
  bool operator==(const DirectoryRow&) const = default;
};

struct DirectoryReply {
  uint64_t request_id = 0;
  DirectoryStatus status = DirectoryStatus::kOk;
  Freshness freshness = Freshness::kLastKnown;
  /// A listing with DirectoryStatus::kLoading has no confirmation, and a number that rises while the server's
  /// catalog loads.
  uint16_t confirmation_count = 0;
  uint16_t origin_count = 0;  ///< 0 if unknown.
  bool has_next_page = false;
  std::vector<DirectoryRow> rows;
  Bytes denial_proof;  ///< Empty, or a result of encode_denial_proof().
  bool operator==(const DirectoryReply&) const = default;
};

Bytes encode_directory_request(const DirectoryRequest& request);
std::optional<DirectoryRequest> parse_directory_request(ByteSpan bytes);
Bytes encode_directory_reply(const DirectoryReply& reply);

/// Returns whether `bytes` has the version and type of a reply. A client skips other messages.
bool is_directory_reply(ByteSpan bytes);
std::optional<DirectoryReply> parse_directory_reply(ByteSpan bytes);

size_t get_encoded_size(const std::vector<DirectoryRow>& rows);

}  // namespace rankcast
