// The output of `rankcast rollout`. docs/rollout.md describes the fields.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "rollout/survey_result.hpp"

namespace rankcast {

nlohmann::json describe_rollout(const std::string& name, const SurveyResult& result);
nlohmann::json describe_silent_nodes(const SurveyResult& result);

/// Takes a result of describe_rollout().
std::string format_rollout(const nlohmann::json& rollout);

}  // namespace rankcast
