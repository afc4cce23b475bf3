// Keeps the keys of embargoed contents durably, and copies them between origins. See docs/releases.md.
#pragma once

#include "control_plane/routing_agent.hpp"
#include "origin/inventory.hpp"
#include "origin/record_writer.hpp"

namespace rankcast {

class KeyEscrow {
 public:
  /// `sealing_private_key` is a secret of this run.
  KeyEscrow(NodeId node_id, const Digest& sealing_private_key, const StoreRecords& loaded,
            RoutingAgent& routing, RecordWriter& writer);

  [[nodiscard]] SealingKey get_sealing_key() const { return derive_sealing_key(sealing_private_key_); }

  /// Starts to store the key. Fails unless it is sealed for this origin, and is the key of `manifest`.
  Result<> deposit_key(const Manifest& manifest, const SealedKey& sealed_key);
  void remove_key(const ContentReference& reference);

  /// Removes each key whose publication `inventory` lacks, because a crash has interrupted its removal.
  void remove_orphaned_keys(const Inventory& inventory);
  [[nodiscard]] std::optional<ReleaseKey> find_key(const Manifest& manifest) const;

  /// Returns whether `manifest` is under embargo, and its key is not on the disk.
  [[nodiscard]] bool lacks_durable_key(const Manifest& manifest) const;

  /// Asks each reachable origin once for the key.
  void request_key(const Manifest& manifest);
  [[nodiscard]] VoteResult answer_request(const std::string& name, const KeyRequest& request) const;
  void handle_answer(const CatalogAnswer& answer);

 private:
  NodeId node_id_;
  Digest sealing_private_key_;
  RoutingAgent* routing_;
  RecordWriter* writer_;
  std::map<ContentReference, ReleaseKey> keys_;
};

}  // namespace rankcast
