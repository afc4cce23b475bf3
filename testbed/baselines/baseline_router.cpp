#include "testbed/baselines/baseline_router.hpp"

#include <utility>

#include "coding/coefficients.hpp"
#include "content/layout.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kRequestLifetime = 4s;
constexpr Duration kScanInterval = 100ms;

/// The part of a subspace that one request may draw from.
struct RequestSource final : SliceSource {
  [[nodiscard]] bool is_verified() const override { return false; }
  [[nodiscard]] StripeCounts get_ranks() const override { return available_counts; }

  void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const override {
    for (const SliceOutput& output : outputs) {
      uint8_t& next_index = (*next_indexes)[stripe];
      // A face does not say which slice it lost, so unmixed forwarding recodes once it has sent every slice.
      if (next_index >= (*stripes)[stripe].size()) {
        recoder->encode_slices(stripe, {&output, 1});
        continue;
      }
      const StoredSlice& slice = (*stripes)[stripe][next_index++];
      std::ranges::copy(slice.coefficients, output.coefficients);
      std::ranges::copy(slice.payload, output.payload);
    }
  }

  std::shared_ptr<const SliceSource> recoder;
  const StoredStripes* stripes = nullptr;
  StripeCounts* next_indexes = nullptr;
  StripeCounts available_counts{};
};

StripeCounts subtract_counts(StripeCounts left, const StripeCounts& right) {
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
    left[stripe] -= std::min(left[stripe], right[stripe]);
  return left;
}

}  // namespace

bool uses_baseline_router(Baseline baseline) {
  return baseline == Baseline::kUnmixedForwarding || baseline == Baseline::kCounterRule ||
         baseline == Baseline::kPerRequestTimers;
}

BaselineRouter::BaselineRouter(Baseline baseline, const FaceTableOptions& face_options,
                               const TrustStore& trust_store, const std::vector<SocketAddress>& peers)
    : baseline_(baseline), faces_(face_options), routing_(faces_, *this, trust_store) {
  faces_.set_interest_handler(*this);
  faces_.set_slice_handler(*this);
  faces_.add_listener(*this);
  routing_.set_peers(peers);
}

void BaselineRouter::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  const std::optional<SliceRequest> request = parse_slice_request(datagram);
  if (!request) {
    faces_.handle_datagram(now, path, datagram);
  } else if (CachedGeneration* generation = find_or_add_generation(request->key)) {
    if (generation->slice_requests.empty() ||
        request->slice_index < generation->stripes[request->stripe].size())
      changed_keys_.insert(request->key);
    generation->required_ranks = generation->full_ranks;
    generation->slice_requests[{*request, path.remote}] = {path, now + kRequestLifetime};
  }
}

TimePoint BaselineRouter::poll(TimePoint now, DatagramSink& sink) {
  const TimePoint routing_deadline = routing_.poll(now);
  if (now >= next_scan_time_) {
    next_scan_time_ = now + kScanInterval;
    for (auto& [key, generation] : generations_) {
      expire_requests(now, generation);
      if (generation.get_entry_count() > 0) changed_keys_.insert(key);
    }
  }
  for (const GenerationKey& key : std::exchange(changed_keys_, {})) {
    answer_requests(generations_.at(key));
    answer_slice_requests(generations_.at(key), sink);
    request_missing_slices(key, generations_.at(key));
  }
  return std::min({routing_deadline, next_scan_time_, faces_.poll(now, sink)});
}

void BaselineRouter::collect_metrics(MetricList& metrics) const {
  size_t entry_count = 0;
  for (const auto& [key, generation] : generations_) entry_count += generation.get_entry_count();
  metrics.add_gauge("rankcast_pit_entries", "Pending requests.", entry_count);
  faces_.collect_metrics(metrics);
}

void BaselineRouter::handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                                     const Interest& interest) {
  if (find_or_add_generation(interest.key) == nullptr) {
    faces_.reject_interest(face_id, request_id, {NackReason::kNoRoute});
    return;
  }
  CachedGeneration& generation = generations_.at(interest.key);
  StripeCounts& counts = generation.requested_counts[face_id];
  const StripeCounts earlier_counts = counts;
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    counts[stripe] =
        std::min<uint8_t>(counts[stripe] + interest.counts[stripe], generation.full_ranks[stripe]);
    generation.required_ranks[stripe] = std::max(generation.required_ranks[stripe], counts[stripe]);
  }
  generation.pending_requests.push_back(
      {face_id, request_id, earlier_counts, interest.counts, now + kRequestLifetime});
  changed_keys_.insert(interest.key);
}

void BaselineRouter::handle_cancel(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                                   const GenerationKey& key) {
  generations_.at(key).pending_requests.remove_if([&](const PendingRequest& request) {
    return request.face_id == face_id && request.request_id == request_id;
  });
}

