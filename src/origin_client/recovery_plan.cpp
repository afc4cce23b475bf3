#include "origin_client/recovery_plan.hpp"

#include "content/migrated_records.hpp"
#include "names/record_heads.hpp"

namespace rankcast {
namespace {

std::optional<uint64_t> find_release_time(const NameRecord& record) {
  const Manifest* manifest = record.get_manifest();
  return manifest != nullptr && manifest->is_embargoed() ? manifest->get_scheduled_time() : std::nullopt;
}

enum class TargetState : uint8_t { kPublished, kWithdrawn, kLost };

struct NameState {
  const NameEvidence* evidence = nullptr;

  /// NameEvidence::list_candidates(), without the routers' loss markers of the record that follows them.
  std::vector<RecordPointer> records;
  bool has_loss_marker = false;
  bool is_signed = false;  ///< False if the latest record is migrated or not trusted, or if nothing is known.
  bool is_content_lost = false;
  uint64_t new_number = 0;          ///< Of the latest record, if it returns.
  uint64_t replacement_number = 0;  ///< Of any other new record.

  [[nodiscard]] RecordPointer find_latest_record() const {
    return records.empty() ? nullptr : records.front();
  }
  [[nodiscard]] const Manifest* find_manifest() const {
    return records.empty() ? nullptr : records.front()->get_manifest();
  }

  /// Returns the latest record or else, for a name without one, its vote or its switch.
  [[nodiscard]] RecordPointer find_any_record() const {
    if (!records.empty()) return records.front();
    const RecordPointer proposal = evidence->proposals.find_current_record();
    return proposal ? proposal : evidence->switch_records.find_current_record();
  }
};

class RecoveryPlanner {
 public:
  RecoveryPlanner(const RecoveryEvidence& evidence, uint64_t epoch, uint64_t unix_time,
                  std::span<const PrivateKey> private_keys)
      : unix_time_(unix_time), plan_{.epoch = epoch} {
    for (const PrivateKey& private_key : private_keys)
      private_keys_.emplace(derive_public_key(private_key).bytes, private_key);
    for (const auto& [name, name_evidence] : evidence.get_names()) names_[name] = make_state(name_evidence);
  }

  Result<RecoveryPlan> make_plan() && {
    mark_lost_contents();
    for (const auto& [name, state] : names_) RANKCAST_RETURN_IF_ERROR(plan_name(name, state));
    return std::move(plan_);
  }

 private:
  [[nodiscard]] NameState make_state(const NameEvidence& evidence) const {
    NameState state{.evidence = &evidence, .records = evidence.list_candidates()};
    const auto is_marked = [&](const RecordPointer& lost) {
      return is_loss_marker(*state.records.front(), *lost);
    };
    while (std::ranges::any_of(state.records, is_marked)) {
      state.records.erase(state.records.begin());
      state.has_loss_marker = true;
    }
    const RecordPointer record = state.find_any_record();
    if (!record) return state;
    state.is_signed = !is_migrated(*record) && evidence.is_trusted(*record);
    state.new_number = record->sequence_number;
    if (!state.is_signed) return state;
    // The new record includes every other one, which shows each router that the recovery has seen its report.
    NameRecord repeat = *record;
    repeat.sequence_number = (plan_.epoch * kSlotsPerEpoch) + get_slot(record->sequence_number);
    bool includes_all = true;
    uint64_t last_number = record->sequence_number;
    for (const auto& records : {state.records, evidence.reported_records}) {
      for (const RecordPointer& other : records) {
        includes_all &= includes_change(repeat, *other);
        if (std::is_gt(compare_slots(other->sequence_number, last_number)))
          last_number = other->sequence_number;
      }
    }
    state.replacement_number = (plan_.epoch * kSlotsPerEpoch) + get_slot(last_number + 1);
    state.new_number = includes_all ? repeat.sequence_number : state.replacement_number;
    return state;
  }

  /// A version needs its own content and that of its aliases. Its aliases and deltas are lost with it.
  void mark_lost_contents() {
    std::vector<std::pair<NameState*, ContentReference>> parts;
    for (auto& [name, state] : names_) {
      const Manifest* manifest = state.is_signed ? state.find_manifest() : nullptr;
      if (manifest == nullptr) continue;
      state.is_content_lost = !state.evidence->has_content(manifest->content_id);
      if (const Result<ContentReference> owner = parse_alias_owner(name)) parts.emplace_back(&state, *owner);
    }
    for (const auto& [part, owner] : parts) {
      NameState* version = find_publication(owner);
      if (version != nullptr && version->is_signed && part->is_content_lost &&
          part->find_manifest()->is_alias())
        version->is_content_lost = true;
    }
    // See "Rollback deltas" in docs/tree-format.md.
    std::set<uint64_t> embargoed_timestamps;
    for (const auto& [name, state] : names_) {
      if (state.is_content_lost && state.find_manifest()->is_embargoed())
        embargoed_timestamps.insert({state.find_manifest()->timestamp, state.find_manifest()->timestamp + 2});
    }
    for (const auto& [part, owner] : parts) {
      const NameState* version = find_publication(owner);
      const Manifest& manifest = *part->find_manifest();
      const bool is_stored = part->evidence->stored_records.find_manifest(get_reference(manifest)) != nullptr;
      // A publish commits the aliases first, and its repeat completes it.
      part->is_content_lost |=
          (version != nullptr ? version->is_content_lost : !is_stored || part->has_loss_marker) ||
          (!manifest.is_alias() && embargoed_timestamps.contains(manifest.timestamp));
    }
  }

