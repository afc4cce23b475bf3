// The tables on which the parts of the consumer work.
#pragma once

#include "consumer/fetch_table.hpp"
#include "consumer/next_hop_table.hpp"
#include "consumer/request_table.hpp"

namespace rankcast {

struct ConsumerTables {
  FaceTable* faces;
  ConsumerOptions options;
  NextHopTable hops;
  RequestTable requests;
  FetchTable fetches;
  ConsumerCounters counters;
  bool needs_scheduling = false;  ///< A pending generation may be able to start.
  TimePoint next_check_time;      ///< When moves are considered and blocked demand is retried.
};

}  // namespace rankcast
