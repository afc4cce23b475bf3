#include "face/udp/loss_detector.hpp"

namespace rankcast {
namespace {

constexpr Duration kMaxReorderingWindow = 250ms;
constexpr Duration kGapLifetime = 2 * kMaxReorderingWindow;

}  // namespace

void LossDetector::mark_sent(TimePoint now, uint64_t end_number) {
  if (end_number <= next_number_) return;
  gaps_.push_back({next_number_, end_number, now});
  next_number_ = end_number;
}

bool LossDetector::add_reordered_packet(uint64_t sequence_number, Duration one_way_delay) {
  auto gap = std::ranges::upper_bound(gaps_, sequence_number, {}, &Gap::end);
  if (gap == gaps_.end() || gap->begin > sequence_number) return false;
  const Gap before{gap->begin, sequence_number, gap->detection_time};
  gap->begin = sequence_number + 1;
  if (gap->begin == gap->end) gap = gaps_.erase(gap);
  if (before.begin < before.end) gaps_.insert(gap, before);

  const Duration lateness = one_way_delay - in_order_delay_;
  reordering_window_ =
      std::clamp<Duration>((lateness * 5 / 4) + 1ms, reordering_window_, kMaxReorderingWindow);
  return true;
}

std::deque<LossDetector::Gap>::const_iterator LossDetector::find_unreported_gap() const {
  if (gaps_.empty() || gaps_.back().end <= reported_number_) return gaps_.end();
  return std::ranges::upper_bound(gaps_, reported_number_, {}, &Gap::end);
}

std::optional<LossReportFrame> LossDetector::take_report(TimePoint now) {
  LossReportFrame report;
  const auto add_run = [&](uint64_t end_number) {
    report.run_lengths.push_back(static_cast<uint32_t>(end_number - reported_number_));
    reported_number_ = end_number;
  };
  auto gap = find_unreported_gap();
  for (; gap != gaps_.end() && gap->detection_time + reordering_window_ <= now &&
         report.run_lengths.size() + 3 <= kMaxLossReportRuns;
       ++gap) {
    add_run(gap->begin);
    add_run(gap->end);
  }
  const uint64_t received_end = gap == gaps_.end() ? next_number_ : gap->begin;
  if (received_end > reported_number_) add_run(received_end);

  while (!gaps_.empty() && gaps_.front().end <= reported_number_ &&
         gaps_.front().detection_time + kGapLifetime <= now) {
    gaps_.pop_front();
  }
  if (report.run_lengths.empty()) return std::nullopt;
  return report;
}

TimePoint LossDetector::get_loss_time() const {
  const auto gap = find_unreported_gap();
  return gap == gaps_.end() ? kNoDeadline : gap->detection_time + reordering_window_;
}

}  // namespace rankcast
