#include "discovery/announcement_log.hpp"

#include <ranges>

namespace rankcast {
namespace {

constexpr size_t kMaxAnnouncements = 32'768;

/// Forged announcements can fill only this much of the log, because later ones are verified on arrival.
constexpr size_t kMaxUnverifiedAnnouncements = kMaxAnnouncements / 2;

/// A withdrawn announcement stays for this long, so that a neighbor cannot bring it back.
constexpr Duration kWithdrawalLifetime = 300s;
constexpr Duration kExpiryCheckInterval = 10s;

}  // namespace

void AnnouncementLog::add_announcement(TimePoint now, const AnnouncementPointer& announcement,
                                       std::optional<FaceId> source_face_id) {
  const AnnouncerId announcer_id = announcement->get_claim().get_announcer_id();
  const Entry* previous = find_entry(announcer_id);
  if (previous != nullptr) {
    const Announcement& known = previous->announcement->get_announcement();
    const Announcement& received = announcement->get_announcement();
    if (received.claim == known.claim && received.validator == known.validator) return;
    if (received.claim.sequence_number <= known.claim.sequence_number && previous->announcement->is_valid())
      return;
  }
  const bool needs_verification = previous != nullptr || entries_.size() >= kMaxUnverifiedAnnouncements;
  if ((previous == nullptr && entries_.size() >= kMaxAnnouncements) ||
      (needs_verification && !announcement->is_valid()) || has_revoked_signer(*announcement)) {
    ++drop_count_;
    return;
  }
  if (previous != nullptr) stop_referrals(*previous);
  Entry& entry = entries_[announcer_id];
  record_change(announcer_id, entry);
  entry = {announcement, now + announcement->get_announcement().lifetime, version_, version_, source_face_id};
  if (table_ != nullptr) table_->add_router(announcement);
}

void AnnouncementLog::add_withdrawal(TimePoint now, const Withdrawal& withdrawal,
                                     std::optional<FaceId> source_face_id) {
  const auto item = entries_.find(withdrawal.announcer_id);
  if (item == entries_.end()) return;
  Entry& entry = item->second;
  if (entry.is_withdrawn() || withdrawal.sequence_number < entry.announcement->get_claim().sequence_number)
    return;
  stop_referrals(entry);
  record_change(withdrawal.announcer_id, entry);
  entry.expiry_time = std::min(entry.expiry_time, now + kWithdrawalLifetime);
  entry.source_face_id = source_face_id;
}

void AnnouncementLog::withdraw_validations(TimePoint now, FaceId face_id, const NodeCertificate& neighbor) {
  std::map<Bytes, bool> is_neighbor_certificate;
  for (const auto& [announcer_id, entry] : entries_) {
    if (entry.is_withdrawn() || entry.source_face_id != face_id) continue;
    const Bytes& der = entry.announcement->get_announcement().validator.certificate_der;
    const auto [item, is_new] = is_neighbor_certificate.try_emplace(der);
    if (is_new) item->second = entry.announcement->get_root()->verify_certificate(der) == neighbor;
    if (item->second)
      add_withdrawal(now, {announcer_id, entry.announcement->get_claim().sequence_number}, std::nullopt);
  }
}

void AnnouncementLog::set_trust(TimePoint now, const RootPointer& root, std::set<std::string> revoked_names) {
  revoked_names_ = std::move(revoked_names);
  for (auto& [announcer_id, entry] : entries_) {
    if (entry.is_withdrawn()) continue;
    if (entry.announcement->get_root() != root) {
      stop_referrals(entry);
      entry.announcement =
          std::make_shared<const CheckedAnnouncement>(entry.announcement->get_announcement(), root);
      if (table_ != nullptr) table_->add_router(entry.announcement);
    }
    if (has_revoked_signer(*entry.announcement))
      add_withdrawal(now, {announcer_id, entry.announcement->get_claim().sequence_number}, std::nullopt);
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
    std::erase_if(entries_, [&](const auto& item) {
      if (now < item.second.expiry_time) return false;
      stop_referrals(item.second);
      changes_.erase(item.second.version);
      return true;
    });
  }
  return entries_.empty() ? kNoDeadline : expiry_check_time_;
}

const AnnouncementLog::Entry* AnnouncementLog::find_entry(AnnouncerId announcer_id) const {
  const auto item = entries_.find(announcer_id);
  return item == entries_.end() ? nullptr : &item->second;
}

const AnnouncementLog::Entry* AnnouncementLog::find_next_change(uint64_t version) const {
  const auto change = changes_.upper_bound(version);
  return change == changes_.end() ? nullptr : find_entry(change->second);
}

size_t AnnouncementLog::count_announced_routers() const {
  return std::ranges::count(std::views::values(entries_), false, &Entry::is_withdrawn);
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
