// Parses arbitrary messages of the prefetch channel.
#include "forwarder/prefetch_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto name = rankcast::parse_prefetch_request({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_prefetch_request(rankcast::encode_prefetch_request(*name)) == name);
  }
  if (const auto progress = rankcast::parse_prefetch_progress({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_prefetch_progress(rankcast::encode_prefetch_progress(*progress)) ==
                    progress);
  }
  return 0;
}
