#include "wire/service_messages.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(ServiceMessagesTest, SurviveEncodingAndRejectTruncation) {
  for (const ServiceMessage& message :
       {ServiceMessage(ServiceDemand{7, 1500ms, 6'000'000'000, 1000, 300'000'000, 1000, 2000, true}),
        ServiceMessage(ServiceStatus{ServiceState::kServed, 40s, 55s, 80'000'000})}) {
    Bytes bytes = encode_service_message(message);
    EXPECT_EQ(parse_service_message(bytes), message);
    bytes.pop_back();
    EXPECT_EQ(parse_service_message(bytes), std::nullopt);
  }
}

TEST(ServiceMessagesTest, ParserClampsValuesAndSkipsAdditions) {
  EXPECT_EQ(parse_service_message(encode_service_message(ServiceDemand{.total_bytes = UINT64_MAX})),
            ServiceMessage(ServiceDemand{.total_bytes = kMaxServiceQuantity}));
  // An unknown state, and an extension field of type 9.
  EXPECT_EQ(parse_service_message(Bytes{1, 200, 0, 0, 0, 9, 1, 0}), ServiceMessage(ServiceStatus{}));
  EXPECT_EQ(parse_service_message(Bytes{2}), std::nullopt);
}

}  // namespace
}  // namespace rankcast
