// Any text is either a scenario or an error.
#include "testbed/scenario/scenario.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto scenario = rankcast::testbed::parse_scenario(rankcast::as_string_view({data, size}));
  RANKCAST_ASSERT(scenario || scenario.error().code == rankcast::ErrorCode::kInvalidArgument);
  return 0;
}
