#include "origin_client/recovery_plan.hpp"

#include "content/migrated_records.hpp"

namespace rankcast {
namespace {

std::optional<ContentReference> get_channel_target(const RecordPointer& record) {
  const ChannelPointer* pointer = record ? record->get_channel_pointer() : nullptr;
  return pointer != nullptr ? std::optional(pointer->target) : std::nullopt;
}

std::optional<uint64_t> find_release_time(const NameRecord& record) {
  const Manifest* manifest = record.get_manifest();
  return manifest != nullptr && manifest->is_embargoed() ? manifest->get_scheduled_time() : std::nullopt;
}

bool has_withdrawn_content(const NameRecord& record) {
  return std::holds_alternative<Tombstone>(record.change) &&
         record.get_reference().content_id != kNoContentId;
}

class RecoveryPlanner {
 public:
  RecoveryPlanner(const RecoveryEvidence& evidence, uint64_t epoch, uint64_t unix_time,
                  std::span<const PrivateKey> private_keys)
      : names_(&evidence.get_names()), unix_time_(unix_time), plan_{.epoch = epoch} {
    for (const PrivateKey& private_key : private_keys)
      private_keys_.emplace(derive_public_key(private_key).bytes, private_key);
  }

  Result<RecoveryPlan> make_plan() && {
    for (const auto& [name, evidence] : *names_) chosen_records_[name] = evidence.stored_records;
    // Channels and the parts of a version depend on the outcome of other names.
    for (const bool is_dependent : {false, true}) {
      for (const auto& [name, evidence] : *names_) {
        const RecordPointer record = evidence.reported_records.find_current_record();
        if (record && is_dependent == (record->get_channel_pointer() != nullptr || parse_alias_owner(name)))
          RANKCAST_RETURN_IF_ERROR(import_record(evidence, record));
      }
    }
    for (const auto& [name, evidence] : *names_) RANKCAST_RETURN_IF_ERROR(sign_name(name, evidence));
    order_other_records();
    return std::move(plan_);
  }

 private:
  /// An origin could forge any record of a key that the operator does not have.
  [[nodiscard]] Result<PrivateKey> find_private_key(const NameRecord& record) const {
    for (const PublicKey& key : {record.get_ordering_key(), record.get_publisher_key()}) {
      if (!private_keys_.contains(key.bytes)) {
        return make_error(ErrorCode::kUntrusted, "no --key is the key {}, which has signed the record of {}",
                          format_hex(key.bytes), record.get_name());
      }
    }
    return private_keys_.at(record.get_publisher_key().bytes);
  }

  [[nodiscard]] const RecordSet& get_chosen_records(const std::string& name) const {
    static const RecordSet kNoRecords;
    const auto found = chosen_records_.find(name);
    return found == chosen_records_.end() ? kNoRecords : found->second;
  }

  [[nodiscard]] bool has_published_target(const ChannelPointer& pointer) const {
    const RecordSet& records = get_chosen_records(pointer.target.name);
    return records.find_manifest(pointer.target) && !records.is_republished_after(pointer);
  }

  [[nodiscard]] bool can_return(const NameEvidence& evidence, const NameRecord& record) const {
    if (const ChannelPointer* pointer = record.get_channel_pointer()) return has_published_target(*pointer);
    const Manifest* manifest = record.get_manifest();
    if (manifest == nullptr || evidence.stored_records.find_manifest(record.get_reference())) return true;
    const Result<ContentReference> owner = parse_alias_owner(manifest->name);
    return evidence.held_content_ids.contains(manifest->content_id) &&
           (owner ? get_chosen_records(owner->name).find_manifest(*owner) != nullptr
                  : !has_lost_alias(*manifest));
  }

  /// Returns whether no origin has some of the data that `version` reuses from its bases.
  [[nodiscard]] bool has_lost_alias(const Manifest& version) const {
    const std::string prefix = version.name + '/';
    for (auto item = names_->lower_bound(prefix); item != names_->end() && item->first.starts_with(prefix);
         ++item) {
      const auto alias = item->second.reported_records.find_manifest({item->first});
      if (alias && alias->is_alias() && parse_alias_owner(alias->name) == get_reference(version) &&
          !item->second.held_content_ids.contains(alias->content_id))
        return true;
    }
    return false;
  }

