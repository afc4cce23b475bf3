#include "names/voter_set.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

constexpr NodeId kFirstVoter{1};
constexpr NodeId kSecondVoter{2};
constexpr NodeId kThirdVoter{3};
constexpr NodeId kFourthVoter{4};

/// Origin `index` + 1 is running if `states[index]` is '+', catching up if it is '?', and unreachable
/// otherwise.
std::vector<VoterSet::Origin> make_voters(std::string_view states, uint16_t origin_count) {
  std::vector<VoterSet::Origin> origins;
  for (const char state : states) {
    const auto number = static_cast<uint8_t>(origins.size() + 1);
    origins.push_back({NodeId{number}, StoreId{{number}}, origin_count, state != '-', state != '?'});
  }
  return origins;
}

TEST(VoterSetTest, StoreAndItsReplacementNeverCountAsTwo) {
  for (const uint16_t origin_count : {0, 3}) {
    VoterSet voters;
    for (const char* states : {"+++", "+++?", "++-?", "++-+", "++--", "----"}) {
      voters.set_origins(make_voters(states, origin_count));
      EXPECT_FALSE(voters.is_majority({kThirdVoter, kFourthVoter})) << states;
    }
  }
}

TEST(VoterSetTest, ReplacementWhileAnotherOriginIsUnreachableCountsOnce) {
  VoterSet voters;
  for (const char* states : {"+++", "-++", "-+-?"}) voters.set_origins(make_voters(states, 3));
  EXPECT_FALSE(voters.is_majority({kThirdVoter, kFourthVoter}));
  EXPECT_TRUE(voters.is_majority({kSecondVoter, kFourthVoter}));
}

TEST(VoterSetTest, MajorityRemainsOneWhileAReplacementCatchesUp) {
  VoterSet voters;
  for (const char* states : {"+++", "+++?", "++-?"}) {
    voters.set_origins(make_voters(states, 3));
    EXPECT_TRUE(voters.is_majority({kSecondVoter, kThirdVoter}, {kFirstVoter})) << states;
    EXPECT_TRUE(voters.is_majority({kFirstVoter, kSecondVoter}, {kThirdVoter, kFourthVoter})) << states;
  }
  EXPECT_FALSE(voters.is_majority({kSecondVoter, kThirdVoter}, {kFirstVoter, kFourthVoter}));
}

TEST(VoterSetTest, MajorityRemainsOneWhileItIsUnreachableAfterARetirement) {
  VoterSet voters;
  voters.set_origins(make_voters("++++", 4));
  EXPECT_FALSE(voters.is_majority({kFirstVoter, kSecondVoter}));
  for (const char* states : {"+++-", "--+-", "----"}) {
    std::vector<VoterSet::Origin> origins = make_voters(states, 3);
    origins.back().origin_count = 4;
    voters.set_origins(origins);
    EXPECT_TRUE(voters.is_majority({kFirstVoter, kSecondVoter})) << states;
    EXPECT_FALSE(voters.is_majority({kFirstVoter, kFourthVoter})) << states;
  }
}

}  // namespace
}  // namespace rankcast
