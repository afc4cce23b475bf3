// The messages of MessageChannel::kPublish. One session carries one operation. See docs/store-format.md.
#pragma once

#include <variant>

#include "content/certificate.hpp"
#include "content/tombstone.hpp"

namespace rankcast {

class FaceTable;

/// Keeps a PurgeReport within kMaxMessageBytes.
inline constexpr size_t kMaxPurgeReportEntries = 48;

/// Publisher to origin: pull this content from me.
struct PublishOffer {
  Manifest manifest;
  bool operator==(const PublishOffer&) const = default;
};

/// Origin to publisher: the offer is neither accepted nor rejected yet.
struct PublishDeferral {
  std::string reason;
  bool operator==(const PublishDeferral&) const = default;
};

/// Origin to publisher. The first one accepts the offer and reserves the name.
struct UploadProgress {
  StoreId store_id;
  uint64_t stored_bytes = 0;
  uint64_t step_count = 0;  ///< Rises whenever the origin has received, scanned or hashed more.
  bool operator==(const UploadProgress&) const = default;
};

/// Origin to publisher: the certificate or the tombstone is durable.
struct StoreConfirmation {
  StoreId store_id;
  bool operator==(const StoreConfirmation&) const = default;
};

/// Origin to publisher: the operation has failed on this origin.
struct PublishRejection {
  ErrorCode code = ErrorCode::kOther;
  std::string reason;
  uint64_t min_timestamp = 0;  ///< If not 0, the request can succeed when it is signed with this timestamp.
  bool operator==(const PublishRejection&) const = default;
};

struct PurgeRequest {
  std::string name_prefix = "/";
  bool is_dry_run = false;
  bool operator==(const PurgeRequest&) const = default;
};

struct PurgedUpload {
  std::string name;  ///< Empty for content files without a record.
  ContentId content_id;
  uint64_t size_bytes = 0;  ///< Of the removed payload file; 0 if another name still uses it.
  bool operator==(const PurgedUpload&) const = default;
};

struct PurgeReport {
  uint64_t upload_count = 0;
  uint64_t size_bytes = 0;
  std::vector<PurgedUpload> uploads;  ///< The first kMaxPurgeReportEntries.
  bool operator==(const PurgeReport&) const = default;
};

/// The index of an alternative is its type byte on the wire.
using PublishMessage =
    std::variant<PublishOffer, PublishDeferral, UploadProgress, Receipt, Certificate, StoreConfirmation,
                 PublishRejection, Tombstone, PurgeRequest, PurgeReport>;

Bytes encode_publish_message(const PublishMessage& message);

/// Checks no signature. Control characters in reasons and names become '?', so they are safe to print.
std::optional<PublishMessage> parse_publish_message(ByteSpan bytes);

void send_publish_message(FaceTable& faces, FaceId face_id, const PublishMessage& message);

}  // namespace rankcast
