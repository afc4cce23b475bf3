// Parses the input as a message of the rollout channel and as a router's status. Accepted ones must
// round-trip.
#include "base/result.hpp"
#include "rollout/survey_result.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using rankcast::MessageChannel;
  if (const auto message = rankcast::parse_rollout_message(MessageChannel::kRollout, {data, size})) {
    RANKCAST_ASSERT(rankcast::parse_rollout_message(MessageChannel::kRollout,
                                                    encode_rollout_message(*message)) == message);
    if (const auto* reply = std::get_if<rankcast::SurveyReply>(&*message))
      rankcast::make_survey_result({reply, 1});
  }
  if (const auto status = rankcast::parse_router_status({data, size})) {
    RANKCAST_ASSERT(rankcast::parse_router_status(encode_router_status(*status)) == status);
    std::ignore = status->fetches.active.find_quantile(0.5);
  }
  return 0;
}