  /// Returns nullptr unless the latest records of the name have that content.
  NameState* find_publication(const ContentReference& reference) {
    const auto found = names_.find(reference.name);
    return found != names_.end() && has_publication(found->second, reference) ? &found->second : nullptr;
  }

  static bool has_publication(const NameState& state, const ContentReference& reference) {
    if (state.records.empty()) return false;
    return is_migrated(*state.records.front())
               ? state.evidence->stored_records.find_manifest(reference) != nullptr
               : state.records.front()->has_content(*reference.content_id);
  }

  [[nodiscard]] TargetState get_target_state(const ChannelPointer& pointer) const {
    const auto found = names_.find(pointer.target.name);
    if (found == names_.end() || found->second.records.empty()) return TargetState::kLost;
    const NameState& target = found->second;
    const NameRecord& latest = *target.records.front();
    if (!has_publication(target, pointer.target)) {
      return latest.sequence_number < pointer.target_sequence_number ? TargetState::kLost
                                                                     : TargetState::kWithdrawn;
    }
    const auto precedes_pointer = [&](const RecordPointer& record) {
      return is_same_change(*record, latest) &&
             get_epoch(record->sequence_number) <= get_epoch(pointer.target_sequence_number);
    };
    if (std::ranges::none_of(target.records, precedes_pointer)) return TargetState::kWithdrawn;
    return target.is_content_lost ? TargetState::kLost : TargetState::kPublished;
  }

  /// A pointer that an earlier recovery has replaced by a loss marker stays lost until its target returns. A
  /// later change of that target withdraws no channel, because the channel did not point to it then.
  [[nodiscard]] bool has_lost_target(const NameState& state, const NameRecord& record) const {
    const ChannelPointer* pointer = record.get_channel_pointer();
    if (pointer == nullptr) return false;
    const TargetState target_state = get_target_state(*pointer);
    if (target_state != TargetState::kWithdrawn) return target_state == TargetState::kLost;
    return std::ranges::any_of(state.evidence->list_candidates(),
                               [&](const RecordPointer& other) { return is_loss_marker(*other, record); });
  }

  /// Returns the last record of the channel that has not lost its target, if that target is published.
  [[nodiscard]] RecordPointer find_earlier_pointer(const NameState& state) const {
    std::vector<RecordPointer> records = state.evidence->list_candidates();
    std::ranges::copy_if(
        state.evidence->channel_history, std::back_inserter(records),
        [&](const RecordPointer& record) { return supersedes(*state.records.back(), *record); });
    const auto record = std::ranges::find_if(
        records, [&](const RecordPointer& other) { return !has_lost_target(state, *other); });
    const ChannelPointer* pointer = record == records.end() ? nullptr : (*record)->get_channel_pointer();
    return pointer != nullptr && state.evidence->is_trusted(**record) &&
                   get_target_state(*pointer) == TargetState::kPublished
               ? *record
               : nullptr;
  }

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

  [[nodiscard]] Result<NameRecord> sign_record(const NameRecord& record, uint64_t sequence_number,
                                               bool keeps_release_time = true) const {
    return find_private_key(record).map([&](const PrivateKey& private_key) {
      NameChange change = record.change;
      if (auto* pointer = std::get_if<ChannelPointer>(&change)) {
        // Any other pointer keeps an earlier epoch than its target, and so stays withdrawn.
        if (get_target_state(*pointer) == TargetState::kPublished)
          pointer->target_sequence_number = names_.at(pointer->target.name).new_number;
        *pointer = sign_channel_pointer(*pointer, private_key);
      }
      if (auto* manifest = std::get_if<Manifest>(&change); manifest != nullptr && !keeps_release_time) {
        manifest->embargo->release_time.reset();
        *manifest = sign_manifest(*manifest, private_key);
      }
      return sign_name_record(sequence_number, std::move(change), RecordStage::kCommitted, private_key);
    });
  }

