#include "studio_operations/mirror_selection.hpp"

#include <map>
#include <set>

#include "runtime/platform.hpp"
#include "studio_operations/version_graph.hpp"

namespace rankcast {
namespace {

class VersionSelector {
 public:
  VersionSelector(const MirrorSyncOptions& options, const ServedNamePredicate& is_served)
      : options_(&options), is_served_(&is_served) {
    for (const PrivateKey& key : options.issuer_keys) issuer_public_keys_.push_back(derive_public_key(key));
  }

  /// A channel under the prefix needs its target, also if that is outside. Call it before add_version().
  void add_channel_target(const PublicationInfo& channel) {
    if (is_channel_exported(channel)) channel_targets_.insert(get_reference(channel.manifest));
  }

  void add_version(const PublicationInfo& publication) {
    const Manifest& manifest = publication.manifest;
    // See "Rollback deltas" in docs/tree-format.md.
    if (manifest.is_embargoed())
      embargoed_timestamps_.insert({manifest.timestamp, get_shared_timestamp(manifest.timestamp)});
    references_.insert(get_reference(manifest));
    source_timestamps_.insert({manifest.timestamp, get_retained_timestamp(manifest.timestamp),
                               get_shared_timestamp(manifest.timestamp)});
    if ((!has_name_prefix(manifest.name, options_->name_prefix) &&
         !channel_targets_.contains(get_reference(manifest))) ||
        !is_trusted(publication) || (manifest.is_embargoed() && !options_->copies_embargoed_content))
      return;
    if (!manifest.is_embargoed() && !is_served(manifest.name)) {
      selection_.refused_names.insert(manifest.name);
      return;
    }
    // A migrated name can have several contents, and resolves to the first.
    const auto [entry, is_new] = versions_.try_emplace(manifest.name);
    if (!is_new) return;
    MirroredVersion& version = entry->second;
    version = {.reference = get_reference(manifest),
               .issuer_key = find_issuer_key(manifest.name),
               .contents = {manifest}};
    // The versions of one restriction share it, so that a base is stored once.
    if (version.issuer_key != nullptr) version.content_secret = derive_content_secret(*version.issuer_key);
    add_name(version, publication);
  }

  /// Call it after all versions are added. An unpublish removes the bases record of a version that was never
  /// released only after its deltas.
  void add_bases_record(const Manifest& record) {
    const Result<ContentReference> owner = parse_alias_owner(record.name);
    if (owner && !references_.contains(*owner))
      withdrawn_timestamps_.insert({record.timestamp, get_shared_timestamp(record.timestamp)});
  }

  /// Call it after all bases records are added. So is add_channel().
  void add_internal_name(const PublicationInfo& publication) {
    const Manifest& manifest = publication.manifest;
    MirroredVersion* version = find_version(parse_alias_owner(manifest.name).value_or(ContentReference{}));
    if (version == nullptr || !is_trusted(publication)) return;
    // A rollback delta would show that its base has a successor under embargo.
    if (!manifest.is_alias() && embargoed_timestamps_.contains(manifest.timestamp) &&
        !options_->copies_embargoed_content)
      return;
    // Only a delta that the mirror has already is known to lead from a version that was released.
    if (!manifest.is_alias() && !source_timestamps_.contains(manifest.timestamp)) {
      const std::string path = locate_records(manifest.name).back().get_path();
      if (!get_platform().get_file_system().get_status(options_->directory / path).value_or(std::nullopt)) {
        if (withdrawn_timestamps_.contains(manifest.timestamp)) return;
        add_unmatched_record(publication.record);
      }
    }
    version->contents.push_back(manifest);
    if (!manifest.is_alias() && !embargoed_timestamps_.contains(manifest.timestamp))
      add_name(*version, publication, version->contents.size() - 1);
  }

  void add_channel(const PublicationInfo& publication) {
    if (!is_channel_exported(publication)) return;
    if (MirroredVersion* version = find_version(get_reference(publication.manifest))) {
      add_name(*version, publication);
    } else {
      add_unmatched_record(publication.record);
    }
  }

  MirrorSelection take_selection() {
    for (auto& [name, version] : versions_) selection_.versions.push_back(std::move(version));
    return std::move(selection_);
  }

