// The publisher role: hashes and signs a file, lets origins pull it, and has a majority commit its record.
#pragma once

#include <set>

#include "base/executor.hpp"
#include "base/file_system.hpp"
#include "content/name_record.hpp"
#include "face/face_table.hpp"
#include "origin_client/origin_endpoint.hpp"
#include "origin_protocol/generation_server.hpp"

namespace rankcast {

inline constexpr size_t kPublisherQueueCount = kReadQueueCount;

/// Fills `destination` with a data generation, or fails. It runs on executor threads.
using GenerationSource = std::function<Result<>(const GenerationKey& key, MutableByteSpan destination)>;

struct PublisherOptions {
  FaceTableOptions faces;  ///< Needs Role::kPublisher and an identity.
  std::vector<OriginEndpoint> origins;
  std::filesystem::path source_path;
  std::string name;
  uint64_t timestamp = 1;  ///< Microseconds since the Unix epoch.
  PrivateKey private_key;
  Duration timeout = 60s;  ///< The longest time without progress.
  ContentFormat format = ContentFormat::kFile;

  /// Set if the source is encrypted with derive_release_key(private_key, name, *embargo_salt).
  std::optional<Digest> embargo_salt;

  /// Verified by an earlier step. These origins get no session, and so no release key.
  std::vector<NodeRevocation> revocations;

  /// The publish fails unless this returns true for the records of the name while it is not published. A
  /// release key or a copied manifest belongs to one publication, and must not outlive its unpublish.
  std::function<bool(const RecordSet&)> may_start_publication = [](const RecordSet& /*records*/) {
    return true;
  };

  /// If set, supplies the size and hashes of the content, and the file at source_path is not hashed.
  std::optional<Manifest> precomputed_manifest;

  /// The origins hold the content of `precomputed_manifest` under another name, so there is no upload.
  bool is_alias = false;

  /// If set, the publish of an alias offers it to the origins whose copy is damaged.
  GenerationSource repair_source;

  /// After the upload, the node waits for allow_vote().
  bool defers_vote = false;
};

enum class PublishPhase : uint8_t { kHashing, kUploading, kVoting, kCommitted };

struct PublishProgress {
  PublishPhase phase = PublishPhase::kHashing;
  uint64_t size_bytes = 0;
  uint64_t hashed_bytes = 0;
  std::vector<OriginStatus> origins;
};

/// What the publish of a version's aliases has established.
struct AliasOutcome {
  uint64_t sequence_number = 0;  ///< The publish fails if a later record has unpublished the name.
  std::set<StoreId> store_ids;   ///< Only these stores have verified all reused data, and count as copies.
};

class PublisherNode final : public Node {
 public:
  /// Starts with the first poll(). `file_system` and `executor` must outlive the node.
  PublisherNode(PublisherOptions options, FileSystem& file_system, Executor& executor);
  ~PublisherNode() override;

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Returns whether two stores have the content, and only allow_vote() is missing.
  [[nodiscard]] bool is_vote_deferred() const;

  void allow_vote(TimePoint now, std::optional<AliasOutcome> aliases);

  /// Ends the publish at the next poll(). It still succeeds if the record is committed and two stores have
  /// confirmed.
  void cancel_publish();

  /// Empty until the publish has ended. Success means that a majority of origins has committed the record,
  /// and that two distinct stores have synced it and the content. The node also waits for further origins
  /// while they respond and make progress.
  [[nodiscard]] const std::optional<Result<Manifest>>& get_result() const;

  /// Null until the source is hashed.
  [[nodiscard]] const Manifest* get_manifest() const;

  /// Null unless the publish has repeated an earlier one of the same content.
  [[nodiscard]] std::shared_ptr<const Manifest> get_replaced_manifest() const;
  [[nodiscard]] PublishPhase get_phase() const;
  [[nodiscard]] PublishProgress get_progress() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
