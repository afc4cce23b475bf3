#include "names/catalog.hpp"

#include "content/migrated_records.hpp"
#include "names/message_size.hpp"

namespace rankcast {
namespace {

/// Returns whether `later` makes `earlier` obsolete. Both belong to one log and one name.
bool replaces_entry(const CatalogEntry& later, const CatalogEntry& earlier) {
  if (later.version <= earlier.version) return false;
  if (later.ballot) return earlier.ballot.has_value();
  return later.record->sequence_number >= earlier.record->sequence_number &&
         !are_distinct_migrated_changes(*later.record, *earlier.record);
}

}  // namespace

void Catalog::set_trust_store(TrustStore trust_store) {
  for (auto name = names_.begin(); name != names_.end(); ++name) note_change(name);
  trust_store_ = std::move(trust_store);
  access_policy_->set_trust_store(trust_store_);
  for (const auto& [content_id, name] : names_by_content_) update_access_policy(content_id);
  ++revision_;
}

bool Catalog::is_key_trusted(const PublicKey& public_key, std::string_view name) const {
  return trust_store_.is_key_trusted(public_key, name) && !is_key_rejected(public_key, name);
}

bool Catalog::is_key_rejected(const PublicKey& public_key, std::string_view name) const {
  const std::vector<StoredEntry>& entries = get_name(name).entries;
  const auto rejects_key = [&](const StoredEntry& stored) {
    return stored.entry.state == HoldingState::kUntrusted &&
           stored.entry.record->get_publisher_key() == public_key;
  };
  if (std::ranges::none_of(entries, rejects_key)) return false;
  std::set<NodeId> rejecting_origin_ids;
  std::set<NodeId> other_origin_ids;
  for (const StoredEntry& stored : entries)
    (rejects_key(stored) ? rejecting_origin_ids : other_origin_ids).insert(stored.origin_id);
  return voters_.is_majority(rejecting_origin_ids, other_origin_ids);
}

void Catalog::update_voters(const std::function<bool(NodeId)>& is_reachable) {
  std::vector<VoterSet::Origin> origins;
  origins.reserve(logs_.size());
  for (const auto& [origin_id, log] : logs_) {
    origins.push_back({.origin_id = origin_id,
                       .store_id = log.state.description.store_id,
                       .origin_count = log.state.description.origin_count,
                       .is_reachable = is_reachable(origin_id),
                       .is_current = log.state.checkpoint.is_origin_current});
  }
  if (voters_.has_origins(origins)) return;
  for (auto name = names_.begin(); name != names_.end(); ++name) {
    if (!has_untrusted_entry(name->second)) continue;
    note_change(name);
    ++revision_;
  }
  voters_.set_origins(std::move(origins));
}

LogState& Catalog::open_log(const KnownOrigin& origin) {
  const OriginCredential& credential = origin.credentials.back();
  LogState& state = logs_[credential.origin_id].state;
  state.description = credential.description;
  state.run_key = origin.run_key;
  return state;
}

void Catalog::remove_log(NodeId origin_id) {
  for (const auto& item : logs_.at(origin_id).names_by_version) {
    const auto name = item.second;
    if (has_untrusted_entry(name->second)) note_change(name);
    entry_count_ -= std::erase_if(name->second.entries, [&](const StoredEntry& stored) {
      return stored.origin_id == origin_id && stored.entry.version == item.first;
    });
    if (!name->second.entries.empty()) continue;
    remove_from_indexes(name);
    names_.erase(name);
  }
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

bool Catalog::has_entries_ahead(NodeId origin_id) const {
  const Log& log = logs_.at(origin_id);
  return log.names_by_version.upper_bound(log.state.version) != log.names_by_version.end();
}

std::vector<NodeId> Catalog::list_logs() const {
  const auto origin_ids = std::views::keys(logs_);
  return {origin_ids.begin(), origin_ids.end()};
}

bool Catalog::add_entry(NodeId origin_id, CatalogEntry entry, SignatureCheck check) {
  const Log& log = logs_.at(origin_id);
  if (entry.version <= log.state.checkpoint.version || log.names_by_version.contains(entry.version))
    return true;
  if (check == SignatureCheck::kRequired && !is_statement_signed(entry, log.state.run_key)) {
    ++counters_.invalid_signatures;
    return false;
  }
  store_entry(origin_id, std::move(entry), check);
  return true;
}

void Catalog::store_entry(NodeId origin_id, CatalogEntry entry, SignatureCheck check) {
  Log& log = logs_.at(origin_id);
  const auto is_replaced = [&](const StoredEntry& other) {
    return other.origin_id == origin_id && replaces_entry(entry, other.entry);
  };
  const auto is_replacement = [&](const StoredEntry& other) {
    return other.origin_id == origin_id && replaces_entry(other.entry, entry);
  };
  const std::vector<StoredEntry>& others = get_name(entry.record->get_name()).entries;
  if (std::ranges::any_of(others, is_replacement)) return;
  log.versions.add_version(entry.version);
  if (entry_count_ >= kMaxCatalogEntries && std::ranges::none_of(others, is_replaced)) {
    ++counters_.overflows;
    return;
  }
  if (!intern_record(entry, check)) return;

  const auto name = names_.try_emplace(entry.record->get_name()).first;
  if (entry.state == HoldingState::kUntrusted || has_untrusted_entry(name->second)) note_change(name);
  std::vector<StoredEntry>& entries = name->second.entries;
  for (const StoredEntry& other : entries) {
    if (!is_replaced(other)) continue;
    log.names_by_version.erase(other.entry.version);
    log.versions.remove_version(other.entry.version);
  }
  entry_count_ -= std::erase_if(entries, is_replaced);
  log.names_by_version.emplace(entry.version, name);
  entries.push_back({origin_id, entry});
  ++entry_count_;
  if (entry.ballot) return;
  if (handle_logged_record_) handle_logged_record_(entry.record);
  add_record(name, entry.record);
  ++revision_;
}

void Catalog::add_unlogged_record(const NameRecord& record, SignatureCheck check) {
  const std::string& name = record.get_name();
  // Anyone can sign a sequence number for an old manifest, so an untrusted one counts as 0, as on a client.
  const bool has_untrusted_number =
      record.get_manifest() != nullptr && !trust_store_.is_key_trusted(record.get_ordering_key(), name);
  CatalogEntry entry{.record = std::make_shared<const NameRecord>(
                         has_untrusted_number ? NameRecord{.change = record.change} : record)};
  const RecordSet& records = get_records(name);
  if (records.covers_record(*entry.record) ||
      !trust_store_.is_key_trusted(entry.record->get_ordering_key(), name) || !intern_record(entry, check))
    return;
  add_record(names_.try_emplace(name).first, entry.record);
  has_unlogged_names_ = true;
  ++revision_;
}

void Catalog::remove_unlogged_names() {
  has_unlogged_names_ = false;
  for (auto next = names_.begin(); next != names_.end();) {
    const auto name = next++;
    if (!name->second.entries.empty()) continue;
    note_change(name);
    remove_from_indexes(name);
    names_.erase(name);
    ++revision_;
  }
}

std::vector<RecordPointer> Catalog::list_records(std::string_view after_name, size_t max_count) const {
  std::vector<RecordPointer> records;
  for (auto name = names_.upper_bound(after_name); name != names_.end(); ++name) {
    const std::span name_records = name->second.records.get_records();
    if (!records.empty() && records.size() + name_records.size() > max_count) break;
    std::ranges::copy(name_records.first(std::min(name_records.size(), max_count)),
                      std::back_inserter(records));
  }
  return records;
}

CatalogDelta Catalog::make_delta(NodeId origin_id, uint64_t after_version) const {
  const Log& log = logs_.at(origin_id);
  CatalogDelta delta{.origin_id = origin_id, .after_version = after_version};
  if (after_version > log.state.version) return delta;
  // An entry ahead may have replaced an earlier one, so the delta would not match the checkpoint.
  if (log.state.is_synchronized && log.state.checkpoint.version == log.state.version &&
      !has_entries_ahead(origin_id))
    delta.checkpoint = log.state.checkpoint;
  const auto end = log.names_by_version.upper_bound(log.state.version);
  for (auto iterator = log.names_by_version.upper_bound(after_version); iterator != end; ++iterator) {
    if (delta.entries.size() == kMaxEntriesPerMessage) {
      delta.checkpoint.reset();
      break;
    }
    for (const StoredEntry& stored : iterator->second->second.entries) {
      if (stored.origin_id == origin_id && stored.entry.version == iterator->first)
        delta.entries.push_back(stored.entry);
    }
  }
  if (trim_to_message_size(delta, delta.entries)) delta.checkpoint.reset();
  return delta;
}

std::vector<CatalogEntry> Catalog::find_entries(NodeId origin_id, const CatalogKey& key) const {
  std::vector<CatalogEntry> entries;
  std::vector<CatalogEntry> superseded_entries;
  const auto collect_entries = [&](const NameState& name) {
    for (const auto& [entry_origin_id, entry] : name.entries) {
      if (entry_origin_id != origin_id) continue;
      const bool is_current =
          entry.ballot || std::ranges::count(name.records.get_records(), entry.record) > 0;
      (is_current ? entries : superseded_entries).push_back(entry);
    }
    return true;
  };
  if (const auto* name = std::get_if<std::string>(&key)) {
    collect_entries(get_name(*name));
  } else if (const auto* content_id = std::get_if<ContentId>(&key)) {
    visit_manifests(*content_id,
                    [&](const auto& manifest) { return collect_entries(get_name(manifest->name)); });
  }
  std::ranges::move(superseded_entries, std::back_inserter(entries));
  return entries;
}

std::set<ContentId> Catalog::take_revoked_contents() {
  std::erase_if(revocation_candidates_,
                [this](const ContentId& content_id) { return find_manifest(content_id) != nullptr; });
  return std::exchange(revocation_candidates_, {});
}

std::vector<std::shared_ptr<const Manifest>> Catalog::resolve_reference(
    const ContentReference& reference) const {
  const RecordSet& records = get_records(reference.name);
  return rankcast::resolve_reference(reference, records, get_records(records.follow_channel(reference).name));
}

std::vector<std::string> Catalog::list_channels(const std::string& target_name) const {
  std::vector<std::string> channel_names;
  for (auto item = channels_by_target_.lower_bound({target_name, {}});
       item != channels_by_target_.end() && item->first == target_name; ++item) {
    if (!resolve_reference({std::string(item->second)}).empty()) channel_names.emplace_back(item->second);
  }
  return channel_names;
}

std::vector<RecordPointer> Catalog::list_records_missing_from(std::span<const NodeId> origin_ids) const {
  std::vector<RecordPointer> records;
  for (const auto& [name, state] : names_) {
    if (state.entries.empty()) continue;
    for (const RecordPointer& record : state.records.get_records()) {
      const auto has_record = [&](const StoredEntry& stored) {
        return stored.entry.record == record && std::ranges::count(origin_ids, stored.origin_id) > 0;
      };
      if (std::ranges::none_of(state.entries, has_record)) records.push_back(record);
    }
  }
  return records;
}

bool Catalog::has_logged_record(std::string_view name, std::span<const NodeId> origin_ids,
                                const std::function<bool(const NameRecord&)>& predicate) const {
  return std::ranges::any_of(get_name(name).entries, [&](const StoredEntry& stored) {
    return !stored.entry.ballot && std::ranges::count(origin_ids, stored.origin_id) > 0 &&
           predicate(*stored.entry.record);
  });
}

std::optional<uint64_t> Catalog::find_record_version(NodeId origin_id, std::string_view name) const {
  const NameState& state = get_name(name);
  for (const auto& [entry_origin_id, entry] : state.entries) {
    if (entry_origin_id == origin_id && !entry.ballot &&
        entry.record->sequence_number == state.records.get_sequence_number())
      return entry.version;
  }
  return std::nullopt;
}

std::optional<std::pair<std::string_view, uint64_t>> Catalog::find_next_entry(NodeId origin_id,
                                                                              uint64_t after_version) const {
  const Log& log = logs_.at(origin_id);
  const auto next = log.names_by_version.upper_bound(after_version);
  if (next == log.names_by_version.end()) return std::nullopt;
  return {{next->second->first, next->first}};
}

std::optional<Vote> Catalog::find_pending_vote(std::string_view name) const {
  const NameState& state = get_name(name);
  std::optional<Vote> highest;
  for (const auto& [origin_id, entry] : state.entries) {
    if (!entry.ballot || !is_slot_open(entry.record->sequence_number, state.records.get_sequence_number()))
      continue;
    Vote vote{*entry.ballot, *entry.record};
    if (!highest || vote.takes_precedence_over(*highest)) highest = std::move(vote);
  }
  return highest;
}

std::shared_ptr<const Manifest> Catalog::find_manifest(const ContentId& content_id) const {
  std::shared_ptr<const Manifest> trusted_manifest;
  visit_manifests(content_id, [&](const auto& manifest) {
    if (is_trusted(*manifest)) trusted_manifest = manifest;
    return trusted_manifest == nullptr;
  });
  return trusted_manifest;
}

std::shared_ptr<const Manifest> Catalog::find_named_manifest(const ContentId& content_id) const {
  std::shared_ptr<const Manifest> named_manifest;
  visit_manifests(content_id, [&](const auto& manifest) {
    if (!manifest->is_alias() && is_trusted(*manifest)) named_manifest = manifest;
    return named_manifest == nullptr;
  });
  return named_manifest;
}

bool Catalog::is_generation_withdrawn(const GenerationKey& key) const {
  bool is_withdrawn = false;
  visit_manifests(key.content_id, [&](const auto& manifest) {
    if (!is_trusted(*manifest)) return true;
    is_withdrawn = manifest->omits_generation(key.index);
    return is_withdrawn;
  });
  return is_withdrawn;
}

GenerationSet Catalog::get_published_generations(const ContentId& content_id) const {
  GenerationSet generations;
  visit_manifests(content_id, [&](const auto& manifest) {
    if (is_trusted(*manifest)) generations.add_ranges(manifest->get_generations().get_ranges());
    return true;
  });
  return generations;
}

std::vector<NodeId> Catalog::find_holders(const ContentId& content_id) const {
  std::vector<NodeId> holders;
  visit_manifests(content_id, [&](const auto& manifest) {
    if (!is_trusted(*manifest)) return true;
    for (const NodeId origin_id : find_holders(*manifest)) {
      if (std::ranges::count(holders, origin_id) == 0) holders.push_back(origin_id);
    }
    return holders.size() < logs_.size();
  });
  return holders;
}

std::vector<NodeId> Catalog::find_complete_holders(const ContentId& content_id) const {
  std::set<NodeId> holders;
  std::map<NodeId, size_t> held_alias_counts;
  size_t alias_count = 0;
  visit_manifests(content_id, [&](const auto& manifest) {
    if (!is_trusted(*manifest)) return true;
    if (manifest->is_alias()) ++alias_count;
    for (const NodeId origin_id : find_holders(*manifest)) {
      if (manifest->is_alias()) {
        ++held_alias_counts[origin_id];
      } else {
        holders.insert(origin_id);
      }
    }
    return holders.size() < logs_.size();
  });
  if (!holders.empty()) return {holders.begin(), holders.end()};
  std::vector<NodeId> alias_holders;
  for (const auto& [origin_id, held_count] : held_alias_counts) {
    if (held_count == alias_count) alias_holders.push_back(origin_id);
  }
  return alias_holders;
}

std::vector<NodeId> Catalog::find_holders(const Manifest& manifest) const {
  std::vector<NodeId> holders;
  for (const auto& [origin_id, entry] : get_name(manifest.name).entries) {
    if (entry.state == HoldingState::kHeld && !entry.ballot && entry.record->has_content(manifest.content_id))
      holders.push_back(origin_id);
  }
  return holders;
}

bool Catalog::is_lost_delta(const Manifest& manifest) const {
  if (manifest.is_alias() || !parse_alias_owner(manifest.name)) return false;
  std::set<NodeId> origin_ids;
  for (const auto& [origin_id, entry] : get_name(manifest.name).entries) {
    if (entry.ballot || voters_.is_retired(origin_id) || !entry.record->has_content(manifest.content_id))
      continue;
    if (entry.state != HoldingState::kAbsent) return false;
    origin_ids.insert(origin_id);
  }
  return voters_.is_majority(origin_ids);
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

bool Catalog::has_only_untrusted_publications() const {
  return !names_by_content_.empty() && std::ranges::none_of(names_by_content_, [this](const auto& item) {
    return is_trusted(*get_records(item.second).find_manifest({std::string(item.second), item.first}));
  });
}

const Catalog::NameState& Catalog::get_name(std::string_view name) const {
  static const NameState kUnknownName;
  const auto iterator = names_.find(name);
  return iterator == names_.end() ? kUnknownName : iterator->second;
}

void Catalog::visit_manifests(
    const ContentId& content_id,
    const std::function<bool(const std::shared_ptr<const Manifest>&)>& visit) const {
  for (auto iterator = names_by_content_.lower_bound({content_id, {}});
       iterator != names_by_content_.end() && iterator->first == content_id; ++iterator) {
    for (const RecordPointer& record : get_records(iterator->second).get_records()) {
      if (record->has_content(content_id) && !visit(share_manifest(record))) return;
    }
  }
}

bool Catalog::intern_record(CatalogEntry& entry, SignatureCheck check) {
  const NameState& name = get_name(entry.record->get_name());
  const auto share_if_equal = [&](const RecordPointer& other, bool is_vote) {
    if (is_vote != entry.ballot.has_value() || *other != *entry.record) return false;
    entry.record = other;
    return true;
  };
  for (const RecordPointer& record : name.records.get_records()) {
    if (share_if_equal(record, false)) return true;
  }
  for (const StoredEntry& other : name.entries) {
    if (share_if_equal(other.entry.record, other.entry.ballot.has_value())) return true;
  }
  if (check == SignatureCheck::kDone) return true;
  ++counters_.signature_checks;
  if (has_valid_signatures(*entry.record, entry.ballot ? RecordStage::kProposed : RecordStage::kCommitted))
    return true;
  ++counters_.invalid_signatures;
  return false;
}

void Catalog::add_record(NameMap::iterator name, const RecordPointer& record) {
  RecordSet& records = name->second.records;
  if (records.covers_record(*record)) return;
  note_change(name);
  remove_from_indexes(name);
  records.add_record(record);
  for (const auto& manifest : records.list_manifests()) {
    names_by_content_.emplace(manifest->content_id, name->first);
    update_access_policy(manifest->content_id);
  }
  if (const ChannelPointer* pointer = records.find_channel_pointer())
    channels_by_target_.emplace(pointer->target.name, name->first);
}

void Catalog::drop_record(const NameRecord& record, std::span<const NodeId> origin_ids) {
  const auto name = names_.find(record.get_name());
  if (name == names_.end()) return;
  RecordSet logged_records;
  for (const auto& [origin_id, entry] : name->second.entries) {
    if (!entry.ballot && std::ranges::count(origin_ids, origin_id) > 0)
      logged_records.add_record(entry.record);
  }
  const auto is_dropped = [&](const RecordPointer& current) { return *current == record; };
  if (logged_records.covers_record(record) ||
      std::ranges::none_of(name->second.records.get_records(), is_dropped))
    return;
  note_change(name);
  remove_from_indexes(name);
  name->second.records = {};
  for (const RecordPointer& logged_record : logged_records.get_records()) add_record(name, logged_record);
  ++revision_;
}

void Catalog::remove_from_indexes(NameMap::iterator name) {
  for (const auto& manifest : name->second.records.list_manifests()) {
    names_by_content_.erase({manifest->content_id, name->first});
    update_access_policy(manifest->content_id);
  }
  if (const ChannelPointer* pointer = name->second.records.find_channel_pointer())
    channels_by_target_.erase({pointer->target.name, name->first});
}

// A key that only the origins reject stops the service of a content elsewhere, and must not lift a
// restriction.
void Catalog::update_access_policy(const ContentId& content_id) {
  if (!access_policy_->is_active()) return;
  AccessPolicy::Manifests manifests;
  visit_manifests(content_id, [&](const auto& manifest) {
    const bool is_restricted = trust_store_.find_restriction(manifest->name) != nullptr;
    if (is_restricted ? trust_store_.is_key_trusted(manifest->publisher_key, manifest->name)
                      : is_trusted(*manifest))
      manifests.push_back(manifest);
    return true;
  });
  access_policy_->set_manifests(content_id, std::move(manifests));
}

bool Catalog::has_untrusted_entry(const NameState& name) {
  return std::ranges::any_of(
      name.entries, [](const StoredEntry& stored) { return stored.entry.state == HoldingState::kUntrusted; });
}

void Catalog::note_change(NameMap::const_iterator name) {
  changed_names_.insert(name->first);
  for (const auto& manifest : name->second.records.list_manifests()) {
    if (is_trusted(*manifest)) revocation_candidates_.insert(manifest->content_id);
  }
}

}  // namespace rankcast
