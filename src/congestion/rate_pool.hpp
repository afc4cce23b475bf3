// Groups the faces of one sender by bottleneck, and gives each the mean goodput of its group as a hint.
#pragma once

#include <unordered_map>

#include "wire/congestion_report.hpp"

namespace rankcast {

/// It keeps no state per face. Reports fade within a few feedback intervals.
class RatePool {
 public:
  /// `age` is the time since the previous report of the same face, which makes all faces count equally.
  void add_report(TimePoint now, const CongestionReport& report, Duration age);

  /// Returns a goodput in packets per second for the face whose last report is `report`, or 0.
  [[nodiscard]] uint32_t compute_hint_pps(const CongestionReport& report) const;

  /// One face that still reports adds up to about 1.
  [[nodiscard]] bool has_shared_faces() const { return 2 * shared_faces_.face_count > 1; }

 private:
  struct RateSum {
    double face_count = 0;
    double goodput_pps = 0;

    void add_face(double weight, double face_goodput_pps);
    void scale_sum(double factor);
    [[nodiscard]] uint32_t get_mean_pps() const;
  };

  void advance_time(TimePoint now);

  TimePoint update_time_;
  double private_face_count_ = 0;
  RateSum shared_faces_;
  std::unordered_map<int, RateSum> shared_faces_by_signature_;
};

}  // namespace rankcast
