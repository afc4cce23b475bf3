#include "discovery/load_log.hpp"

namespace rankcast {

void LoadLog::add_report(TimePoint now, const LoadReport& report, std::optional<FaceId> source_face_id) {
  const AnnouncementLog::Entry* announcement = announcements_->find_entry(report.announcer_id);
  if (announcement == nullptr) return;
  uint64_t& version = versions_[report.announcer_id];
  if (version != 0 && report.sequence_number <= entries_.at(version).report.sequence_number) return;
  entries_.erase(version);
  version = ++version_;
  entries_[version] = {report, now + kLoadReportLifetime, source_face_id};
  if (table_ != nullptr && !announcement->is_withdrawn())
    table_->set_port_load(announcement->announcement, now, report.load, now + kLoadReportLifetime);
}

TimePoint LoadLog::remove_expired_entries(TimePoint now) {
  while (!entries_.empty()) {
    const Entry& entry = entries_.begin()->second;
    if (now < entry.expiry_time) return entry.expiry_time;
    versions_.erase(entry.report.announcer_id);
    entries_.erase(entries_.begin());
  }
  return kNoDeadline;
}

LoadUpdate LoadLog::make_update(FaceId face_id, uint64_t& sent_version) const {
  LoadUpdate update;
  auto item = entries_.upper_bound(sent_version);
  for (; item != entries_.end() && update.reports.size() < kMaxLoadReportsPerUpdate; ++item) {
    if (item->second.source_face_id != face_id) update.reports.push_back(item->second.report);
  }
  sent_version = item == entries_.end() ? version_ : item->first - 1;
  return update;
}

}  // namespace rankcast
