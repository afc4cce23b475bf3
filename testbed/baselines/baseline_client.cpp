#include "testbed/baselines/baseline_client.hpp"

#include "content/layout.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kRequestTimeout = 100ms;
constexpr Duration kWindowMargin = 40ms;

}  // namespace

bool uses_baseline_client(Baseline baseline) {
  return baseline == Baseline::kUncodedMultipath || baseline == Baseline::kPerRequestTimers;
}

BaselineClient::BaselineClient(Baseline baseline, const FetchOptions& options,
                               CallbackOutput::Callback handle_generation)
    : baseline_(baseline),
      handle_generation_(std::move(handle_generation)),
      faces_(options.faces),
      resolver_(faces_, *options.trust_store) {
  faces_.set_slice_handler(*this);
  faces_.add_listener(*this);
  for (const PathOptions& path : options.paths)
    outstanding_slice_counts_[faces_.open_face(path.routers.front())] = 0;
  resolver_.resolve_name({options.name},
                         [this](TimePoint, const Result<std::shared_ptr<const Manifest>>& manifest) {
                           manifest_ = manifest.value_or(nullptr);
                           if (!manifest) result_ = tl::unexpected(manifest.error());
                         });
}

void BaselineClient::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  faces_.handle_datagram(now, path, datagram);
}

TimePoint BaselineClient::poll(TimePoint now, DatagramSink& sink) {
  const TimePoint resolver_deadline = resolver_.poll(now);
  if (manifest_ && progress_.verified_bytes == manifest_->size_bytes) {
    result_ = Result<>{};
    faces_.close_all_faces();
  }
  repeat_expired_requests(now);
  for (bool has_assigned = manifest_ != nullptr; has_assigned;) {
    has_assigned = false;
    for (const auto& [face_id, slice_count] : outstanding_slice_counts_)
      has_assigned |= assign_range(now, face_id);
  }
  return std::min(
      {resolver_deadline, timers_.empty() ? kNoDeadline : timers_.front().first, faces_.poll(now, sink)});
}

bool BaselineClient::assign_range(TimePoint now, FaceId face_id) {
  const FaceInfo* face = faces_.find_face(face_id);
  if (face == nullptr || face->state != FaceState::kUp) return false;
  // Four round trips of this face also cover the upstream hops of a cold cache.
  const double window_slices =
      faces_.get_link_estimate(face_id).delivery_rate_pps * to_seconds((4 * face->min_rtt) + kWindowMargin);
  if (static_cast<double>(outstanding_slice_counts_[face_id]) > window_slices) return false;
  if (queued_ranges_.empty()) queue_next_generation();
  if (queued_ranges_.empty()) return false;
  Range range = queued_ranges_.front();
  range.face_id = face_id;
  const uint64_t tag = (uint64_t{range.generation_index} << 32) | range_count_++;
  if (!send_request(now, tag, range)) return false;
  queued_ranges_.pop_front();
  outstanding_slice_counts_[face_id] += sum_counts(range.remaining_counts);
  assigned_ranges_[tag] = range;
  return true;
}

void BaselineClient::queue_next_generation() {
  const ContentLayout layout(manifest_->size_bytes);
  if (next_generation_index_ == layout.get_data_generation_count()) return;
  const size_t size_bytes = layout.get_generation_size(next_generation_index_);
  decoders_.try_emplace(next_generation_index_, size_bytes, faces_.get_options().payload_mode);
  const StripeCounts ranks = get_full_ranks(size_bytes);
  if (baseline_ == Baseline::kUncodedMultipath) {
    queued_ranges_.push_back({next_generation_index_, ranks});
  } else {
    queued_ranges_.resize(ranks[0],
                          {next_generation_index_, get_full_ranks(std::min(size_bytes, kSegmentBytes))});
  }
  ++next_generation_index_;
}

bool BaselineClient::send_request(TimePoint now, uint64_t tag, const Range& range) {
  Interest interest{{manifest_->content_id, range.generation_index}, range.remaining_counts};
  if (sum_counts(interest.counts) == kGenerationSize * kStripeCount) interest.first_segment = 0;
  if (baseline_ == Baseline::kPerRequestTimers) timers_.emplace_back(now + kRequestTimeout, tag);
  if (!faces_.send_interest(range.face_id, interest, tag)) return false;
  ++counters_.interests_sent;
  return true;
}

void BaselineClient::repeat_expired_requests(TimePoint now) {
  for (; !timers_.empty() && timers_.front().first <= now; timers_.pop_front()) {
    const auto range = assigned_ranges_.find(timers_.front().second);
    if (range != assigned_ranges_.end() && send_request(now, range->first, range->second))
      ++counters_.interests_retried;
  }
}

void BaselineClient::handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& slice) {
  const auto index = static_cast<GenerationIndex>(tag >> 32);
  const bool is_innovative = decode_slice(index, slice);
  ++counters_.slices_received;
  if (!is_innovative) ++counters_.slices_non_innovative;

  const auto range = assigned_ranges_.find(tag);
  if (range == assigned_ranges_.end() || range->second.remaining_counts[slice.stripe] == 0) return;
  if (!is_innovative && decoders_.contains(index) &&
      decoders_.at(index).get_ranks()[slice.stripe] <
          get_full_ranks(ContentLayout(manifest_->size_bytes).get_generation_size(index))[slice.stripe]) {
    queued_ranges_.emplace_front(Range{index}).remaining_counts[slice.stripe] = 1;
  }
  --range->second.remaining_counts[slice.stripe];
  --outstanding_slice_counts_[range->second.face_id];
  if (sum_counts(range->second.remaining_counts) == 0) assigned_ranges_.erase(range);
}

bool BaselineClient::decode_slice(GenerationIndex index, const ReceivedSlice& slice) {
  const auto position = decoders_.find(index);
  if (position == decoders_.end()) return false;
  Decoder& decoder = position->second;
  const bool is_innovative =
      slice.coefficients.empty()
          ? decoder.add_slice(slice.stripe, slice.seed, slice.payload, 0)
          : decoder.add_slice(slice.stripe, ByteReader(slice.coefficients).read_array<kGenerationSize>(),
                              slice.payload, 0);
  if (decoder.is_complete()) {
    const std::shared_ptr<const Generation> generation = decoder.finish_generation();
    progress_.verified_bytes += generation->get_size();
    handle_generation_(index, *generation);
    decoders_.erase(position);
  }
  return is_innovative;
}

void BaselineClient::handle_nack(TimePoint /*now*/, uint64_t tag, const Nack& /*nack*/) {
  if (baseline_ == Baseline::kUncodedMultipath) release_range(tag);
}

void BaselineClient::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  for (auto position = assigned_ranges_.begin(); position != assigned_ranges_.end();) {
    const auto& [tag, range] = *position++;
    if (range.face_id == face_id) release_range(tag);
  }
}

void BaselineClient::handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) {
  if (state == FaceState::kSilent) handle_face_down(now, face_id);
}

void BaselineClient::release_range(uint64_t tag) {
  const auto node = assigned_ranges_.extract(tag);
  if (node.empty()) return;
  outstanding_slice_counts_[node.mapped().face_id] -= sum_counts(node.mapped().remaining_counts);
  queued_ranges_.push_front(node.mapped());
}

}  // namespace rankcast::testbed
