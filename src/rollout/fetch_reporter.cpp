#include "rollout/fetch_reporter.hpp"

namespace rankcast {

bool FetchReporter::is_report_due(TimePoint now) {
  if (!interval_start_time_) interval_start_time_ = now;
  // The first report comes early, so that routers also see a short fetch.
  return now >=
         *interval_start_time_ + (transfer_time_ == 0s ? kFetchReportInterval / 2 : kFetchReportInterval);
}

void FetchReporter::skip_report(TimePoint now) { interval_start_time_ = now; }

void FetchReporter::send_report(TimePoint now, std::span<const FaceId> face_ids, const ContentId& content_id,
                                FetchPhase phase, const DownloadedBytes& downloaded_bytes,
                                std::optional<FailureCause> failure) {
  const uint64_t received_bytes = downloaded_bytes.get_total();
  if (phase == FetchPhase::kCompleted && received_bytes == initial_bytes_) phase = FetchPhase::kAborted;
  const bool is_final = phase != FetchPhase::kActive;
  // No router knows of the fetch, and it has nothing to account for.
  if (phase == FetchPhase::kAborted && transfer_time_ == 0s && !failure && received_bytes == initial_bytes_)
    return;
  const Duration interval = now - std::exchange(interval_start_time_, now).value_or(now);
  transfer_time_ += interval;
  const uint64_t interval_bytes = received_bytes - std::exchange(reported_bytes_, received_bytes);
  const double rate_bps = 8 *
                          static_cast<double>(is_final ? received_bytes - initial_bytes_ : interval_bytes) /
                          to_seconds(std::max<Duration>(is_final ? transfer_time_ : interval, 1ms));

  std::map<FaceId, uint64_t> previous_bytes = std::exchange(face_bytes_, {});
  for (const FaceId face_id : face_ids) {
    const FaceInfo* face = faces_->find_face(face_id);
    if (face != nullptr && face->state == FaceState::kUp) face_bytes_[face_id] = face->bytes_received;
  }
  // The face that has delivered the most is also the most likely to deliver the report.
  const auto primary = std::ranges::max_element(
      face_bytes_, {}, [&](const auto& item) { return item.second - previous_bytes[item.first]; });
  for (const auto& [face_id, bytes] : face_bytes_) {
    FetchReport report{content_id, phase, static_cast<uint64_t>(rate_bps), face_id == primary->first};
    if (report.is_primary) {
      const DownloadedBytes previous = std::exchange(accounted_bytes_, downloaded_bytes);
      report.new_bytes = {downloaded_bytes.from_routers - previous.from_routers,
                          downloaded_bytes.from_mirrors - previous.from_mirrors};
      report.failure = failure;
    }
    faces_->send_message(face_id, MessageChannel::kRollout, encode_rollout_message(report),
                         is_final ? MessageUrgency::kCritical : MessageUrgency::kRoutine);
  }
}

}  // namespace rankcast
