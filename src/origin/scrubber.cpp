#include "origin/scrubber.hpp"

#include "origin/executor_queues.hpp"
#include "store/damage_markers.hpp"

namespace rankcast {
namespace {

/// Leaves the disk to clients after a restart, yet an origin that restarts daily still scrubs.
constexpr Duration kFirstPassDelay = 10min;
constexpr GenerationIndex kScrubBatchGenerationCount = 16;

}  // namespace

void Scrubber::load_damage_markers() {
  tasks_.submit_task(
      kScrubQueue, [store = store_] { return list_damage_markers(*store); },
      [this](TimePoint /*now*/, const Result<std::vector<ContentId>>& markers) {
        log_store_error(markers.map([this](const auto& content_ids) {
          for (const ContentId& content_id : content_ids)
            report_damage(content_id, {ErrorCode::kIo, "a restart interrupted its repair"});
        }));
      });
}

void Scrubber::resume_repairs() {
  std::erase_if(marked_contents_, [this](const auto& item) {
    const auto& [content_id, error] = item;
    if (!inventory_->find_served_manifest(content_id)) return false;
    replicator_->handle_damage({content_id, 0}, error);
    return true;
  });
}

std::vector<ContentId> Scrubber::list_postponed_repairs() const {
  const auto is_published = [](const Inventory::Entry& entry) { return entry.record && entry.is_complete; };
  std::vector<ContentId> content_ids;
  for (const auto& [content_id, error] : marked_contents_) {
    if (!inventory_->get_generations(content_id, is_published).get_ranges().empty())
      content_ids.push_back(content_id);
  }
  return content_ids;
}

TimePoint Scrubber::poll(TimePoint now) {
  resume_repairs();
  if (options_.bytes_per_second == 0) return kNoDeadline;
  if (next_pass_time_ == kNoDeadline) next_pass_time_ = now + std::min(options_.interval, kFirstPassDelay);
  if (remaining_contents_.empty() && now >= next_pass_time_) start_pass(now);
  while (!remaining_contents_.empty() && now >= next_batch_time_) {
    const ContentId& content_id = remaining_contents_.back();
    const auto manifest = inventory_->find_served_manifest(content_id);
    if (manifest && manifest->size_bytes > 0 && !inventory_->get_damaged_contents().contains(content_id)) {
      verify_batch(now, manifest);
    } else {
      finish_content();
    }
  }
  return remaining_contents_.empty() ? next_pass_time_ : next_batch_time_;
}

void Scrubber::start_pass(TimePoint now) {
  next_pass_time_ = now + options_.interval;
  inventory_->repair_records();
  remaining_contents_ = inventory_->list_served_contents();
  if (remaining_contents_.empty()) return;
  // With a random start, passes that restarts interrupt still cover every content.
  const auto start_index = static_cast<std::ptrdiff_t>(random_.sample_below(remaining_contents_.size()));
  std::ranges::rotate(remaining_contents_, remaining_contents_.begin() + start_index);
}

void Scrubber::verify_batch(TimePoint now, const std::shared_ptr<const Manifest>& manifest) {
  const ContentLayout layout(manifest->size_bytes);
  const GenerationIndex data_count = layout.get_data_generation_count();
  const GenerationIndex begin = next_index_;
  const GenerationIndex end = next_index_ = std::min(begin + kScrubBatchGenerationCount, data_count);
  const auto list_indexes = [this, manifest, begin, end] {
    return inventory_->get_served_generations(manifest->content_id).list_indexes({begin, end});
  };
  const std::vector<GenerationIndex> indexes = list_indexes();
  uint64_t size_bytes = 0;
  for (const GenerationIndex index : indexes) size_bytes += layout.get_generation_size(index);
  const TimePoint next_time =
      now + from_seconds(static_cast<double>(size_bytes) / static_cast<double>(options_.bytes_per_second));
  verified_bytes_ += size_bytes;
  next_batch_time_ = kNoDeadline;
  tasks_.submit_task(
      kScrubQueue,
      // Each data generation is verified through its hash pages, so the data generations cover all used
      // pages.
      [store = store_, manifest, indexes] {
        return store->open_content(*manifest, OpenMode::kReadUncached).and_then([&](ContentFiles files) {
          return files.verify_generations(indexes);
        });
      },
      [=, this](TimePoint /*now*/, const Result<>& result) {
        next_batch_time_ = next_time;
        // An unpublish can have erased generations during the batch.
        if (!result && indexes == list_indexes()) {
          for (const GenerationIndex index : indexes)
            replicator_->handle_damage({manifest->content_id, index}, result.error());
        }
        if (end == data_count) finish_content();
      });
}

void Scrubber::finish_content() {
  remaining_contents_.pop_back();
  next_index_ = 0;
  if (remaining_contents_.empty()) ++pass_count_;
}

void Scrubber::collect_metrics(MetricList& metrics) const {
  metrics.add_counter("rankcast_origin_scrubbed_bytes_total", "Bytes that the scrub has read.",
                      verified_bytes_);
  metrics.add_counter("rankcast_origin_scrub_passes_total", "Completed passes of the scrub.", pass_count_);
}

}  // namespace rankcast