 private:
  [[nodiscard]] bool is_trusted(const PublicationInfo& publication) const {
    const NameRecord& record = publication.record;
    return options_->trust_store->is_key_trusted(record.get_publisher_key(), record.get_name()) &&
           (options_->trust_store->find_restriction(record.get_name()) == nullptr ||
            find_issuer_key(record.get_name()) != nullptr);
  }

  [[nodiscard]] bool is_served(const std::string& name) const {
    return (*is_served_)(name, find_issuer_key(name));
  }

  [[nodiscard]] bool is_channel_exported(const PublicationInfo& publication) const {
    const std::string& name = publication.channel->name;
    return has_name_prefix(name, options_->name_prefix) && !publication.manifest.is_embargoed() &&
           is_trusted(publication) &&
           !options_->trust_store->is_restricted_from(publication.manifest.name, name) && is_served(name);
  }

  [[nodiscard]] const PrivateKey* find_issuer_key(std::string_view name) const {
    if (options_->trust_store->find_restriction(name) == nullptr) return nullptr;
    const auto key = std::ranges::find_if(issuer_public_keys_, [&](const PublicKey& candidate) {
      return options_->trust_store->is_issuer_trusted(candidate, name);
    });
    return key != issuer_public_keys_.end() ? &options_->issuer_keys[key - issuer_public_keys_.begin()]
                                            : nullptr;
  }

  MirroredVersion* find_version(const ContentReference& reference) {
    const auto entry = versions_.find(reference.name);
    return entry != versions_.end() && entry->second.reference == reference ? &entry->second : nullptr;
  }

  void add_name(MirroredVersion& version, const PublicationInfo& publication,
                size_t content_index = 0) const {
    const NameRecord& record = publication.record;
    if (version.contents.front().is_embargoed()) return;
    version.names.push_back({locate_records(record.get_name()), record, content_index});
  }

  void add_unmatched_record(const NameRecord& record) {
    for (const MirrorRecordFile& file : locate_records(record.get_name()))
      selection_.unmatched_records.emplace(file.get_path(), record.sequence_number);
  }

  /// Release 0.5.0 has written only the last file.
  [[nodiscard]] std::vector<MirrorRecordFile> locate_records(const std::string& name) const {
    const PrivateKey* issuer_key = find_issuer_key(name);
    if (issuer_key == nullptr) return {MirrorRecordFile{name}};
    std::vector<MirrorRecordFile> files;
    for (const NameKeys& root_keys : derive_root_keys(*issuer_key))
      files.push_back({name, derive_name_keys(root_keys, "/", name)});
    return files;
  }

  const MirrorSyncOptions* options_;
  const ServedNamePredicate* is_served_;
  std::vector<PublicKey> issuer_public_keys_;  ///< In the order of MirrorSyncOptions::issuer_keys.
  MirrorSelection selection_;
  std::map<std::string, MirroredVersion> versions_;
  std::set<ContentReference> channel_targets_;
  std::set<uint64_t> source_timestamps_;   ///< Of the deltas from all listed versions.
  std::set<ContentReference> references_;  ///< Of all listed versions.
  std::set<uint64_t> embargoed_timestamps_;
  std::set<uint64_t> withdrawn_timestamps_;  ///< Of the deltas from versions whose unpublish is unfinished.
};

}  // namespace

MirrorSelection select_mirrored_versions(std::span<const PublicationInfo> publications,
                                         const MirrorSyncOptions& options,
                                         const ServedNamePredicate& is_served) {
  VersionSelector selector(options, is_served);
  for (const PublicationInfo& publication : publications) {
    if (publication.channel) selector.add_channel_target(publication);
  }
  for (const PublicationInfo& publication : publications) {
    if (!publication.channel && !is_internal_name(publication.manifest.name))
      selector.add_version(publication);
  }
  for (const PublicationInfo& publication : publications) {
    if (!publication.channel && is_bases_record(publication.manifest.name))
      selector.add_bases_record(publication.manifest);
  }
  for (const PublicationInfo& publication : publications) {
    if (!publication.channel && is_internal_name(publication.manifest.name))
      selector.add_internal_name(publication);
  }
  for (const PublicationInfo& publication : publications) {
    if (publication.channel) selector.add_channel(publication);
  }
  return selector.take_selection();
}

}  // namespace rankcast
