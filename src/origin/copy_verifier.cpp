#include "origin/copy_verifier.hpp"

namespace rankcast {
namespace {

/// 8 MiB, so that a transfer on the same queue is not delayed for long.
constexpr GenerationIndex kVerifiedBatchGenerationCount = 32;
constexpr Duration kDamageRetryInterval = 50ms;

/// The sync covers the writes of a repair that is still running.
std::optional<CopyVerifier::Damage> find_damage(const Store& store, const Manifest& manifest,
                                                std::span<const GenerationIndex> indexes,
                                                bool is_last_batch) {
  Result<ContentFiles> files = store.open_content(manifest, OpenMode::kReadUncached);
  if (!files) return {{indexes.front(), files.error()}};
  Bytes buffer(kGenerationBytes);
  for (const GenerationIndex index : indexes) {
    if (const Result<> result = files->read_generation(index, buffer); !result)
      return {{index, result.error()}};
  }
  if (const Result<> result = is_last_batch ? files->sync_files() : Result<>{}; !result)
    return {{indexes.back(), result.error()}};
  return std::nullopt;
}

}  // namespace

TimePoint CopyVerifier::poll(TimePoint now) {
  if (now >= next_batch_time_) verify_batch();
  return next_batch_time_;
}

void CopyVerifier::verify_batch() {
  next_batch_time_ = kNoDeadline;
  const std::vector<GenerationRange>& ranges = generations_.get_ranges();
  const auto range = std::ranges::upper_bound(ranges, next_index_, {}, &GenerationRange::end);
  if (range == ranges.end()) {
    is_verified_ = true;
    return;
  }
  const GenerationIndex begin = std::max(range->begin, next_index_);
  const GenerationIndex end = begin + kVerifiedBatchGenerationCount;
  tasks_.submit_task(
      queue_index_,
      [store = store_, manifest = manifest_, indexes = generations_.list_indexes({begin, end}),
       is_last_batch = end >= ranges.back().end] {
        return find_damage(*store, *manifest, indexes, is_last_batch);
      },
      [this, end](TimePoint now, const std::optional<Damage>& damage) {
        damage_ = damage;
        next_index_ = damage ? damage->index : end;
        next_batch_time_ = damage ? now + kDamageRetryInterval : now;
      });
}

}  // namespace rankcast
