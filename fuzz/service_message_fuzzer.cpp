// Parses arbitrary messages of the service channel.
#include "base/result.hpp"
#include "wire/service_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto message = rankcast::parse_service_message({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_service_message(rankcast::encode_service_message(*message)) == message);
  }
  return 0;
}
