// The newest load report of every router whose port is or was full, in the order of their arrival.
#pragma once

#include "discovery/announcement_log.hpp"

namespace rankcast {

/// A router without a newer report counts as idle. A forged sequence number blocks no report for longer.
inline constexpr Duration kLoadReportLifetime = 30s;

class LoadLog {
 public:
  struct Entry {
    LoadReport report;
    TimePoint expiry_time;
    std::optional<FaceId> source_face_id;
  };

  /// Keeps the loads in `table`, unless that is nullptr. The arguments outlive the object.
  LoadLog(const AnnouncementLog& announcements, ReferralTable* table)
      : announcements_(&announcements), table_(table) {}

  /// Ignores a report of a router that is not announced, and one that is not newer than the known one.
  void add_report(TimePoint now, const LoadReport& report, std::optional<FaceId> source_face_id);

  /// Returns when to call it again.
  TimePoint remove_expired_entries(TimePoint now);

  /// Returns at most kMaxLoadReportsPerUpdate reports that are newer than `sent_version` and that `face_id`
  /// has not delivered, and advances `sent_version`.
  [[nodiscard]] LoadUpdate make_update(FaceId face_id, uint64_t& sent_version) const;
  [[nodiscard]] uint64_t get_version() const { return version_; }

 private:
  const AnnouncementLog* announcements_;
  ReferralTable* table_;
  std::map<uint64_t, Entry> entries_;  ///< By version, and so by expiry time.
  std::map<AnnouncerId, uint64_t> versions_;
  uint64_t version_ = 0;
};

}  // namespace rankcast
