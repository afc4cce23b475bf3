#include "names/vote_messages.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(VoteMessagesTest, GrantKeepsItsConflictingNumberOutOfThePromisedRound) {
  const VoteResult grant{.stored_content_ids = {ContentId{{1}}}, .conflicting_number = 1'000'003};
  Bytes bytes;
  ByteWriter writer(bytes);
  write_vote_result(writer, grant);
  ByteReader reader(bytes);
  EXPECT_EQ(read_vote_result(reader), grant);
  EXPECT_EQ(bytes.at(2), 0);  // It follows the outcome and the empty reason.
}

}  // namespace
}  // namespace rankcast
