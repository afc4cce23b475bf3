// Tells a client's routers the rate and the outcome of one fetch. A router cannot derive either, because it
// serves only a part of the fetch.
#pragma once

#include <map>

#include "face/face_table.hpp"
#include "rollout/rollout_messages.hpp"

namespace rankcast {

class FetchReporter {
 public:
  /// `received_bytes` are counters that earlier fetches can have increased.
  FetchReporter(FaceTable& faces, const DownloadedBytes& received_bytes)
      : faces_(&faces),
        initial_bytes_(received_bytes.get_total()),
        reported_bytes_(initial_bytes_),
        accounted_bytes_(received_bytes) {}

  /// Returns whether a periodic report is due. The first call starts the measurement.
  [[nodiscard]] bool is_report_due(TimePoint now);

  /// Starts the next interval without a report. The time since the last one does not count for the mean rate.
  void skip_report(TimePoint now);
  [[nodiscard]] bool has_received_bytes(const DownloadedBytes& received_bytes) const {
    return received_bytes.get_total() > reported_bytes_;
  }

  /// Sends the report on each of `face_ids` that is up. A fetch that has received nothing, such as the
  /// installation of a preload, does not count as completed.
  void send_report(TimePoint now, std::span<const FaceId> face_ids, const ContentId& content_id,
                   FetchPhase phase, const DownloadedBytes& downloaded_bytes,
                   std::optional<FailureCause> failure);

 private:
  FaceTable* faces_;
  uint64_t initial_bytes_;
  uint64_t reported_bytes_;
  DownloadedBytes accounted_bytes_;        ///< At the last report for which a face was up.
  std::map<FaceId, uint64_t> face_bytes_;  ///< FaceInfo::bytes_received at the last report.
  std::optional<TimePoint> interval_start_time_;
  Duration transfer_time_{};
};

}  // namespace rankcast
