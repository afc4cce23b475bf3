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
  std::vector<GenerationKey> new_decoder_keys;  ///< Not yet reported to the delegate.
  bool needs_scheduling = false;                ///< A pending generation may be able to start.
  TimePoint next_check_time;                    ///< When moves are considered and blocked demand is retried.

  /// Removes the matching requests without waiting for their neighbors, and reassigns their demand.
  void abandon_requests(const std::function<bool(const OutstandingRequest&)>& is_abandoned) {
    for (auto entry = requests.get_requests().begin(); entry != requests.get_requests().end();) {
      const auto& [tag, request] = *entry++;
      if (!is_abandoned(request)) continue;
      fetches.queue_update(*request.fetch);
      requests.remove_request(tag);
      needs_scheduling = true;
    }
  }
};

}  // namespace rankcast