  Result<> import_record(const NameEvidence& evidence, const RecordPointer& record) {
    if (!evidence.trusted_signatures.contains(record->signature) ||
        evidence.stored_records.covers_record(*record))
      return {};
    const Result<PrivateKey> private_key = find_private_key(*record);
    RANKCAST_RETURN_IF_ERROR(private_key);
    RecordPointer imported = record;
    if (!can_return(evidence, *record)) {
      plan_.lost_records.push_back(record);
      const bool is_channel_switch = record->get_channel_pointer() != nullptr;
      if (is_channel_switch && !evidence.stored_records.is_published()) return {};
      if (!evidence.stored_records.is_published() &&
          evidence.stored_records.find_channel_pointer() == nullptr)
        return {};
      // Only an unpublish can have freed the name for that record.
      const uint64_t timestamp =
          std::visit([](const auto& change) { return change.timestamp; }, record->change);
      imported = std::make_shared<const NameRecord>(sign_name_record(
          record->sequence_number, make_tombstone({record->get_name()}, timestamp, *private_key),
          RecordStage::kCommitted, *private_key));
    }
    RecordSet& records = chosen_records_[record->get_name()] = {};
    records.add_record(imported);
    imported_names_.insert(record->get_name());
    plan_.imported_records.push_back(imported);
    return {};
  }

  /// Returns the sequence number of the name's record after the recovery.
  [[nodiscard]] uint64_t get_new_number(const std::string& name) const {
    const RecordPointer record = get_chosen_records(name).find_current_record();
    const bool is_signed_again =
        !is_migrated(*record) &&
        (imported_names_.contains(name) || names_->at(name).trusted_signatures.contains(record->signature));
    return is_signed_again ? (plan_.epoch * kSlotsPerEpoch) + get_slot(record->sequence_number + 1)
                           : record->sequence_number;
  }

  /// Its release would follow at once and for good, although a lost change may have postponed it.
  [[nodiscard]] bool is_overdue(const NameRecord& record) const {
    return find_release_time(record).value_or(UINT64_MAX) <= unix_time_;
  }

  [[nodiscard]] Result<NameRecord> sign_record(const NameRecord& record, uint64_t sequence_number) const {
    return find_private_key(record).map([&](const PrivateKey& private_key) {
      NameChange change = record.change;
      // Any other pointer keeps an earlier epoch than its target, and so stays withdrawn.
      if (auto* pointer = std::get_if<ChannelPointer>(&change);
          pointer != nullptr && has_published_target(*pointer)) {
        pointer->target_sequence_number = get_new_number(pointer->target.name);
        *pointer = sign_channel_pointer(*pointer, private_key);
      }
      if (auto* manifest = std::get_if<Manifest>(&change); manifest != nullptr && is_overdue(record)) {
        manifest->embargo->release_time.reset();
        *manifest = sign_manifest(*manifest, private_key);
      }
      return sign_name_record(sequence_number, std::move(change), RecordStage::kCommitted, private_key);
    });
  }

  /// A repeat of `channel set --at-release` also repeats the channel's record, so a record with the same
  /// target cancels the switch only after the release. The switch has then been made and reverted, or
  /// cancelled.
  [[nodiscard]] RecordPointer find_open_switch(const NameEvidence& evidence,
                                               const RecordPointer& record) const {
    const RecordPointer scheduled = evidence.switch_records.find_current_record();
    const RecordPointer stored = evidence.stored_records.find_current_record();
    const bool is_open = scheduled && evidence.trusted_signatures.contains(scheduled->signature) &&
                         !evidence.stored_records.covers_record(*scheduled) &&
                         has_published_target(*scheduled->get_channel_pointer());
    if (!is_open) return nullptr;
    const ContentReference& target = scheduled->get_channel_pointer()->target;
    const bool is_cancelled =
        record != stored && (get_channel_target(record) != get_channel_target(stored) ||
                             record->get_manifest() != nullptr || has_withdrawn_content(*record) ||
                             !get_chosen_records(target.name).find_manifest(target)->is_embargoed());
    return is_cancelled ? nullptr : scheduled;
  }

