// The client of Baseline::kPerRequestTimers. Each slice has its own request and its own fixed timer, which is
// the only loss repair. New requests are paced at the link's capacity, which stands for an ideal rate
// controller. See journal/pit-overload.md.
#pragma once

#include <deque>
#include <set>

#include "testbed/baselines/baseline_client.hpp"
#include "testbed/baselines/slice_request.hpp"

namespace rankcast::testbed {

class PerRequestClient final : public BaselineClient {
 public:
  /// `capacities_bps` has one element for each of `options.paths`.
  PerRequestClient(const FetchOptions& options, CallbackOutput::Callback handle_generation,
                   std::span<const double> capacities_bps);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;

 private:
  struct Path {
    NetworkPath router;
    Duration request_interval{};
    TimePoint next_request_time;
    std::deque<SliceRequest> queued_requests;
    std::deque<std::pair<TimePoint, SliceRequest>> timers;
  };

  TimePoint send_requests(TimePoint now, DatagramSink& sink) override;
  void send_new_requests(TimePoint now, Path& path, DatagramSink& sink);
  void send_request(TimePoint now, Path& path, const SliceRequest& request, DatagramSink& sink);
  void queue_generation(Path& path, GenerationIndex index);

  std::vector<Path> paths_;
  std::map<GenerationIndex, std::set<SliceRequest>> unanswered_requests_;
};

}  // namespace rankcast::testbed
