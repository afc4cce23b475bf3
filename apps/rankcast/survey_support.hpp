// What `rollout` and `prefetch --all` share.
#pragma once

#include "apps/rankcast/command.hpp"
#include "rollout/survey_node.hpp"

namespace rankcast {

CLI::Option* add_inventory_option(CLI::App& command, std::string& path);

/// Surveys the network until `handle_result` returns false. `inventory_path` may be empty.
void run_surveys(SurveyOptions options, const std::string& inventory_path,
                 const SurveyNode::ResultHandler& handle_result);

}  // namespace rankcast
