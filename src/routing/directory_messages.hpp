// The messages of MessageChannel::kDirectory. docs/content-format.md gives their encoding.
#pragma once

#include "routing/publication.hpp"

namespace rankcast {

/// Together these keep the rows of one name below kMaxReplyRowBytes.
inline constexpr size_t kMaxRowsPerName = 8;
inline constexpr size_t kMaxHoldersPerRow = 32;
inline constexpr size_t kMaxReplyRowBytes = size_t{28} * 1024;

enum class DirectoryOperation : uint8_t { kResolve, kDescribe, kList };

struct DirectoryRequest {
  DirectoryOperation operation = DirectoryOperation::kResolve;
  uint64_t request_id = 0;
  ContentReference reference;  ///< kResolve and kDescribe only.
  std::string name_prefix;     ///< kList only.
  std::string after_name;      ///< kList only: the last name of the previous page, or empty.
  bool operator==(const DirectoryRequest&) const = default;
};

enum class DirectoryStatus : uint8_t {
  kOk,
  kNotFound,     ///< Every origin has denied the name since the request arrived.
  kUntrusted,    ///< The name exists, but the server does not trust its publisher key.
  kNoRoute,      ///< The name is unknown, and no origin is reachable.
  kUnconfirmed,  ///< The name is unknown, but too few origins have denied it.
  kLoading,      ///< A listing would be incomplete.
  kOverloaded,
};

struct DirectoryReply {
  uint64_t request_id = 0;
  DirectoryStatus status = DirectoryStatus::kOk;
  uint16_t denial_count = 0;
  uint16_t origin_count = 0;    ///< 0 if no denying origin has --origin-count.
  bool is_unpublished = false;  ///< The server has a tombstone for the name.
  bool has_next_page = false;
  std::vector<PublicationInfo> rows;
  bool operator==(const DirectoryReply&) const = default;
};

Bytes encode_directory_request(const DirectoryRequest& request);
std::optional<DirectoryRequest> parse_directory_request(ByteSpan bytes);
Bytes encode_directory_reply(const DirectoryReply& reply);
std::optional<DirectoryReply> parse_directory_reply(ByteSpan bytes);

size_t get_encoded_size(const std::vector<PublicationInfo>& rows);

}  // namespace rankcast
