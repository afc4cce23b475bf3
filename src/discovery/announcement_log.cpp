#include "discovery/announcement_log.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxAnnouncements = 32'768;

/// Forged announcements can fill only this much of the log, because later ones are verified on arrival.
constexpr size_t kMaxUnverifiedAnnouncements = kMaxAnnouncements / 2;

constexpr Duration kExpiryCheckInterval = 10s;

}  // namespace

void AnnouncementLog::add_announcement(TimePoint now, const AnnouncementPointer& announcement,
                                       std::optional<FaceId> source_face_id) {
  const AnnouncerId announcer_id = announcement->get_claim().get_announcer_id();
  if (entries_.size() >= kMaxAnnouncements && withdrawn_count_ > 0) remove_entries(&Entry::is_withdrawn);
  const Entry* previous = find_entry(announcer_id);
  if (previous != nullptr) {
    const Announcement& known = previous->announcement->get_announcement();
    const Announcement& received = announcement->get_announcement();
    const bool is_copy = received.claim == known.claim && received.validator == known.validator;
    if (is_copy && !previous->validator_id) entries_.at(announcer_id).validator_id = received.validator_id;
    if (is_copy || (received.claim.sequence_number <= known.claim.sequence_number &&
                    previous->announcement->is_valid())) {
      // The sender has missed the withdrawal, so that is flooded again.
      if (previous->is_withdrawn()) withdraw_entry(announcer_id, entries_.at(announcer_id));
      return;
    }
  }
  const bool needs_verification = previous != nullptr || entries_.size() >= kMaxUnverifiedAnnouncements;
  if ((previous == nullptr && entries_.size() >= kMaxAnnouncements) ||
      (needs_verification && !announcement->is_valid()) || has_revoked_signer(*announcement)) {
    ++drop_count_;
    return;
  }
  if (previous != nullptr) {
    stop_referrals(*previous);
    if (previous->is_withdrawn()) --withdrawn_count_;
  }
  Entry& entry = entries_[announcer_id];
  record_change(announcer_id, entry);
  entry = {announcement,   now + announcement->get_announcement().lifetime, version_, version_,
           source_face_id, announcement->get_announcement().validator_id};
  if (table_ != nullptr) table_->add_router(announcement);
}

void AnnouncementLog::add_withdrawal(const Withdrawal& withdrawal, std::optional<FaceId> source_face_id) {
  const auto item = entries_.find(withdrawal.announcer_id);
  if (item == entries_.end()) return;
  Entry& entry = item->second;
  if (!entry.is_withdrawn() && withdrawal.sequence_number >= entry.announcement->get_claim().sequence_number)
    withdraw_entry(withdrawal.announcer_id, entry, source_face_id);
}

void AnnouncementLog::withdraw_entry(AnnouncerId announcer_id, Entry& entry,
                                     std::optional<FaceId> source_face_id) {
  stop_referrals(entry);
  if (!entry.is_withdrawn()) ++withdrawn_count_;
  record_change(announcer_id, entry);
  entry.source_face_id = source_face_id;
}

void AnnouncementLog::withdraw_node(NodeId node_id, TimePoint silence_time) {
  for (auto& [announcer_id, entry] : entries_) {
    const bool is_own =
        entry.announcement->get_claim().node_id == node_id && entry.get_arrival_time() <= silence_time;
    if (!entry.is_withdrawn() && (is_own || entry.validator_id == node_id))
      withdraw_entry(announcer_id, entry);
  }
}

void AnnouncementLog::withdraw_other_runs(const AddressClaim& claim) {
  for (auto& [announcer_id, entry] : entries_) {
    const AddressClaim& other = entry.announcement->get_claim();
    if (!entry.is_withdrawn() && other.address == claim.address && other.node_id != claim.node_id)
      withdraw_entry(announcer_id, entry);
  }
}

void AnnouncementLog::set_trust(const RootPointer& root, std::set<std::string> revoked_names) {
  revoked_names_ = std::move(revoked_names);
  for (auto& [announcer_id, entry] : entries_) {
    if (entry.is_withdrawn()) continue;
    if (entry.announcement->get_root() != root) {
      stop_referrals(entry);
      entry.announcement =
          std::make_shared<const CheckedAnnouncement>(entry.announcement->get_announcement(), root);
      if (table_ != nullptr) table_->add_router(entry.announcement);
    }
    if (has_revoked_signer(*entry.announcement)) withdraw_entry(announcer_id, entry);
  }
}

bool AnnouncementLog::has_revoked_signer(const CheckedAnnouncement& announcement) const {
  return !revoked_names_.empty() &&
         std::ranges::any_of(announcement.get_signer_names(),
                             [this](const std::string& name) { return revoked_names_.contains(name); });
}

void AnnouncementLog::mark_busy(AnnouncerId announcer_id, TimePoint end_time) {
  const Entry* entry = find_entry(announcer_id);
  if (table_ != nullptr && entry != nullptr && !entry->is_withdrawn())
    table_->mark_busy(entry->announcement, end_time);
}

TimePoint AnnouncementLog::remove_expired_entries(TimePoint now) {
  if (now >= expiry_check_time_) {
    expiry_check_time_ = now + kExpiryCheckInterval;
    remove_entries([now](const Entry& entry) { return now >= entry.expiry_time; });
  }
  return entries_.empty() ? kNoDeadline : expiry_check_time_;
}

void AnnouncementLog::remove_entries(const std::function<bool(const Entry&)>& is_selected) {
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    if (!is_selected(entry)) return false;
    stop_referrals(entry);
    if (entry.is_withdrawn()) --withdrawn_count_;
    changes_.erase(entry.version);
    return true;
  });
}

const AnnouncementLog::Entry* AnnouncementLog::find_entry(AnnouncerId announcer_id) const {
  const auto item = entries_.find(announcer_id);
  return item == entries_.end() ? nullptr : &item->second;
}

const AnnouncementLog::Entry* AnnouncementLog::find_next_change(uint64_t version) const {
  const auto change = changes_.upper_bound(version);
  return change == changes_.end() ? nullptr : find_entry(change->second);
}

void AnnouncementLog::record_change(AnnouncerId announcer_id, Entry& entry) {
  changes_.erase(entry.version);
  entry.version = ++version_;
  changes_[version_] = announcer_id;
}

void AnnouncementLog::stop_referrals(const Entry& entry) {
  if (table_ != nullptr && !entry.is_withdrawn()) table_->remove_router(entry.announcement);
}

}  // namespace rankcast
