#include "bench/router/load_client.hpp"

#include <utility>

#include "coding/generation.hpp"
#include "config/key_files.hpp"
#include "content/layout.hpp"

namespace rankcast {
namespace {

constexpr size_t kSlicesPerGeneration = kGenerationSize * kStripeCount;
constexpr size_t kWindowSlices = 32 * kSlicesPerGeneration;

}  // namespace

LoadClient::LoadClient(const LoadOptions& options, size_t client_index, const NetworkPath& path)
    : options_(&options),
      faces_(make_face_options(Role::kClient)),
      face_id_(faces_.open_face(path)),
      consumer_(faces_, *this, {.requests_source_segments = options.requests_source_segments}) {
  faces_.add_listener(*this);
  if (!options.verifies_generations) faces_.set_slice_handler(*this);
  const auto get_part_begin = [&](size_t part_index) {
    return static_cast<GenerationIndex>(options.manifest->size_bytes / kGenerationBytes * part_index /
                                        options.client_count);
  };
  if (options.pattern == RequestPattern::kScattered || options.pattern == RequestPattern::kPartitioned) {
    next_index_ = get_part_begin(client_index);
    end_index_ = get_part_begin(options.pattern == RequestPattern::kScattered ? options.client_count
                                                                              : client_index + 1);
  }
}

TimePoint LoadClient::poll(TimePoint now, DatagramSink& sink) {
  if (now < options_->request_time) return std::min(options_->request_time, faces_.poll(now, sink));
  if (!options_->verifies_generations) {
    fill_request_window();
  } else if (remaining_generation_count_ == 0 && !is_finished_) {
    remaining_generation_count_ = end_index_ - next_index_;
    consumer_.request_range(options_->manifest, std::exchange(next_index_, 0), end_index_);
  }
  if (options_->verifies_generations) update_received_bytes();
  const TimePoint consumer_deadline = consumer_.poll(now);
  const bool needs_range =
      options_->verifies_generations && remaining_generation_count_ == 0 && !is_finished_;
  return std::min(needs_range ? now : consumer_deadline, faces_.poll(now, sink));
}

// A generation takes seconds on a slow link, so the slices of unfinished ones count too.
void LoadClient::update_received_bytes() {
  const ConsumerCounters& counters = get_counters();
  received_bytes_ =
      (counters.slices_received - counters.slices_non_innovative) * kGenerationBytes / kSlicesPerGeneration;
}

void LoadClient::handle_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                                   std::shared_ptr<const Generation> /*generation*/) {
  update_received_bytes();
  const RequestPattern pattern = options_->pattern;
  is_finished_ = --remaining_generation_count_ == 0 &&
                 (pattern == RequestPattern::kPartitioned || pattern == RequestPattern::kSingleRequest);
}

void LoadClient::fill_request_window() {
  while (outstanding_slice_count_ < kWindowSlices &&
         faces_.send_interest(face_id_,
                              {.key = {options_->manifest->content_id, next_index_},
                               .counts = get_full_ranks(kGenerationBytes),
                               .first_segment = 0},
                              0)) {
    next_index_ = (next_index_ + 1) % end_index_;
    outstanding_slice_count_ += kSlicesPerGeneration;
  }
}

void LoadClient::handle_slice(TimePoint /*now*/, uint64_t /*tag*/, const ReceivedSlice& /*slice*/) {
  if (--outstanding_slice_count_ % kSlicesPerGeneration == 0) received_bytes_ += kGenerationBytes;
}

}  // namespace rankcast
