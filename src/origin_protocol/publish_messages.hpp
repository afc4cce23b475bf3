// The messages of MessageChannel::kPublish. One session carries one operation. See docs/store-format.md.
#pragma once

#include <variant>

#include "content/manifest.hpp"
#include "content/name_record.hpp"
#include "content/sealed_key.hpp"
#include "content/store_id.hpp"
#include "identity/revocation.hpp"
#include "origin_protocol/recovery_messages.hpp"

namespace rankcast {

class FaceTable;

/// An origin keeps this many records per channel.
inline constexpr size_t kMaxHistoryEntries = 256;

/// Keeps a PurgeReport within kMaxMessageBytes.
inline constexpr size_t kMaxPurgeReportEntries = 48;

/// Publisher to origin: pull this content from me.
struct PublishOffer {
  Manifest manifest;
  bool is_alias =
      false;  ///< The publisher has no copy. The origin uses the one that it has under another name.
  bool operator==(const PublishOffer&) const = default;
};

/// Origin to publisher: the request is neither accepted nor rejected yet.
struct PublishDeferral {
  std::string reason;
  bool operator==(const PublishDeferral&) const = default;
};

/// Origin to publisher. The first one accepts the offer.
struct UploadProgress {
  StoreId store_id;
  uint64_t stored_bytes = 0;
  uint64_t step_count = 0;  ///< Rises whenever the origin has received, scanned or hashed more.
  bool operator==(const UploadProgress&) const = default;
};

/// Origin to publisher: the content is complete, verified and durable.
struct UploadReceipt {
  bool operator==(const UploadReceipt&) const = default;
};

/// Origin to publisher: the store has the content and its committed record durably, or any other request has
/// ended.
struct StoreConfirmation {
  StoreId store_id;
  bool operator==(const StoreConfirmation&) const = default;
};

/// Origin to publisher: the operation has failed on this origin.
struct PublishRejection {
  ErrorCode code = ErrorCode::kOther;
  std::string reason;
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

/// Origin to publisher: the offer is under embargo, and its receipt needs a KeyDeposit.
struct DepositRequest {
  SealingKey sealing_key;
  bool operator==(const DepositRequest&) const = default;
};

struct KeyDeposit {
  SealedKey sealed_key{};
  bool operator==(const KeyDeposit&) const = default;
};

/// To an origin: announce this channel record at the release of its target. From an origin: it will.
struct ScheduledSwitch {
  NameRecord record;
  bool operator==(const ScheduledSwitch&) const = default;
};

/// Asks for a HistoryEntry per stored record of the channel, and for its ScheduledSwitch.
struct HistoryRequest {
  std::string channel_name;
  bool operator==(const HistoryRequest&) const = default;
};

struct HistoryEntry {
  NameRecord record;
  bool operator==(const HistoryEntry&) const = default;
};

/// The index of an alternative is its type byte on the wire.
using PublishMessage =
    std::variant<PublishOffer, PublishDeferral, UploadProgress, UploadReceipt, StoreConfirmation,
                 PublishRejection, PurgeRequest, PurgeReport, DepositRequest, KeyDeposit, NodeRevocation,
                 ScheduledSwitch, HistoryRequest, HistoryEntry, RecoveryQuery, RecoveryRow, RecoveryPage,
                 RecoveredRecords, EpochStart>;

Bytes encode_publish_message(const PublishMessage& message);

/// Checks no signature. Control characters in reasons and names become '?', so they are safe to print.
std::optional<PublishMessage> parse_publish_message(ByteSpan bytes);

void send_publish_message(FaceTable& faces, FaceId face_id, const PublishMessage& message);

}  // namespace rankcast
