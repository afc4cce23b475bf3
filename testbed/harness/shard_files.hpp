// The files of a run on several machines: the host list that each shard reads, and the report that it writes.
#pragma once

#include "testbed/harness/run_options.hpp"
#include "testbed/record/run_record.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Returns one HOST:PORT per line of `text`. Empty lines and comments that start with # are ignored.
Result<std::vector<std::string>> parse_host_list(std::string_view text);

struct ShardReport {
  /// All shards of one run have the same values.
  struct RunIdentity {
    std::string scenario_text;
    uint64_t seed = 0;
    int64_t start_time = 0;
    size_t shard_count = 0;
    bool operator==(const RunIdentity&) const = default;
  };

  RunIdentity run;
  size_t shard_index = 0;
  RunRecord record;
};

std::string format_shard_report(const ShardReport& report);
Result<ShardReport> parse_shard_report(std::string_view text);

struct MergedRun {
  Scenario scenario;
  RunRecord record;
};

/// Fails unless `reports` has one report of each shard of one run, or at most one with
/// `allows_missing_shards`.
Result<MergedRun> merge_shard_reports(std::vector<ShardReport> reports, bool allows_missing_shards);

}  // namespace rankcast::testbed
