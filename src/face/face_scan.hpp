// Scans thousands of faces in batches, so that their cache misses overlap. See journal/worker-pauses.md.
#pragma once

#include <array>

#include "base/prefetch.hpp"
#include "face/face_table.hpp"

namespace rankcast {

/// Calls `visit_face(face_id, value)` for each entry of the map `entries`, in its order. `visit_face` must
/// not add or remove entries.
void visit_faces(const FaceTable& faces, auto& entries, const auto& visit_face) {
  constexpr size_t kBatchSize = 32;
  std::array<FaceId, kBatchSize> face_ids{};
  for (auto entry = entries.begin(); entry != entries.end();) {
    size_t count = 0;
    for (auto next = entry; next != entries.end() && count < kBatchSize; ++next) {
      prefetch_object(*next);
      face_ids[count++] = next->first;
    }
    faces.prefetch_faces(std::span(face_ids).first(count));
    for (; count > 0; --count, ++entry) visit_face(entry->first, entry->second);
  }
}

}  // namespace rankcast
