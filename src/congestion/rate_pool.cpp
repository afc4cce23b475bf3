#include "congestion/rate_pool.hpp"

#include <cmath>

#include "congestion/congestion_controller.hpp"

namespace rankcast {
namespace {

constexpr Duration kReportLifetime = kMaxFeedbackInterval;
constexpr Duration kDecayInterval = kReportLifetime / 16;
constexpr double kNegligibleFaceCount = 0.001;

/// The reports of a single face add up to less.
constexpr double kMinGroupFaceCount = 1.6;

/// With fewer shared faces, a new face probably has a link of its own.
constexpr double kMinSharedFraction = 0.21;

/// Bounds the effect of a false report, in multiples of the mean.
constexpr double kMaxGoodputRatio = 8;

int get_key(const BottleneckSignature& signature, int row_offset = 0, int column_offset = 0) {
  return ((signature[0] + row_offset) << 8) + signature[1] + column_offset;
}

}  // namespace

void RatePool::RateSum::add_face(double weight, double face_goodput_pps) {
  if (face_count > 1)
    face_goodput_pps = std::min(face_goodput_pps, kMaxGoodputRatio * (1.0 + get_mean_pps()));
  face_count += weight;
  goodput_pps += weight * face_goodput_pps;
}

void RatePool::RateSum::scale_sum(double factor) {
  face_count *= factor;
  goodput_pps *= factor;
}

uint32_t RatePool::RateSum::get_mean_pps() const {
  return face_count > 0 ? static_cast<uint32_t>(std::min<double>(goodput_pps / face_count, UINT32_MAX)) : 0;
}

void RatePool::advance_time(TimePoint now) {
  if (now < update_time_ + kDecayInterval) return;
  const double decay = std::exp(-to_seconds(now - update_time_) / to_seconds(kReportLifetime));
  update_time_ = now;
  private_face_count_ *= decay;
  shared_faces_.scale_sum(decay);
  for (auto& [key, sum] : shared_faces_by_signature_) sum.scale_sum(decay);
  std::erase_if(shared_faces_by_signature_,
                [](const auto& entry) { return entry.second.face_count < kNegligibleFaceCount; });
}

void RatePool::add_report(TimePoint now, const CongestionReport& report, Duration age) {
  advance_time(now);
  const double weight = std::min(1.0, to_seconds(age) / to_seconds(kReportLifetime));
  if (report.link_use == LinkUse::kPrivate) private_face_count_ += weight;
  if (report.link_use != LinkUse::kShared) return;
  shared_faces_.add_face(weight, report.goodput_pps);
  shared_faces_by_signature_[get_key(report.signature)].add_face(weight, report.goodput_pps);
}

uint32_t RatePool::compute_hint_pps(const CongestionReport& report) const {
  if (report.link_use == LinkUse::kPrivate) return 0;
  if (report.link_use == LinkUse::kUnknown) {
    const double min_face_count = kMinSharedFraction * (shared_faces_.face_count + private_face_count_);
    return shared_faces_.face_count > std::max(1.0, min_face_count) ? shared_faces_.get_mean_pps() : 0;
  }
  RateSum group;
  for (const int row_offset : {-1, 0, 1}) {
    for (const int column_offset : {-1, 0, 1}) {
      const auto entry =
          shared_faces_by_signature_.find(get_key(report.signature, row_offset, column_offset));
      if (entry == shared_faces_by_signature_.end()) continue;
      group = {group.face_count + entry->second.face_count, group.goodput_pps + entry->second.goodput_pps};
    }
  }
  if (report.signature != kNoSignature && group.face_count > kMinGroupFaceCount) return group.get_mean_pps();
  // A starved face can be too slow to measure a signature.
  return report.signature == kNoSignature && shared_faces_.face_count > kMinGroupFaceCount
             ? std::max(shared_faces_.get_mean_pps(), report.goodput_pps)
             : 0;
}

}  // namespace rankcast
