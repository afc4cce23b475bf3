#include "forwarder/pin_limiter.hpp"

#include <gtest/gtest.h>

#include "base/geometry.hpp"

namespace rankcast {
namespace {

constexpr TimePoint kFirstTime{1s};
constexpr TimePoint kSecondTime{1500ms};

TEST(PinLimiterTest, SparesFacesThatConsumeTheirAnswers) {
  PinLimiter limiter;
  std::vector<FaceUsage> faces{{.face_id = FaceId{1}, .answer_count = 4},
                               {.face_id = FaceId{2}, .answer_count = 20}};
  EXPECT_TRUE(limiter.select_faces(kFirstTime, faces, 0).empty());
  faces[0].bytes_sent = 3 * kGenerationBytes;
  for (int count = 0; count < 3; ++count) limiter.count_answer(FaceId{2});
  EXPECT_TRUE(limiter.select_faces(kSecondTime, faces, 1).empty());
}

TEST(PinLimiterTest, SlowReaderKeepsOneAnswerDuringAStall) {
  PinLimiter limiter;
  std::vector<FaceUsage> faces{{.face_id = FaceId{1}, .answer_count = 3}};
  limiter.select_faces(kFirstTime, faces, 0);
  faces[0].bytes_sent = kGenerationBytes / 4;
  const std::vector<ShedDecision> decisions = limiter.select_faces(kSecondTime, faces, 0);
  ASSERT_EQ(decisions.size(), 1);
  EXPECT_EQ(decisions[0].retained_count, 1);
}

TEST(PinLimiterTest, RestrictsStalledFacesOfHeavyAddressOnly) {
  PinLimiter limiter;
  const std::vector<FaceUsage> faces{{FaceId{1}, IpAddress::from_ipv4(1), 1},
                                     {FaceId{2}, IpAddress::from_ipv4(2), 9},
                                     {FaceId{3}, IpAddress::from_ipv4(2), 9}};
  limiter.select_faces(kFirstTime, faces, 2);
  EXPECT_EQ(limiter.select_faces(kSecondTime, faces, 2).size(), 2);
  EXPECT_EQ(limiter.find_interest_limit(kSecondTime, FaceId{1}), std::nullopt);
  EXPECT_EQ(limiter.find_interest_limit(kSecondTime, FaceId{2}), 1);
  EXPECT_EQ(limiter.find_interest_limit(kSecondTime, FaceId{3}), 0);
  EXPECT_EQ(limiter.find_interest_limit(kSecondTime + 1s, FaceId{3}), 1);
  EXPECT_EQ(limiter.find_interest_limit(kSecondTime + 5s, FaceId{3}), std::nullopt);
}

TEST(PinLimiterTest, AddressWithHalfOfTheCacheKeepsAnswersFromStripes) {
  const auto count_shed_faces = [](size_t omitted_stripe_count) {
    std::vector<FaceUsage> faces;
    faces.reserve(30);
    for (uint64_t index = 0; index < 30; ++index)
      faces.push_back(
          {.face_id = FaceId{index}, .answer_count = 1, .omitted_stripe_count = omitted_stripe_count});
    return PinLimiter().select_faces(kFirstTime, faces, 10, 10).size();
  };
  EXPECT_EQ(count_shed_faces(0), 30);
  EXPECT_EQ(count_shed_faces(3), 0);
}

}  // namespace
}  // namespace rankcast
