#include "studio_operations/mirror_selection.hpp"

#include <map>
#include <set>

#include "entitlement/token.hpp"
#include "runtime/platform.hpp"
#include "studio_operations/version_graph.hpp"

namespace rankcast {
namespace {

class VersionSelector {
 public:
  explicit VersionSelector(const MirrorSyncOptions& options) : options_(&options) {}

  void add_version(const PublicationInfo& publication) {
    const Manifest& manifest = publication.manifest;
    // See "Rollback deltas" in docs/tree-format.md.
    if (manifest.is_embargoed())
      embargoed_timestamps_.insert({manifest.timestamp, get_shared_timestamp(manifest.timestamp)});
    references_.insert(get_reference(manifest));
    if (!is_exported(publication) || (manifest.is_embargoed() && !options_->copies_embargoed_content)) return;
    // A migrated name can have several contents, and resolves to the first.
    const auto [entry, is_new] = versions_.try_emplace(manifest.name);
    if (!is_new) return;
    MirroredVersion& version = entry->second;
    version = {.reference = get_reference(manifest),
               .issuer_key = find_issuer_key(manifest.name),
               .contents = {manifest}};
    if (version.issuer_key != nullptr) {
      // The versions of one restriction share it, so that a base is stored once.
      const std::string& prefix = options_->trust_store->find_restriction(manifest.name)->name_prefix;
      version.content_secret = compute_hmac(IssuerKey(*version.issuer_key).derive_name_key(prefix).bytes,
                                            as_byte_span("rankcast mirror content"));
    }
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
    if (version == nullptr || !is_exported(publication)) return;
    // A rollback delta would show that its base has a successor under embargo.
    if (!manifest.is_alias() && embargoed_timestamps_.contains(manifest.timestamp) &&
        !options_->copies_embargoed_content)
      return;
    // Only a delta that the mirror has already is known to lead from a version that was released.
    if (!manifest.is_alias() && withdrawn_timestamps_.contains(manifest.timestamp) &&
        !get_platform()
             .get_file_system()
             .get_status(options_->directory / locate_record(manifest.name).get_path())
             .value_or(std::nullopt))
      return;
    version->contents.push_back(manifest);
    if (!manifest.is_alias() && !embargoed_timestamps_.contains(manifest.timestamp))
      add_name(*version, publication, version->contents.size() - 1);
  }

  void add_channel(const PublicationInfo& publication) {
    MirroredVersion* version = find_version(get_reference(publication.manifest));
    if (version != nullptr && is_exported(publication) &&
        !options_->trust_store->is_restricted_from(version->reference.name, publication.channel->name))
      add_name(*version, publication);
  }

  std::vector<MirroredVersion> take_versions() {
    std::vector<MirroredVersion> versions;
    versions.reserve(versions_.size());
    for (auto& [name, version] : versions_) versions.push_back(std::move(version));
    return versions;
  }

 private:
  [[nodiscard]] bool is_exported(const PublicationInfo& publication) const {
    const NameRecord& record = publication.record;
    return has_name_prefix(record.get_name(), options_->name_prefix) &&
           options_->trust_store->is_key_trusted(record.get_publisher_key(), record.get_name()) &&
           (options_->trust_store->find_restriction(record.get_name()) == nullptr ||
            find_issuer_key(record.get_name()) != nullptr);
  }

  [[nodiscard]] const PrivateKey* find_issuer_key(std::string_view name) const {
    const auto key = std::ranges::find_if(options_->issuer_keys, [&](const PrivateKey& candidate) {
      return options_->trust_store->is_issuer_trusted(derive_public_key(candidate), name);
    });
    return key != options_->issuer_keys.end() ? &*key : nullptr;
  }

  MirroredVersion* find_version(const ContentReference& reference) {
    const auto entry = versions_.find(reference.name);
    return entry != versions_.end() && entry->second.reference == reference ? &entry->second : nullptr;
  }

  void add_name(MirroredVersion& version, const PublicationInfo& publication,
                size_t content_index = 0) const {
    const NameRecord& record = publication.record;
    // An origin lists an internal name before the end of its vote.
    if (version.contents.front().is_embargoed() || !has_valid_signatures(record, RecordStage::kCommitted))
      return;
    version.names.push_back({locate_record(record.get_name()), record, content_index});
  }

  [[nodiscard]] MirrorRecordFile locate_record(const std::string& name) const {
    MirrorRecordFile file{name};
    if (const PrivateKey* key = find_issuer_key(name)) file.name_key = IssuerKey(*key).derive_name_key(name);
    return file;
  }

  const MirrorSyncOptions* options_;
  std::map<std::string, MirroredVersion> versions_;
  std::set<ContentReference> references_;  ///< Of all listed versions.
  std::set<uint64_t> embargoed_timestamps_;
  std::set<uint64_t> withdrawn_timestamps_;  ///< Of the deltas from versions whose unpublish is unfinished.
};

}  // namespace

std::vector<MirroredVersion> select_mirrored_versions(std::span<const PublicationInfo> publications,
                                                      const MirrorSyncOptions& options) {
  VersionSelector selector(options);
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
  return selector.take_versions();
}

}  // namespace rankcast
