// The JSON form of a RunRecord. Shards write it, and the JSON report contains it.
#pragma once

#include <nlohmann/json.hpp>

#include "testbed/record/run_record.hpp"

namespace rankcast::testbed {

nlohmann::json encode_record(const RunRecord& record);

/// It does not check the record's indexes against a scenario.
Result<RunRecord> decode_record(const nlohmann::json& value);

}  // namespace rankcast::testbed
