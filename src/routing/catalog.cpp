#include "routing/catalog.hpp"

namespace rankcast {
namespace {

const Manifest* get_manifest(const CatalogRecord& record) {
  const auto* publication = std::get_if<Publication>(&record);
  return publication == nullptr ? nullptr : publication->manifest.get();
}

const std::string& get_name(const CatalogRecord& record) {
  const Manifest* manifest = get_manifest(record);
  return manifest != nullptr ? manifest->name : std::get<Tombstone>(record).reference.name;
}

bool has_content(const CatalogRecord& record, const ContentId& content_id) {
  const Manifest* manifest = get_manifest(record);
  return manifest != nullptr && manifest->content_id == content_id;
}

/// Returns whether one log can have only one of two records with the same name.
bool has_same_key(const CatalogRecord& left, const CatalogRecord& right) {
  const Manifest* manifest = get_manifest(left);
  return manifest != nullptr ? has_content(right, manifest->content_id) : left == right;
}

}  // namespace

void Catalog::set_trust_store(TrustStore trust_store) {
  for (const auto& [name, entries] : names_) add_revocation_candidates(name);
  trust_store_ = std::move(trust_store);
  for (const NodeId origin_id : list_logs()) repeat_changes(origin_id);
}

void Catalog::set_network_key(const NetworkKey& network_key) {
  network_key_ = network_key;
  for (const NodeId origin_id : list_logs()) repeat_changes(origin_id);
}

LogState& Catalog::open_log(NodeId origin_id, const OriginDescription& description) {
  LogState& state = logs_[origin_id].state;
  state.description = description;
  return state;
}

void Catalog::remove_log(NodeId origin_id) {
  for (const auto& [version, name] : logs_.at(origin_id).names_by_version)
    remove_entry(name, origin_id, version);
  logs_.erase(origin_id);
  ++revision_;
}

const LogState* Catalog::find_log(NodeId origin_id) const {
  const auto iterator = logs_.find(origin_id);
  return iterator == logs_.end() ? nullptr : &iterator->second.state;
}

bool Catalog::is_log_synchronized(NodeId origin_id) const {
  const LogState* log = find_log(origin_id);
  return log != nullptr && log->is_synchronized;
}

std::vector<NodeId> Catalog::list_logs() const {
  std::vector<NodeId> origin_ids;
  origin_ids.reserve(logs_.size());
  for (const auto& [origin_id, log] : logs_) origin_ids.push_back(origin_id);
  return origin_ids;
}

void Catalog::add_entry(NodeId origin_id, const CatalogEntry& entry, SignatureCheck check) {
  Log& log = logs_.at(origin_id);
  if (log.names_by_version.contains(entry.version)) return;
  std::optional<uint64_t> old_version;
  for (const StoredEntry& other : get_entries(get_name(entry.record))) {
    if (other.origin_id == origin_id && has_same_key(*other.record, entry.record))
      old_version = other.version;
  }
  if (old_version > entry.version) return;
  if (!old_version && entry_count_ >= kMaxCatalogEntries) {
    ++counters_.overflows;
    return;
  }
  std::optional<StoredEntry> stored = intern_record(entry.record, check);
  if (!stored) return;
  stored->origin_id = origin_id;
  stored->version = entry.version;
  stored->state = entry.state;
  evaluate_entry(*stored);
  if (entry.state == HoldingState::kRemoved || !stored->is_key_trusted ||
      get_manifest(entry.record) == nullptr)
    add_revocation_candidates(get_name(entry.record));

  const auto name = names_.try_emplace(get_name(entry.record)).first;
  log.names_by_version.emplace(entry.version, name);
  if (old_version) {
    log.names_by_version.erase(*old_version);
    get_entry(name, origin_id, *old_version) = *stored;
    return;
  }
  name->second.push_back(*stored);
  ++entry_count_;
  if (const Manifest* manifest = get_manifest(entry.record))
    names_by_content_.emplace(manifest->content_id, name->first);
}

CatalogDelta Catalog::make_delta(NodeId origin_id, uint64_t after_version) const {
  const Log& log = logs_.at(origin_id);
  CatalogDelta delta{.origin_id = origin_id,
                     .description = log.state.description,
                     .after_version = after_version,
                     .through_version = std::max(after_version, log.state.version),
                     .is_synchronized = log.state.is_synchronized};
  const auto end = log.names_by_version.upper_bound(delta.through_version);
  for (auto iterator = log.names_by_version.upper_bound(after_version); iterator != end; ++iterator) {
    if (delta.entries.size() == kMaxEntriesPerMessage) {
      delta.through_version = delta.entries.back().version;
      delta.is_synchronized = false;
      break;
    }
    const StoredEntry& entry = get_entry(iterator->second, origin_id, iterator->first);
    delta.entries.push_back({.version = entry.version, .state = entry.state, .record = *entry.record});
  }
  return delta;
}

std::vector<CatalogEntry> Catalog::find_entries(NodeId origin_id, const CatalogKey& key) const {
  std::vector<CatalogEntry> entries;
  const auto collect_entry = [&](const StoredEntry& entry) {
    if (entry.origin_id == origin_id) {
      entries.push_back({.version = entry.version, .state = entry.state, .record = *entry.record});
    }
    return true;
  };
  if (const auto* name = std::get_if<std::string>(&key)) {
    std::ranges::for_each(get_entries(*name), collect_entry);
  } else {
    visit_entries(std::get<ContentId>(key), collect_entry);
  }
  std::ranges::partition(entries, [](const CatalogEntry& entry) {
    return get_manifest(entry.record) != nullptr && entry.state != HoldingState::kRemoved;
  });
  return entries;
}

void Catalog::repeat_changes(NodeId origin_id) {
  for (const auto& [version, name] : logs_.at(origin_id).names_by_version) {
    evaluate_entry(get_entry(name, origin_id, version));
  }
}

void Catalog::add_revocation_candidates(std::string_view name) {
  for (const StoredEntry& entry : get_entries(name)) {
    if (const Publication* publication = get_valid_publication(entry))
      revocation_candidates_.insert(publication->manifest->content_id);
  }
}

std::set<ContentId> Catalog::take_revoked_contents() {
  std::erase_if(revocation_candidates_,
                [this](const ContentId& content_id) { return find_manifest(content_id) != nullptr; });
  return std::exchange(revocation_candidates_, {});
}

bool Catalog::has_only_untrusted_publications() const {
  bool has_publication = false;
  for (const auto& [name, entries] : names_) {
    for (const StoredEntry& entry : entries) {
      if (get_manifest(*entry.record) == nullptr || entry.state == HoldingState::kRemoved) continue;
      if (entry.is_key_trusted && entry.is_certified) return false;
      has_publication = true;
    }
  }
  return has_publication;
}

std::shared_ptr<const Manifest> Catalog::find_manifest(const ContentId& content_id) const {
  std::shared_ptr<const Manifest> manifest;
  visit_entries(content_id, [&](const StoredEntry& entry) {
    if (const Publication* publication = get_valid_publication(entry)) manifest = publication->manifest;
    return manifest == nullptr;
  });
  return manifest;
}

std::vector<NodeId> Catalog::find_holders(const ContentId& content_id) const {
  std::vector<NodeId> holders;
  visit_entries(content_id, [&](const StoredEntry& entry) {
    if (entry.state == HoldingState::kHeld && std::ranges::count(holders, entry.origin_id) == 0 &&
        get_valid_publication(entry) != nullptr) {
      holders.push_back(entry.origin_id);
    }
    return holders.size() < logs_.size();
  });
  return holders;
}

std::vector<NodeId> Catalog::find_holders(const Manifest& manifest) const {
  std::vector<NodeId> holders;
  for (const StoredEntry& entry : get_entries(manifest.name)) {
    if (entry.state == HoldingState::kHeld && has_content(*entry.record, manifest.content_id) &&
        get_valid_publication(entry) != nullptr) {
      holders.push_back(entry.origin_id);
    }
  }
  return holders;
}

std::vector<Publication> Catalog::find_publications(const ContentReference& reference) const {
  std::map<std::pair<ContentId, PublicKey>, const Publication*> newest_publications;
  for (const StoredEntry& entry : get_entries(reference.name)) {
    const Publication* publication = get_valid_publication(entry);
    if (publication == nullptr || !matches_reference(*publication->manifest, reference)) continue;
    const Manifest& manifest = *publication->manifest;
    const Publication*& newest = newest_publications[{manifest.content_id, manifest.publisher_key}];
    if (newest == nullptr || newest->manifest->timestamp < manifest.timestamp) newest = publication;
  }
  std::vector<Publication> publications;
  publications.reserve(newest_publications.size());
  for (const auto& [key, publication] : newest_publications) publications.push_back(*publication);
  return publications;
}

const Tombstone* Catalog::find_tombstone(const Manifest& manifest) const {
  const Tombstone* newest = nullptr;
  for (const StoredEntry& entry : get_entries(manifest.name)) {
    const auto* tombstone = std::get_if<Tombstone>(entry.record.get());
    if (tombstone == nullptr || !entry.is_key_trusted || !is_revoked_by(manifest, *tombstone)) continue;
    if (newest == nullptr || newest->timestamp < tombstone->timestamp) newest = tombstone;
  }
  return newest;
}

bool Catalog::has_tombstone(std::string_view name) const {
  return std::ranges::any_of(get_entries(name), [](const StoredEntry& entry) {
    return entry.is_key_trusted && std::holds_alternative<Tombstone>(*entry.record);
  });
}

const std::string* Catalog::find_next_name(const std::string& name_prefix,
                                           const std::string& after_name) const {
  // Names such as "/a-b" sort between "/a" and "/a/b", so the prefix and its descendants are two ranges.
  auto iterator = after_name < name_prefix ? names_.find(name_prefix) : names_.end();
  if (iterator == names_.end()) {
    iterator = names_.upper_bound(std::max(after_name, name_prefix == "/" ? name_prefix : name_prefix + '/'));
  }
  return iterator != names_.end() && has_name_prefix(iterator->first, name_prefix) ? &iterator->first
                                                                                   : nullptr;
}

Catalog::StoredEntry& Catalog::get_entry(NameMap::iterator name, NodeId origin_id, uint64_t version) {
  const auto iterator = std::ranges::find_if(name->second, [&](const StoredEntry& entry) {
    return entry.origin_id == origin_id && entry.version == version;
  });
  RANKCAST_ASSERT(iterator != name->second.end());
  return *iterator;
}

std::span<const Catalog::StoredEntry> Catalog::get_entries(std::string_view name) const {
  const auto iterator = names_.find(name);
  if (iterator == names_.end()) return {};
  return iterator->second;
}

const Publication* Catalog::get_valid_publication(const StoredEntry& entry) const {
  const auto* publication = std::get_if<Publication>(entry.record.get());
  const bool is_valid = publication != nullptr && entry.is_key_trusted && entry.is_certified &&
                        entry.state != HoldingState::kRemoved &&
                        find_tombstone(*publication->manifest) == nullptr;
  return is_valid ? publication : nullptr;
}

void Catalog::visit_entries(const ContentId& content_id,
                            const std::function<bool(const StoredEntry&)>& visit) const {
  for (auto iterator = names_by_content_.lower_bound({content_id, {}});
       iterator != names_by_content_.end() && iterator->first == content_id; ++iterator) {
    for (const StoredEntry& entry : get_entries(iterator->second)) {
      if (has_content(*entry.record, content_id) && !visit(entry)) return;
    }
  }
}

std::optional<Catalog::StoredEntry> Catalog::intern_record(CatalogRecord record, SignatureCheck check) {
  auto* publication = std::get_if<Publication>(&record);
  for (const StoredEntry& other : get_entries(get_name(record))) {
    if (*other.record == record) return other;
    const auto* other_publication = std::get_if<Publication>(other.record.get());
    if (publication != nullptr && other_publication != nullptr &&
        *publication->manifest == *other_publication->manifest) {
      publication->manifest = other_publication->manifest;
      check = SignatureCheck::kDone;
    }
  }
  if (check == SignatureCheck::kRequired) {
    ++counters_.signature_checks;
    if (publication != nullptr ? !has_valid_signature(*publication->manifest)
                               : !has_valid_signature(std::get<Tombstone>(record))) {
      ++counters_.invalid_signatures;
      return std::nullopt;
    }
  }
  StoredEntry entry;
  entry.record = std::make_shared<const CatalogRecord>(std::move(record));
  return entry;
}

void Catalog::evaluate_entry(StoredEntry& entry) {
  if (const auto* publication = std::get_if<Publication>(entry.record.get())) {
    const Manifest& manifest = *publication->manifest;
    entry.is_key_trusted = trust_store_.is_key_trusted(manifest.publisher_key, manifest.name);
    entry.is_certified =
        entry.is_certified || is_certificate_valid(publication->certificate, manifest, network_key_);
  } else {
    const auto& tombstone = std::get<Tombstone>(*entry.record);
    entry.is_key_trusted = trust_store_.is_key_trusted(tombstone.publisher_key, tombstone.reference.name);
    entry.is_certified = true;
  }
  if (entry.is_key_trusted && entry.is_certified && entry.state == HoldingState::kHeld) {
    changes_.push_back({.origin_id = entry.origin_id, .record = entry.record});
  }
  ++revision_;
}

void Catalog::remove_entry(NameMap::iterator name, NodeId origin_id, uint64_t version) {
  std::vector<StoredEntry>& entries = name->second;
  std::swap(get_entry(name, origin_id, version), entries.back());
  const std::shared_ptr<const CatalogRecord> record = entries.back().record;
  entries.pop_back();
  --entry_count_;
  const Manifest* manifest = get_manifest(*record);
  if (manifest != nullptr && std::ranges::none_of(entries, [&](const StoredEntry& other) {
        return has_same_key(*record, *other.record);
      })) {
    names_by_content_.erase({manifest->content_id, name->first});
  }
  if (entries.empty()) names_.erase(name);
}

}  // namespace rankcast
