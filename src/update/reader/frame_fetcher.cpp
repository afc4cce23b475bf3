#include "update/reader/frame_fetcher.hpp"

#include <numeric>
#include <utility>

#include "coding/generation.hpp"
#include "consumer/consumer.hpp"

namespace rankcast {
namespace {

/// Beyond this count, a generation that two distant frames share is fetched twice.
constexpr size_t kMaxIdleSlotCount = 48;

/// In the order of the fetch, each run of generations ends inside a frame. The slots of this many of the
/// largest frames may wait beyond the window (journal/unordered-frames.md).
constexpr size_t kMaxIncompleteFrameCount = 8;

/// Enough to keep the threads busy while the paused fetch resumes.
constexpr size_t kMaxQueuedFrameCount = 4 * kWorkerQueueCount;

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
  unstarted_count_ = requests_.size();
  unordered_frames_.clear();
  max_unordered_frame_slots_ = 0;
  start_order_.resize(requests_.size());
  std::iota(start_order_.begin(), start_order_.end(), 0);
  later_use_counts_.clear();
  for (const size_t request_index : start_order_) {
    const std::vector<GenerationKey> keys = list_generations(request_index);
    ++later_use_counts_[keys.front()];
    ++later_use_counts_[keys.back()];
  }
  announce_requests();
  watch_scarcity();
  start_frames();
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

void FrameFetcher::watch_scarcity() {
  std::map<ContentId, uint64_t> content_bytes;
  for (const auto& [pack, range] : requests_) content_bytes[pack->content->content_id] += range.size_bytes;
  batch_token_ = std::make_shared<FrameFetcher*>(this);
  for (const auto& [content_id, size_bytes] : content_bytes) {
    if (size_bytes < uint64_t{Consumer::kMinUnorderedRange} * kGenerationBytes) continue;
    listener_->watch_scarcity(content_id, [token = std::weak_ptr(batch_token_), id = content_id] {
      const auto fetcher = token.lock();
      return fetcher ? (*fetcher)->take_unstarted_frames(id) : UnorderedRequest{};
    });
  }
}

// A frame stays in `start_order_` if all of its generations are requested or present.
UnorderedRequest FrameFetcher::take_unstarted_frames(const ContentId& content_id) {
  UnorderedRequest request;
  std::vector<UnorderedFrames::Use> uses;
  std::erase_if(start_order_, [&](size_t request_index) {
    const Pack& pack = *requests_[request_index].pack;
    if (pack.content->content_id != content_id) return false;
    std::vector<GenerationKey> keys = list_generations(request_index);
    max_unordered_frame_slots_ = std::max(max_unordered_frame_slots_, keys.size());
    std::erase_if(keys, [this](const GenerationKey& key) { return slots_.contains(key); });
    for (const GenerationKey& key : keys) uses.push_back({key.index, static_cast<uint32_t>(request_index)});
    request.is_optional |= pack.is_optional;
    return !keys.empty();
  });
  request.generations =
      unordered_frames_.try_emplace(content_id, std::move(uses)).first->second.list_generations();
  return request;
}

void FrameFetcher::handle_unordered_generation(const GenerationKey& key,
                                               std::shared_ptr<const Generation> generation) {
  slots_[key].generation = std::move(generation);
  add_idle_slot(key);
  for (const size_t request_index : unordered_frames_.at(key.content_id).take_complete_frames(key.index))
    start_frame(request_index);
}

void FrameFetcher::add_idle_slot(const GenerationKey& key) {
  slots_.at(key).idle_position = idle_keys_.insert(idle_keys_.end(), key);
  const size_t max_count =
      unordered_frames_.empty()
          ? kMaxIdleSlotCount
          : listener_->get_window_size() + std::min(kMaxIncompleteFrameCount * max_unordered_frame_slots_,
                                                    kMaxFrameBytes / kGenerationBytes);
  for (; idle_keys_.size() > max_count; idle_keys_.pop_front()) slots_.erase(idle_keys_.front());
}

bool FrameFetcher::is_backlogged() const {
  return !unordered_frames_.empty() &&
         std::reduce(queued_frame_counts_.begin(), queued_frame_counts_.end()) >= kMaxQueuedFrameCount;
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
void FrameFetcher::start_frames() {
  const size_t max_slot_count = listener_->get_window_size();
  while (!start_order_.empty()) {
    const size_t request_index = start_order_.front();
    const size_t slot_count =
        slots_.size() - idle_keys_.size() + (requests_[request_index].range.size_bytes / kGenerationBytes);
    if (slot_count >= max_slot_count && !missing_counts_.empty()) return;
    start_order_.pop_front();
    start_frame(request_index);
  }
}

void FrameFetcher::start_frame(size_t request_index) {
  --unstarted_count_;
  size_t& missing_count = missing_counts_[request_index];
  const std::vector<GenerationKey> keys = list_generations(request_index);
  for (const GenerationKey& key : keys) {
    const auto [entry, is_new] = slots_.try_emplace(key);
    Slot& slot = entry->second;
    if (slot.user_count++ == 0 && !is_new) idle_keys_.erase(slot.idle_position);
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
  if (!generation) {
    unavailable_contents_.insert(key.content_id);
    generation = Generation::allocate(0);
  }
  if (!slots_.contains(key)) {
    handle_unordered_generation(key, std::move(generation));
    return;
  }
  Slot& slot = slots_.at(key);
  slot.generation = std::move(generation);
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
    if (has_later_use) {
      add_idle_slot(key);
    } else {
      slots_.erase(key);
    }
  }
  start_frames();
  if (!missing_counts_.empty() || unstarted_count_ > 0) return;
  handle_frame_ = {};
  batch_token_.reset();
  std::exchange(completion_, {})(now);
}

}  // namespace rankcast
