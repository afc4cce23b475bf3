// Parses arbitrary messages of the prefetch channel.
#include "forwarder/prefetch_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (const auto name = rankcast::parse_prefetch_request({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_prefetch_request(rankcast::encode_prefetch_request(*name)) == name);
    if (const auto target = rankcast::parse_prefetch_target(*name)) {
      const auto copy = rankcast::parse_prefetch_target(rankcast::format_prefetch_target(*target));
      RANKCAST_ASSERT(copy && copy->reference == target->reference && copy->scope == target->scope);
    }
  }
  if (const auto progress = rankcast::parse_prefetch_progress({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_prefetch_progress(rankcast::encode_prefetch_progress(*progress)) ==
                    progress);
  }
  return 0;
}