  /// Returns the new record of a name that has lost its latest change, or that has only a vote or a switch.
  [[nodiscard]] Result<NameRecord> sign_replacement(const NameState& state) const {
    const RecordPointer lost = state.find_any_record();
    if (const RecordPointer earlier = lost->get_channel_pointer() != nullptr && !state.records.empty()
                                          ? find_earlier_pointer(state)
                                          : nullptr) {
      NameRecord record = *earlier;
      std::get<ChannelPointer>(record.change).timestamp = get_loss_marker_timestamp(*lost);
      return sign_record(record, state.replacement_number);
    }
    ContentReference reference{lost->get_name()};
    if (state.records.empty()) reference.content_id = kNoContentId;
    return find_private_key(*lost).map([&](const PrivateKey& private_key) {
      return sign_name_record(state.replacement_number,
                              make_tombstone(reference, get_loss_marker_timestamp(*lost), private_key),
                              RecordStage::kCommitted, private_key);
    });
  }

  Result<NameRecord> sign_latest_record(const NameState& state, bool may_be_postponed) {
    const RecordPointer record = state.records.front();
    if (state.has_loss_marker || record != state.evidence->stored_records.find_current_record())
      plan_.imported_records.push_back(record);
    const std::optional<uint64_t> release_time = find_release_time(*record);
    // Its release would follow at once and for good, although a lost change may have postponed it.
    const bool is_overdue = release_time && (*release_time <= unix_time_ || may_be_postponed);
    if (release_time) (is_overdue ? plan_.overdue_releases : plan_.scheduled_releases).push_back(record);
    return sign_record(*record, state.new_number, !is_overdue);
  }

  Result<> plan_name(const std::string& name, const NameState& state) {
    const NameEvidence& evidence = *state.evidence;
    const RecordPointer latest = state.find_latest_record();
    const auto overruled = std::ranges::find_if(evidence.reported_records, [&](const RecordPointer& record) {
      return !evidence.is_trusted(*record) &&
             (!latest || (supersedes(*record, *latest) && !is_loss_marker(*record, *latest)));
    });
    const bool has_untrusted_report = overruled != evidence.reported_records.end();
    if (!state.is_signed) {
      if (has_untrusted_report || (latest && !is_migrated(*latest))) plan_.untrusted_names.push_back(name);
      return {};
    }
    if (has_untrusted_report) plan_.overruled_records.push_back(*overruled);
    if (latest)
      std::ranges::move(evidence.list_missed_records(latest), std::back_inserter(plan_.missed_records));

    const bool is_lost = latest && (state.is_content_lost || has_lost_target(state, *latest));
    const RecordPointer proposal = evidence.proposals.find_current_record();
    const bool has_open_vote =
        proposal && (!latest || is_slot_open(proposal->sequence_number, latest->sequence_number));
    if (is_lost || has_open_vote) plan_.lost_records.push_back(is_lost ? latest : proposal);
    Result<NameRecord> record = is_lost || !latest
                                    ? sign_replacement(state)
                                    : sign_latest_record(state, has_untrusted_report || has_open_vote);
    RANKCAST_RETURN_IF_ERROR(record);
    const uint64_t switch_number = record->sequence_number + 1;
    auto& records = record->get_channel_pointer() != nullptr ? plan_.channel_records : plan_.other_records;
    records.push_back({std::move(*record), evidence.stored_records.get_sequence_number()});
    return plan_switch(state, switch_number, has_untrusted_report);
  }

  /// Any later change of the channel cancels the switch, whether that change is imported, lost or not
  /// trusted.
  Result<> plan_switch(const NameState& state, uint64_t sequence_number, bool has_untrusted_report) {
    const NameEvidence& evidence = *state.evidence;
    const RecordPointer scheduled = evidence.switch_records.find_current_record();
    if (!scheduled || evidence.stored_records.covers_record(*scheduled)) return {};
    const RecordPointer latest = state.find_latest_record();
    const RecordPointer stored = evidence.stored_records.find_current_record();
    if (latest && is_same_change(*latest, *scheduled)) return {};  // The origins have made the switch.
    const bool has_later_change = has_untrusted_report || (latest && supersedes(*latest, *scheduled) &&
                                                           !(stored && is_same_change(*latest, *stored)));
    if (has_later_change || !evidence.is_trusted(*scheduled) ||
        get_target_state(*scheduled->get_channel_pointer()) != TargetState::kPublished) {
      plan_.cancelled_switches.push_back(scheduled);
      return {};
    }
    Result<NameRecord> signed_switch = sign_record(*scheduled, sequence_number);
    RANKCAST_RETURN_IF_ERROR(signed_switch);
    plan_.switches.push_back(std::move(*signed_switch));
    return {};
  }

  uint64_t unix_time_;
  std::map<std::array<uint8_t, kKeyBytes>, PrivateKey> private_keys_;
  std::map<std::string, NameState> names_;
  RecoveryPlan plan_;
};

}  // namespace

Result<RecoveryPlan> plan_recovery(const RecoveryEvidence& evidence, uint64_t epoch, uint64_t unix_time,
                                   std::span<const PrivateKey> private_keys) {
  return RecoveryPlanner(evidence, epoch, unix_time, private_keys).make_plan();
}

}  // namespace rankcast
