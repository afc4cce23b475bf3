#include "origin_protocol/publish_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto message = rankcast::parse_publish_message({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_publish_message(rankcast::encode_publish_message(*message)) == message);
  }
  return 0;
}
