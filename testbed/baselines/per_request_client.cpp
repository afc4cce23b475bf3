#include "testbed/baselines/per_request_client.hpp"

#include "testbed/link/link_parameters.hpp"

namespace rankcast::testbed {
namespace {

/// Well above the latency of a cache miss, so that only a lost or stalled request is repeated.
constexpr Duration kRequestTimeout = 500ms;

/// The memory limit of the product's client.
constexpr size_t kMaxOpenGenerations = 160;

constexpr double kLinkUtilization = 0.98;
constexpr Duration kMaxRequestBurst = 1ms;

}  // namespace

PerRequestClient::PerRequestClient(const FetchOptions& options, CallbackOutput::Callback handle_generation,
                                   std::span<const double> capacities_bps)
    : BaselineClient(options, std::move(handle_generation)) {
  constexpr double kReplyBits = 8.0 * (kIpOverheadBytes + kSliceReplyBytes);
  for (const double capacity_bps : capacities_bps) {
    paths_.push_back({.router = options.paths[paths_.size()].routers.front(),
                      .request_interval =
                          from_seconds(kReplyBits / std::max(kLinkUtilization * capacity_bps, kReplyBits))});
  }
}

void PerRequestClient::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  const std::optional<SliceRequest> request = parse_slice_request(datagram);
  if (!request || datagram.size() != kSliceReplyBytes) {
    BaselineClient::handle_datagram(now, path, datagram);
    return;
  }
  const GenerationIndex index = request->key.index;
  decode_slice(index, {.stripe = request->stripe,
                       .coefficients = datagram.subspan(sizeof(SliceRequest), kGenerationSize),
                       .payload = datagram.last(kSliceBytes)});
  // A router that has restarted has other slices, so the replies can fall short of full rank.
  std::set<SliceRequest>& requests = unanswered_requests_[index];
  if (requests.erase(*request) > 0 && requests.empty()) queue_generation(paths_[path.socket_index], index);
}

TimePoint PerRequestClient::send_requests(TimePoint now, DatagramSink& sink) {
  TimePoint deadline = kNoDeadline;
  for (Path& path : paths_) {
    for (; !path.timers.empty() && path.timers.front().first <= now; path.timers.pop_front()) {
      const SliceRequest request = path.timers.front().second;
      if (!unanswered_requests_[request.key.index].contains(request)) continue;
      ++get_counters().interests_retried;
      send_request(now, path, request, sink);
    }
    send_new_requests(now, path, sink);
    deadline = std::min(
        {deadline, path.next_request_time, path.timers.empty() ? kNoDeadline : path.timers.front().first});
  }
  return deadline;
}

void PerRequestClient::send_new_requests(TimePoint now, Path& path, DatagramSink& sink) {
  path.next_request_time = std::max(path.next_request_time, now - kMaxRequestBurst);
  for (; path.next_request_time <= now; path.next_request_time += path.request_interval) {
    if (path.queued_requests.empty() && get_open_generation_count() < kMaxOpenGenerations) {
      if (const auto index = open_next_generation()) queue_generation(path, *index);
    }
    if (path.queued_requests.empty()) continue;
    send_request(now, path, path.queued_requests.front(), sink);
    path.queued_requests.pop_front();
  }
}

void PerRequestClient::send_request(TimePoint now, Path& path, const SliceRequest& request,
                                    DatagramSink& sink) {
  std::memcpy(sink.allocate_datagrams(path.router, sizeof request, 1).data(), &request, sizeof request);
  path.timers.emplace_back(now + kRequestTimeout, request);
  ++get_counters().interests_sent;
}

void PerRequestClient::queue_generation(Path& path, GenerationIndex index) {
  const StripeCounts missing_ranks = get_missing_ranks(index);
  const StripeCounts full_ranks = get_generation_ranks(index);
  for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
    if (missing_ranks[stripe] == 0) continue;
    for (uint16_t slice_index = 0; slice_index < full_ranks[stripe]; ++slice_index) {
      path.queued_requests.push_back(
          {.stripe = stripe, .slice_index = slice_index, .key = {get_content_id(), index}});
      unanswered_requests_[index].insert(path.queued_requests.back());
    }
  }
}

}  // namespace rankcast::testbed
