#include "testbed/baselines/uncoded_client.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kWindowMargin = 40ms;

}  // namespace

UncodedClient::UncodedClient(const FetchOptions& options, CallbackOutput::Callback handle_generation)
    : BaselineClient(options, std::move(handle_generation)) {
  get_faces().set_slice_handler(*this);
  get_faces().add_listener(*this);
  for (const FaceId face_id : get_faces().list_faces()) outstanding_slice_counts_[face_id] = 0;
}

TimePoint UncodedClient::send_requests(TimePoint /*now*/, DatagramSink& /*sink*/) {
  for (bool has_assigned = true; has_assigned;) {
    has_assigned = false;
    for (const auto& [face_id, slice_count] : outstanding_slice_counts_)
      has_assigned |= assign_range(face_id);
  }
  return kNoDeadline;
}

bool UncodedClient::assign_range(FaceId face_id) {
  const FaceInfo* face = get_faces().find_face(face_id);
  if (face == nullptr || face->state != FaceState::kUp) return false;
  // Four round trips of this face also cover the upstream hops of a cold cache.
  const double window_slices = get_faces().get_link_estimate(face_id).delivery_rate_pps *
                               to_seconds((4 * face->min_rtt) + kWindowMargin);
  if (static_cast<double>(outstanding_slice_counts_[face_id]) > window_slices) return false;
  if (queued_ranges_.empty()) {
    const std::optional<GenerationIndex> index = open_next_generation();
    if (!index) return false;
    queued_ranges_.push_back({*index, get_missing_ranks(*index)});
  }
  Range range = queued_ranges_.front();
  range.face_id = face_id;
  const uint64_t tag = (uint64_t{range.generation_index} << 32) | range_count_++;
  Interest interest{{get_content_id(), range.generation_index}, range.remaining_counts};
  if (sum_counts(interest.counts) == kGenerationSize * kStripeCount) interest.first_segment = 0;
  if (!get_faces().send_interest(face_id, interest, tag)) return false;
  ++get_counters().interests_sent;
  queued_ranges_.pop_front();
  outstanding_slice_counts_[face_id] += sum_counts(range.remaining_counts);
  assigned_ranges_[tag] = range;
  return true;
}

void UncodedClient::handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& slice) {
  const auto index = static_cast<GenerationIndex>(tag >> 32);
  const bool is_innovative = decode_slice(index, slice);
  const auto range = assigned_ranges_.find(tag);
  if (range == assigned_ranges_.end() || range->second.remaining_counts[slice.stripe] == 0) return;
  if (!is_innovative && get_missing_ranks(index)[slice.stripe] > 0)
    queued_ranges_.emplace_front(Range{index}).remaining_counts[slice.stripe] = 1;
  --range->second.remaining_counts[slice.stripe];
  --outstanding_slice_counts_[range->second.face_id];
  if (sum_counts(range->second.remaining_counts) == 0) assigned_ranges_.erase(range);
}

void UncodedClient::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  for (auto position = assigned_ranges_.begin(); position != assigned_ranges_.end();) {
    const auto& [tag, range] = *position++;
    if (range.face_id == face_id) release_range(tag);
  }
}

void UncodedClient::handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) {
  if (state == FaceState::kSilent) handle_face_down(now, face_id);
}

void UncodedClient::release_range(uint64_t tag) {
  const auto node = assigned_ranges_.extract(tag);
  if (node.empty()) return;
  outstanding_slice_counts_[node.mapped().face_id] -= sum_counts(node.mapped().remaining_counts);
  queued_ranges_.push_front(node.mapped());
}

}  // namespace rankcast::testbed