  /// An origin deletes a content with the last record that names it. A record that replaces a stored manifest
  /// therefore follows the records that need its content. Those of a cycle stay adjacent.
  void order_other_records() {
    for (std::span<NameRecord> pending = plan_.other_records; !pending.empty();) {
      std::set<ContentId> needed_ids;
      for (const NameRecord& record : pending) {
        if (record.get_manifest() != nullptr) needed_ids.insert(record.get_manifest()->content_id);
      }
      const auto deferred = std::ranges::stable_partition(pending, [&](const NameRecord& record) {
        return std::ranges::none_of(
            names_->at(record.get_name()).stored_records.list_manifests(), [&](const auto& stored) {
              return !record.has_content(stored->content_id) && needed_ids.contains(stored->content_id);
            });
      });
      if (deferred.size() == pending.size()) return;
      pending = pending.last(deferred.size());
    }
  }

  Result<> sign_name(const std::string& name, const NameEvidence& evidence) {
    const RecordPointer record = get_chosen_records(name).find_current_record();
    if (!record || is_migrated(*record)) return {};
    const uint64_t sequence_number = get_new_number(name);
    if (sequence_number == record->sequence_number) {
      plan_.untrusted_names.push_back(name);
      return {};
    }
    Result<NameRecord> signed_record = sign_record(*record, sequence_number);
    RANKCAST_RETURN_IF_ERROR(signed_record);
    const bool is_channel =
        record->get_channel_pointer() != nullptr && !evidence.stored_records.is_published();
    (is_channel ? plan_.channel_records : plan_.other_records).push_back(std::move(*signed_record));
    if (find_release_time(*record))
      (is_overdue(*record) ? plan_.overdue_releases : plan_.scheduled_releases).push_back(record);
    if (const RecordPointer scheduled = find_open_switch(evidence, record)) {
      Result<NameRecord> signed_switch = sign_record(*scheduled, sequence_number + 1);
      RANKCAST_RETURN_IF_ERROR(signed_switch);
      plan_.switches.push_back(std::move(*signed_switch));
    }
    return {};
  }

  const std::map<std::string, NameEvidence>* names_;
  uint64_t unix_time_;
  std::map<std::array<uint8_t, kKeyBytes>, PrivateKey> private_keys_;
  std::map<std::string, RecordSet> chosen_records_;
  std::set<std::string> imported_names_;
  RecoveryPlan plan_;
};

}  // namespace

void RecoveryEvidence::add_row(const RecoveryRow& row) {
  NameEvidence& name = names_[row.record.get_name()];
  const std::array record_sets{&name.stored_records, &name.switch_records, &name.reported_records};
  RecordSet& records = *record_sets.at(static_cast<size_t>(row.source));
  if (!records.covers_record(row.record)) {
    if (!has_valid_signatures(row.record, RecordStage::kCommitted)) return;
    records.add_record(std::make_shared<const NameRecord>(row.record));
    if (row.is_trusted) highest_epoch_ = std::max(highest_epoch_, get_epoch(row.record.sequence_number));
  }
  if (row.is_trusted) name.trusted_signatures.insert(row.record.signature);
  if (row.has_content && row.record.get_manifest() != nullptr)
    name.held_content_ids.insert(row.record.get_manifest()->content_id);
}

bool RecoveryEvidence::has_stored_record() const {
  return std::ranges::any_of(
      names_, [](const auto& item) { return !item.second.stored_records.get_records().empty(); });
}

RecordPointer RecoveryEvidence::find_missing_record(uint64_t min_epoch) const {
  for (const auto& [name, evidence] : names_) {
    RecordPointer record = evidence.reported_records.find_current_record();
    if (record && get_epoch(record->sequence_number) >= min_epoch &&
        evidence.trusted_signatures.contains(record->signature) &&
        !evidence.stored_records.covers_record(*record))
      return record;
  }
  return nullptr;
}

Result<RecoveryPlan> plan_recovery(const RecoveryEvidence& evidence, uint64_t epoch, uint64_t unix_time,
                                   std::span<const PrivateKey> private_keys) {
  return RecoveryPlanner(evidence, epoch, unix_time, private_keys).make_plan();
}

}  // namespace rankcast
