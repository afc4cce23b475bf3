// Finds the neighbors that have gone while their Interests wait.
#pragma once

#include <set>
#include <utility>

#include "face/face_table.hpp"

namespace rankcast {

/// A neighbor with open requests probes every 100 ms. If it crashes, or its close packets are lost, its
/// session lasts for the idle timeout. Its demand would keep the routers upstream busy for as long.
class SilenceDetector {
 public:
  /// A face is reported after one to two intervals without a packet.
  static constexpr Duration kCheckInterval = 1500ms;

  explicit SilenceDetector(const FaceTable& faces) : faces_(&faces) {}

  /// Returns those of `face_ids` that have received nothing since the previous call, which included them.
  std::vector<FaceId> find_silent_faces(TimePoint now, std::span<const FaceId> face_ids) {
    next_check_time_ = now + kCheckInterval;
    const auto previous_byte_counts = std::exchange(received_byte_counts_, {});
    std::vector<FaceId> silent_face_ids;
    for (const FaceId face_id : face_ids) {
      const std::pair byte_count(face_id, faces_->find_face(face_id)->bytes_received);
      received_byte_counts_.insert(byte_count);
      if (previous_byte_counts.contains(byte_count)) silent_face_ids.push_back(face_id);
    }
    return silent_face_ids;
  }

  [[nodiscard]] TimePoint get_next_check_time() const { return next_check_time_; }

 private:
  const FaceTable* faces_;
  std::set<std::pair<FaceId, uint64_t>> received_byte_counts_;
  TimePoint next_check_time_;
};

}  // namespace rankcast
