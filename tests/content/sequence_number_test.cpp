#include "content/sequence_number.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(SequenceNumberTest, ProposalOfAHigherEpochLosesItsSlotToACommittedRecord) {
  EXPECT_TRUE(is_slot_open(kSlotsPerEpoch + 3, 2));
  EXPECT_FALSE(is_slot_open(kSlotsPerEpoch + 3, 3));
  EXPECT_FALSE(is_slot_open(kSlotsPerEpoch + 3, 4));
  EXPECT_FALSE(is_slot_open(4, kSlotsPerEpoch + 3));
}

TEST(SequenceNumberTest, SlotsWrapAround) {
  EXPECT_TRUE(is_slot_open(kSlotsPerEpoch, kSlotsPerEpoch - 1));
  EXPECT_FALSE(is_slot_open((3 * kSlotsPerEpoch) - 1, kSlotsPerEpoch));
}

}  // namespace
}  // namespace rankcast
