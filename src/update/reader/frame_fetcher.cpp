#include "update/reader/frame_fetcher.hpp"

#include <numeric>
#include <utility>

#include "coding/generation.hpp"
#include "consumer/consumer.hpp"

namespace rankcast {
namespace {

/// Limits the generations that a batch requests before a router can have said what it has.
constexpr size_t kMaxInitialSlotCount = 64;

/// Beyond this count, a generation that two distant frames share is fetched twice.
constexpr size_t kMaxIdleSlotCount = 48;

bool is_valid_request(const FrameRequest& request) {
  return request.range.size_bytes > 0 && request.range.size_bytes <= kMaxFrameBytes &&
         request.range.get_end() <= request.pack->content->size_bytes;
}

Bytes join_generations(std::span<const std::shared_ptr<const Generation>> generations, ByteRange range) {
  Bytes frame;
  frame.reserve(range.size_bytes);
  size_t offset = range.offset % kGenerationBytes;
  for (const auto& generation : generations) {
    const ByteSpan bytes = generation->get_bytes().subspan(std::exchange(offset, 0));
    ByteWriter(frame).write_bytes(
        bytes.first(std::min<size_t>(bytes.size(), range.size_bytes - frame.size())));
  }
  return frame;
}

}  // namespace

void FrameFetcher::fetch_frames(std::vector<FrameRequest> requests, FrameHandler handle_frame,
                                DiskTasks::Completion completion) {
  if (const bool is_valid = std::ranges::all_of(requests, is_valid_request); !is_valid || requests.empty()) {
    tasks_->run_task(
        DiskQueue::kWrite, [is_valid] { return is_valid ? Result<>() : make_format_error("frame range"); },
        std::move(completion));
    return;
  }
  if (request_observer_) std::ranges::for_each(requests, request_observer_);
  requests_ = std::move(requests);
  handle_frame_ = std::move(handle_frame);
  completion_ = std::move(completion);
  started_count_ = 0;
  start_order_.resize(requests_.size());
  std::iota(start_order_.begin(), start_order_.end(), 0);
  later_use_counts_.clear();
  for (const size_t request_index : start_order_) {
    const std::vector<GenerationKey> keys = list_generations(request_index);
    ++later_use_counts_[keys.front()];
    ++later_use_counts_[keys.back()];
  }
  announce_requests();
  watch_availability();
  start_frames(kMaxInitialSlotCount);
}

void FrameFetcher::prefetch_range(const Pack& pack, ByteRange range) {
  const auto [begin, end] = get_generation_range(range);
  for (GenerationIndex index = begin; index < end; ++index) {
    if (slots_.try_emplace({pack.content->content_id, index}, Slot{.user_count = 1}).second)
      listener_->request_content_range(pack.content, index, index + 1);
  }
}

void FrameFetcher::announce_requests() {
  std::map<ContentId, std::set<GenerationIndex>> content_indexes;
  for (size_t request_index = 0; request_index < requests_.size(); ++request_index) {
    for (const GenerationKey& key : list_generations(request_index)) {
      if (!slots_.contains(key)) content_indexes[key.content_id].insert(key.index);
    }
  }
  for (const auto& [content_id, indexes] : content_indexes)
    listener_->announce_requests(content_id, indexes.size());
}

void FrameFetcher::watch_availability() {
  std::map<ContentId, uint64_t> content_bytes;
  for (const auto& [pack, range] : requests_) content_bytes[pack->content->content_id] += range.size_bytes;
  const auto [content_id, size_bytes] =
      *std::ranges::max_element(content_bytes, {}, [](const auto& entry) { return entry.second; });
  availability_ = std::make_shared<Availability>(Availability{content_id});
  if (size_bytes < uint64_t{Consumer::kMinUnorderedRange} * kGenerationBytes) return;
  listener_->watch_availability(content_id, [availability = availability_](const GenerationSet& generations) {
    availability->generations = generations;
  });
}

bool FrameFetcher::is_available(size_t request_index) const {
  const auto& [pack, range] = requests_[request_index];
  const GenerationKey key{pack->content->content_id, get_generation_range(range).end - 1};
  const bool shares_generation = request_index == start_order_[started_count_] && slots_.contains(key);
  return shares_generation ||
         (key.content_id == availability_->content_id && availability_->generations.contains(key.index));
}

// Without such a frame, the batch continues behind the last one, as the other readers of the router do.
void FrameFetcher::skip_to_available_frame() {
  if (availability_->generations.is_empty()) return;
  const std::span unstarted = std::span(start_order_).subspan(started_count_);
  const auto frame = std::ranges::find_if(unstarted, std::bind_front(&FrameFetcher::is_available, this));
  if (frame == unstarted.end()) availability_->generations = {};
  std::ranges::rotate(unstarted, frame);
}

std::vector<GenerationKey> FrameFetcher::list_generations(size_t request_index) const {
  const auto& [pack, range] = requests_[request_index];
  std::vector<GenerationKey> keys;
  const auto [begin, end] = get_generation_range(range);
  for (GenerationIndex index = begin; index < end; ++index)
    keys.push_back({pack->content->content_id, index});
  return keys;
}

// A frame keeps its slots until its handler has returned, so a slow disk slows the download.
void FrameFetcher::start_frames(size_t max_slot_count) {
  max_slot_count = std::min(max_slot_count, listener_->get_window_size());
  while (started_count_ < requests_.size()) {
    skip_to_available_frame();
    const size_t slot_count = slots_.size() - idle_slot_count_ +
                              (requests_[start_order_[started_count_]].range.size_bytes / kGenerationBytes);
    if (slot_count >= max_slot_count && !missing_counts_.empty()) return;
    start_frame(start_order_[started_count_++]);
  }
}

void FrameFetcher::start_frame(size_t request_index) {
  size_t& missing_count = missing_counts_[request_index];
  const std::vector<GenerationKey> keys = list_generations(request_index);
  for (const GenerationKey& key : keys) {
    const auto [entry, is_new] = slots_.try_emplace(key);
    Slot& slot = entry->second;
    if (slot.user_count++ == 0 && !is_new) --idle_slot_count_;
    const Pack& pack = *requests_[request_index].pack;
    const bool needs_retry = slot.generation && slot.generation->get_size() == 0 && !pack.is_optional;
    if (needs_retry) slot.generation = nullptr;
    if (slot.generation) continue;
    ++missing_count;
    slot.waiting_requests.push_back(request_index);
    if (!is_new && !needs_retry) continue;
    pack.is_optional ? listener_->request_optional_generation(pack.content, key.index)
                     : listener_->request_content_range(pack.content, key.index, key.index + 1);
  }
  --later_use_counts_.at(keys.front());
  --later_use_counts_.at(keys.back());
  // The generations at the ends of a batch stay, because a later batch can read the adjacent section.
  if (request_index == 0) ++slots_.at(keys.front()).user_count;
  if (request_index + 1 == requests_.size()) ++slots_.at(keys.back()).user_count;
  if (missing_count == 0) process_frame(request_index);
}

void FrameFetcher::handle_generation(const GenerationKey& key, std::shared_ptr<const Generation> generation) {
  Slot& slot = slots_.at(key);
  if (!generation) unavailable_contents_.insert(key.content_id);
  slot.generation = generation ? std::move(generation) : Generation::allocate(0);
  for (const size_t request_index : std::exchange(slot.waiting_requests, {})) {
    if (--missing_counts_.at(request_index) == 0) process_frame(request_index);
  }
}

void FrameFetcher::process_frame(size_t request_index) {
  std::vector<std::shared_ptr<const Generation>> generations;
  for (const GenerationKey& key : list_generations(request_index)) {
    generations.push_back(slots_.at(key).generation);
  }
  const size_t queue_index = std::ranges::min_element(queued_frame_counts_) - queued_frame_counts_.begin();
  ++queued_frame_counts_[queue_index];
  tasks_->run_task(
      static_cast<DiskQueue>(queue_index),
      [this, request_index, generations = std::move(generations)]() -> Result<> {
        if (std::ranges::any_of(generations,
                                [](const auto& generation) { return generation->get_size() == 0; }))
          return {};
        const auto& [pack, range] = requests_[request_index];
        Result<Bytes> frame = join_generations(generations, range);
        if (!pack->is_raw) frame = decode_frame(std::move(*frame), pack->key);
        return frame.and_then([&](const Bytes& bytes) { return handle_frame_(request_index, bytes); });
      },
      [this, request_index, queue_index](TimePoint now) {
        --queued_frame_counts_[queue_index];
        finish_frame(now, request_index);
      });
}

void FrameFetcher::finish_frame(TimePoint now, size_t request_index) {
  missing_counts_.erase(request_index);
  for (const GenerationKey& key : list_generations(request_index)) {
    if (--slots_.at(key).user_count > 0) continue;
    const auto use_count = later_use_counts_.find(key);
    const bool has_later_use = use_count != later_use_counts_.end() && use_count->second > 0;
    if (has_later_use && idle_slot_count_ < kMaxIdleSlotCount) {
      ++idle_slot_count_;
    } else {
      slots_.erase(key);
    }
  }
  start_frames();
  if (!missing_counts_.empty()) return;
  handle_frame_ = {};
  std::exchange(completion_, {})(now);
}

}  // namespace rankcast
