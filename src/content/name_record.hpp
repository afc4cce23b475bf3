// One change in the ordered history of a name. See docs/name-history.md.
#pragma once

#include <memory>
#include <variant>

#include "content/channel_pointer.hpp"
#include "content/sequence_number.hpp"

namespace rankcast {

/// The index of an alternative is its type byte.
using NameChange = std::variant<Manifest, Tombstone, ChannelPointer>;

struct NameRecord {
  uint64_t sequence_number = 0;
  NameChange change;
  PublicKey signer_key;  ///< Of the publisher that ran the vote, which need not have signed `change`.
  Signature signature{};

  /// These return nullptr for another kind of change.
  [[nodiscard]] const Manifest* get_manifest() const { return std::get_if<Manifest>(&change); }
  [[nodiscard]] const ChannelPointer* get_channel_pointer() const {
    return std::get_if<ChannelPointer>(&change);
  }
  [[nodiscard]] const std::string& get_name() const;

  /// Returns the name and content ID of a manifest, the reference of a tombstone, or the name of a channel.
  [[nodiscard]] ContentReference get_reference() const;

  /// Returns the key that has signed `change`.
  [[nodiscard]] const PublicKey& get_publisher_key() const;

  /// Returns the key whose signature determines the position of the record in the history.
  [[nodiscard]] const PublicKey& get_ordering_key() const;
  [[nodiscard]] bool has_content(const ContentId& content_id) const;
  bool operator==(const NameRecord&) const = default;
};

using RecordPointer = std::shared_ptr<const NameRecord>;

/// A publisher signs a record as kCommitted only after a majority of origins has accepted it as kProposed.
enum class RecordStage : uint8_t { kProposed, kCommitted };

NameRecord sign_name_record(uint64_t sequence_number, NameChange change, RecordStage stage,
                            const PrivateKey& private_key);

/// Checks the record and its change against their embedded keys only.
bool has_valid_signatures(const NameRecord& record, RecordStage stage);

/// Returns whether `newer` replaces `older`, a record of the same name. The higher sequence number wins, and
/// then the record that has its release key.
bool supersedes(const NameRecord& newer, const NameRecord& older);

/// Returns a pointer that shares the ownership of `record`, or nullptr if it has no manifest.
std::shared_ptr<const Manifest> share_manifest(const RecordPointer& record);

/// The records of one name that no other known record supersedes. The order of additions does not matter.
/// It has at most one, unless they are migrated; see migrated_records.hpp.
class RecordSet {
 public:
  /// Returns false, and changes nothing, if the set has `record` or a record that supersedes it.
  bool add_record(const RecordPointer& record);

  /// Returns whether the set has `record` or a record that supersedes it.
  [[nodiscard]] bool covers_record(const NameRecord& record) const;

  /// Returns the record that the bare name resolves to, or nullptr for an empty set.
  [[nodiscard]] RecordPointer find_current_record() const {
    return records_.empty() ? nullptr : records_.front();
  }
  [[nodiscard]] bool is_published() const {
    return !records_.empty() && records_.front()->get_manifest() != nullptr;
  }

  /// For replication and listings. Manifests come first, by ascending content ID.
  [[nodiscard]] std::span<const RecordPointer> get_records() const { return records_; }

  /// Returns the first manifest that matches `reference`, or nullptr.
  [[nodiscard]] std::shared_ptr<const Manifest> find_manifest(const ContentReference& reference) const;
  [[nodiscard]] std::vector<std::shared_ptr<const Manifest>> list_manifests() const;

  /// Returns nullptr unless the name is a channel.
  [[nodiscard]] const ChannelPointer* find_channel_pointer() const {
    return records_.empty() ? nullptr : records_.front()->get_channel_pointer();
  }

  /// Returns the target if the name is a channel that matches `reference`, and otherwise `reference`.
  [[nodiscard]] ContentReference follow_channel(const ContentReference& reference) const;

  /// Returns whether these records, of the target of `pointer`, belong to a publication that has started
  /// after the channel was set. The channel does not resolve to it, even if the content is the same.
  [[nodiscard]] bool is_republished_after(const ChannelPointer& pointer) const {
    return get_epoch(get_sequence_number()) > get_epoch(pointer.target_sequence_number);
  }

  /// Returns the sequence number of `change` as the next record. A change that keeps the published content
  /// keeps the epoch. Any other has at least `min_epoch`, and a new publication starts a new epoch.
  [[nodiscard]] uint64_t choose_next_sequence_number(const NameChange& change, uint64_t min_epoch) const;

  /// Returns 0 for an empty set.
  [[nodiscard]] uint64_t get_sequence_number() const {
    return records_.empty() ? 0 : records_.front()->sequence_number;
  }

 private:
  std::vector<RecordPointer> records_;
};

/// Returns the manifests to which `reference` resolves. `records` are those of its name, and `target_records`
/// those of the name of `records.follow_channel(reference)`.
std::vector<std::shared_ptr<const Manifest>> resolve_reference(const ContentReference& reference,
                                                               const RecordSet& records,
                                                               const RecordSet& target_records);

void write_name_record(ByteWriter& writer, const NameRecord& record);

/// Checks no signature. A failure invalidates `reader`.
NameRecord read_name_record(ByteReader& reader);

}  // namespace rankcast
