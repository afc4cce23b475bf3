#include "face/face_map.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"

namespace rankcast {
namespace {

TEST(FaceMapTest, AgreesWithAnOrderedMap) {
  constexpr uint64_t kFaceIdCount = 200;
  constexpr uint64_t kStepsPerPhase = 2000;
  Random random(1);
  FaceMap<uint64_t> values;
  std::map<FaceId, uint64_t> expected_values;
  for (uint64_t step = 0; step < 6 * kStepsPerPhase; ++step) {
    const FaceId face_id{random.sample_below(kFaceIdCount)};
    // The phases add always, in half of the steps, and never.
    if (random.sample_below(2) >= step / kStepsPerPhase % 3) {
      ASSERT_EQ(values.set_value(face_id, step), step);
      expected_values[face_id] = step;
      ASSERT_EQ(*values.find_value(face_id), step);
    } else {
      values.remove_entry(face_id);
      expected_values.erase(face_id);
      ASSERT_EQ(values.find_value(face_id), nullptr);
    }
    ASSERT_EQ(values.get_size(), expected_values.size());
    ASSERT_EQ(values.is_empty(), expected_values.empty());
    if (step % 250 != 0) continue;
    std::vector<std::pair<FaceId, uint64_t>> visited_entries;
    values.visit_values([&](FaceId id, uint64_t value) { visited_entries.emplace_back(id, value); });
    ASSERT_EQ(visited_entries, decltype(visited_entries)(expected_values.begin(), expected_values.end()));
  }
}

}  // namespace
}  // namespace rankcast
