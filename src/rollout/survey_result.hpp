// The answers of all nodes to one survey.
#pragma once

#include "rollout/rollout_messages.hpp"
#include "rollout/router_status.hpp"

namespace rankcast {

struct RouterReport {
  NodeDescription node;
  RouterStatus status;
};

struct SurveyResult {
  std::vector<RouterReport> routers;  ///< By label.
  std::vector<NodeDescription> origins;
  std::vector<NodeDescription> silent_nodes;  ///< By label. None of them has answered.
  Duration elapsed_time{};
};

/// Merges the replies. A node that is silent for one neighbor and has answered another counts as answered.
SurveyResult make_survey_result(std::span<const SurveyReply> replies);

/// Returns the silent nodes of `result`, and those of `expected_nodes` that it does not mention.
std::vector<NodeDescription> list_missing_nodes(const std::vector<NodeDescription>& expected_nodes,
                                                const SurveyResult& result);

/// Replaces the silent nodes by the members of `inventory` that have not answered. Each is the name of an
/// identity, or a numeric address.
void apply_inventory(std::span<const std::string> inventory, SurveyResult& result);

/// Removes the reports of the routers that `inventory` does not list.
void remove_unlisted_routers(std::span<const std::string> inventory, SurveyResult& result);

}  // namespace rankcast
