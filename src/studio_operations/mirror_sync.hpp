// Brings the directory of a static mirror in step with the origins. See docs/mirrors.md.
#pragma once

#include <filesystem>

#include "content/trust_store.hpp"
#include "studio_operations/publisher_context.hpp"

namespace rankcast {

struct MirrorSyncOptions {
  std::filesystem::path directory;
  std::string name_prefix = "/";
  std::shared_ptr<const TrustStore> trust_store;  ///< Only the names that it trusts are exported.
  Duration record_lifetime = 24h;
  std::optional<Duration> max_wait;       ///< See MirrorRecord.
  bool copies_embargoed_content = false;  ///< Its ciphertext, without a record.
  std::vector<PrivateKey> issuer_keys;  ///< A restricted name is exported only if one of them is its issuer.
};

struct MirrorSyncResult {
  size_t record_count = 0;
  size_t written_record_count = 0;
  size_t removed_record_count = 0;
  size_t content_count = 0;
  size_t removed_content_count = 0;
  uint64_t copied_bytes = 0;
  uint64_t expiry_time = 0;  ///< The earliest of all records, in microseconds since the Unix epoch, or 0.
};

/// A version or file that cannot be exported or removed fails the call only after all others are in step.
MirrorSyncResult sync_mirror(const PublisherContext& context, const MirrorSyncOptions& options);

}  // namespace rankcast
