#include "consumer/fetch_table.hpp"

#include <utility>

#include "base/result.hpp"

namespace rankcast {
namespace {

// A content may have this many active generations although stalled contents occupy all decoders.
constexpr size_t kGuaranteedGenerations = 8;

Digest read_hash(const Generation& page, size_t slot_index) {
  ByteReader reader(page.get_bytes());
  reader.read_bytes(slot_index * kDigestBytes);
  return reader.read_array<kDigestBytes>();
}

void set_round(GenerationFetch& fetch, uint64_t round) {
  fetch.round = round;
  if (fetch.stage != GenerationFetch::Stage::kPending) return;
  fetch.content->pending.erase(fetch.pending_position);
  fetch.pending_position = fetch.content->pending.emplace(round, &fetch);
}

void advance_to_round(GenerationFetch& fetch, uint64_t round) {
  if (round < fetch.round) set_round(fetch, round);
}

}  // namespace

ContentFetch& FetchTable::find_or_add_content(const std::shared_ptr<const Manifest>& manifest) {
  return contents_.try_emplace(manifest->content_id, manifest).first->second;
}

ContentFetch* FetchTable::find_content(const ContentId& content_id) {
  const auto entry = contents_.find(content_id);
  return entry == contents_.end() ? nullptr : &entry->second;
}

void FetchTable::remove_content(ContentFetch& content) {
  while (!content.generations.empty()) remove_fetch(content.generations.begin()->second);
  const ContentId content_id = content.manifest->content_id;
  contents_.erase(content_id);
}

void FetchTable::remove_idle_contents() {
  std::erase_if(contents_, [](const auto& entry) {
    const ContentFetch& content = entry.second;
    return content.generations.empty() && !content.has_ranges();
  });
}

GenerationFetch& FetchTable::find_or_add_fetch(ContentFetch& content, GenerationIndex index,
                                               size_t queue_position) {
  RANKCAST_ASSERT(index < content.layout.get_generation_count());
  const auto [entry, is_new] = content.generations.try_emplace(index);
  GenerationFetch& fetch = entry->second;
  const uint64_t round = content.current_round + queue_position;
  if (!is_new) {
    if (fetch.stage == GenerationFetch::Stage::kPartial && !fetch.is_expedited) fetch.round = round;
    advance_to_round(fetch, round);
    return fetch;
  }
  fetch.content = &content;
  fetch.round = round;
  fetch.key = {content.manifest->content_id, index};
  fetch.full_ranks = get_full_ranks(content.layout.get_generation_size(index));
  fetch.pending_position = content.pending.emplace(round, &fetch);
  if (content.layout.is_hash_page(index)) {
    fetch.target_ranks = fetch.full_ranks;
    set_stage(fetch, GenerationFetch::Stage::kActive);
    fetch.cached_page = find_page(fetch.key);
    if (!fetch.cached_page) request_expected_hash(fetch);
    queue_update(fetch);
  }
  return fetch;
}

GenerationFetch* FetchTable::find_fetch(const GenerationKey& key) {
  ContentFetch* content = find_content(key.content_id);
  if (content == nullptr) return nullptr;
  const auto entry = content->generations.find(key.index);
  return entry == content->generations.end() ? nullptr : &entry->second;
}

void FetchTable::request_expected_hash(GenerationFetch& fetch) {
  ContentFetch& content = *fetch.content;
  const auto location = content.layout.get_hash_location(fetch.key.index);
  if (!location) {
    fetch.expected_hash = content.manifest->tree_root;
  } else if (const auto page = find_page({fetch.key.content_id, location->page_index})) {
    fetch.expected_hash = read_hash(*page, location->slot_index);
  } else {
    fetch.page_fetch = &find_or_add_fetch(content, location->page_index);
    fetch.page_slot_index = location->slot_index;
    fetch.page_fetch->dependents.push_back(&fetch);
  }
}

void FetchTable::complete_fetch(GenerationFetch& fetch, const std::shared_ptr<const Generation>& generation) {
  for (GenerationFetch* dependent : fetch.dependents) {
    dependent->expected_hash = read_hash(*generation, dependent->page_slot_index);
    dependent->page_fetch = nullptr;
    queue_update(*dependent);
  }
  if (fetch.content->layout.is_hash_page(fetch.key.index) && pages_.emplace(fetch.key, generation).second) {
    page_order_.push_back(fetch.key);
    if (page_order_.size() > max_active_generations_) {
      pages_.erase(page_order_.front());
      page_order_.pop_front();
    }
  }
  remove_fetch(fetch);
}

void FetchTable::remove_fetch_if_unused(GenerationFetch& fetch) {
  if (!fetch.is_requested && !fetch.is_in_range && fetch.dependents.empty()) remove_fetch(fetch);
}

void FetchTable::remove_fetch(GenerationFetch& fetch) {
  release_fetch_(fetch);
  suspend_fetch(fetch);
  const GenerationIndex index = fetch.key.index;
  fetch.content->generations.erase(index);
}

bool FetchTable::can_start_generation(const ContentFetch& content) const {
  const bool is_guaranteed = content.active_count < std::min(kGuaranteedGenerations, max_active_generations_);
  return content.has_startable_generation() &&
         active_count_ < (is_guaranteed ? 2 : 1) * max_active_generations_;
}

GenerationFetch& FetchTable::take_next_generation(ContentFetch& content) {
  if (!content.pending.empty()) {
    GenerationFetch& fetch = *content.pending.begin()->second;
    content.current_round = std::max(content.current_round, fetch.round);
    return fetch;
  }
  if (content.ranges.empty())
    return take_unordered_generation(content,
                                     find_cyclic_member(content.unordered_generations, content.cursor));
  GenerationRange& range = content.ranges.front();
  const GenerationIndex index = range.begin++;
  if (range.begin == range.end) content.ranges.pop_front();
  return add_range_fetch(content, index);
}

GenerationFetch& FetchTable::take_unordered_generation(ContentFetch& content, GenerationIndex index) {
  content.unordered_generations.remove_index(index);
  return add_range_fetch(content, index);
}

void FetchTable::return_unordered_generation(GenerationFetch& fetch) {
  fetch.content->unordered_generations.add_range({fetch.key.index, fetch.key.index + 1});
  remove_fetch(fetch);
}

GenerationFetch& FetchTable::add_range_fetch(ContentFetch& content, GenerationIndex index) {
  GenerationFetch& fetch = find_or_add_fetch(content, index);
  content.cursor = index + 1;
  fetch.is_in_range = true;
  fetch.target_ranks = fetch.full_ranks;
  return fetch;
}

void FetchTable::start_generation(GenerationFetch& fetch) {
  if (!fetch.expected_hash && !fetch.cached_page && fetch.page_fetch == nullptr) request_expected_hash(fetch);
  set_stage(fetch, GenerationFetch::Stage::kActive);
}

void FetchTable::suspend_fetch(GenerationFetch& fetch) {
  set_stage(fetch, GenerationFetch::Stage::kSuspended);
  if (GenerationFetch* page_fetch = std::exchange(fetch.page_fetch, nullptr)) {
    std::erase(page_fetch->dependents, &fetch);
    remove_fetch_if_unused(*page_fetch);
  }
}

void FetchTable::requeue_fetch(GenerationFetch& fetch) {
  if (fetch.stage == GenerationFetch::Stage::kPending) return;
  set_stage(fetch, GenerationFetch::Stage::kPending);
  fetch.pending_position = fetch.content->pending.emplace(fetch.round, &fetch);
}

void FetchTable::mark_expedited(GenerationFetch& fetch, TimePoint stall_time) {
  fetch.is_expedited = true;
  fetch.stall_time = stall_time;
  advance_to_round(fetch, static_cast<uint64_t>(stall_time.time_since_epoch().count()));
  queue_update(fetch);
}

void FetchTable::clear_expedited(GenerationFetch& fetch) {
  fetch.is_expedited = false;
  fetch.stall_time = kNoDeadline;
  set_round(fetch, fetch.content->current_round);
}

void FetchTable::set_stage(GenerationFetch& fetch, GenerationFetch::Stage stage) {
  ContentFetch& content = *fetch.content;
  if (fetch.stage == stage) return;
  if (fetch.stage == GenerationFetch::Stage::kPending) content.pending.erase(fetch.pending_position);
  const bool is_counted = !content.layout.is_hash_page(fetch.key.index);
  if (is_counted && stage == GenerationFetch::Stage::kActive) {
    ++content.active_count;
    ++active_count_;
  } else if (is_counted && fetch.stage == GenerationFetch::Stage::kActive) {
    --content.active_count;
    --active_count_;
  }
  fetch.stage = stage;
}

std::shared_ptr<const Generation> FetchTable::find_page(const GenerationKey& key) const {
  const auto entry = pages_.find(key);
  return entry == pages_.end() ? nullptr : entry->second;
}

void FetchTable::queue_update(GenerationFetch& fetch) {
  if (fetch.is_queued_for_update || !fetch.is_in_progress()) return;
  fetch.is_queued_for_update = true;
  update_queue_.push_back(fetch.key);
}

GenerationFetch* FetchTable::take_update() {
  while (!update_queue_.empty()) {
    GenerationFetch* fetch = find_fetch(update_queue_.front());
    update_queue_.pop_front();
    if (fetch == nullptr || !fetch->is_queued_for_update) continue;
    fetch->is_queued_for_update = false;
    if (fetch->is_in_progress()) return fetch;
  }
  return nullptr;
}

}  // namespace rankcast