void BaselineRouter::handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& slice) {
  UpstreamRequest& request = upstream_requests_.at(tag);
  CachedGeneration& generation = generations_.at(request.key);
  const Coefficients coefficients = slice.coefficients.empty()
                                        ? expand_seed(slice.seed)
                                        : ByteReader(slice.coefficients).read_array<kGenerationSize>();
  if (generation.decoder.add_slice(slice.stripe, coefficients, slice.payload, 0) &&
      baseline_ != Baseline::kCounterRule) {
    generation.stripes[slice.stripe].push_back({coefficients, {slice.payload.begin(), slice.payload.end()}});
  }
  --generation.outstanding_counts[slice.stripe];
  --request.remaining_counts[slice.stripe];
  changed_keys_.insert(request.key);
  if (sum_counts(request.remaining_counts) == 0) upstream_requests_.erase(tag);
}

void BaselineRouter::handle_nack(TimePoint /*now*/, uint64_t tag, const Nack& /*nack*/) {
  const UpstreamRequest request = upstream_requests_.extract(tag).mapped();
  StripeCounts& outstanding_counts = generations_.at(request.key).outstanding_counts;
  outstanding_counts = subtract_counts(outstanding_counts, request.remaining_counts);
}

void BaselineRouter::handle_face_down(TimePoint now, FaceId face_id) {
  for (auto position = upstream_requests_.begin(); position != upstream_requests_.end();) {
    const auto& [tag, request] = *position++;
    if (request.face_id == face_id) handle_nack(now, tag, {});
  }
}

BaselineRouter::CachedGeneration* BaselineRouter::find_or_add_generation(const GenerationKey& key) {
  const auto manifest = routing_.find_manifest(key.content_id);
  if (!manifest) return nullptr;
  const ContentLayout layout(manifest->size_bytes);
  if (key.index >= layout.get_generation_count()) return nullptr;
  return &generations_
              .try_emplace(key, layout.get_generation_size(key.index),
                           faces_.get_options().hooks.payload_mode)
              .first->second;
}

void BaselineRouter::answer_slice_requests(CachedGeneration& generation, DatagramSink& sink) {
  std::erase_if(generation.slice_requests, [&](const auto& entry) {
    const SliceRequest& request = entry.first.first;
    if (request.slice_index >= generation.stripes[request.stripe].size()) return false;
    const StoredSlice& slice = generation.stripes[request.stripe][request.slice_index];
    const MutableByteSpan reply = sink.allocate_datagrams(entry.second.path, kSliceReplyBytes, 1);
    std::ranges::fill(reply, 0);  // An omitted payload travels as zeros.
    std::memcpy(reply.data(), &request, sizeof request);
    std::ranges::copy(slice.payload, std::ranges::copy(slice.coefficients, &reply[sizeof request]).out);
    return true;
  });
}

void BaselineRouter::expire_requests(TimePoint now, CachedGeneration& generation) {
  std::erase_if(generation.slice_requests,
                [&](const auto& entry) { return entry.second.expiry_time <= now; });
  auto& requests = generation.pending_requests;
  for (; !requests.empty() && requests.front().expiry_time <= now; requests.pop_front()) {
    faces_.reject_interest(requests.front().face_id, requests.front().request_id, {NackReason::kUnavailable});
  }
}

void BaselineRouter::answer_requests(CachedGeneration& generation) {
  const Decoder& decoder = generation.decoder;
  std::shared_ptr<const SliceSource> recoder;
  generation.pending_requests.remove_if([&](const PendingRequest& request) {
    StripeCounts available_counts = subtract_counts(decoder.get_ranks(), request.earlier_counts);
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
      if (decoder.get_ranks()[stripe] == generation.full_ranks[stripe])
        available_counts[stripe] = generation.full_ranks[stripe];
    }
    if (sum_counts(available_counts) == 0) return false;
    if (!recoder) recoder = decoder.make_partial_generation();
    const auto source = std::make_shared<RequestSource>();
    source->recoder = recoder;
    source->stripes = &generation.stripes;
    source->next_indexes = &generation.next_indexes[request.face_id];
    source->available_counts = available_counts;
    faces_.answer_interest(request.face_id, request.request_id, source);
    return sum_counts(subtract_counts(request.counts, available_counts)) == 0;
  });
}

void BaselineRouter::request_missing_slices(const GenerationKey& key, CachedGeneration& generation) {
  const StripeCounts missing_counts =
      subtract_counts(subtract_counts(generation.required_ranks, generation.decoder.get_ranks()),
                      generation.outstanding_counts);
  if (sum_counts(missing_counts) == 0) return;
  const Route route = routing_.get_route(key.content_id);
  std::map<FaceId, StripeCounts> shares;
  for (size_t piece = 0; piece < std::ranges::max(missing_counts) && !route.next_hops.empty(); ++piece) {
    StripeCounts& share = shares[route.next_hops[next_hop_index_++ % route.next_hops.size()]];
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
      share[stripe] += missing_counts[stripe] > piece ? 1 : 0;
  }
  for (const auto& [face_id, counts] : shares) {
    if (!faces_.send_interest(face_id, {key, counts, route.distance}, next_tag_)) continue;
    upstream_requests_[next_tag_++] = {key, face_id, counts};
    std::ranges::transform(generation.outstanding_counts, counts, generation.outstanding_counts.begin(),
                           std::plus{});
  }
}

}  // namespace rankcast::testbed
