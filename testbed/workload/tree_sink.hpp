// The output of a hash_sink client for a tree. It reads the tree as a first installation does, compares the
// files with the source, and stores nothing.
#pragma once

#include "base/executor.hpp"
#include "client/fetch_output.hpp"
#include "testbed/record/run_record.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// It reports differences in `record`. `executor` must run one task at a time.
std::unique_ptr<FetchOutput> make_tree_sink(const ContentObject& object, Executor& executor,
                                            ClientRecord& record);

}  // namespace rankcast::testbed
