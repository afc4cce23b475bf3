// Proves that the store has some generations of a content intact and durable.
// It reads the device, not the page cache, and waits at a damaged generation until that is repaired.
#pragma once

#include "base/task_scope.hpp"
#include "store/store.hpp"

namespace rankcast {

class CopyVerifier {
 public:
  struct Damage {
    GenerationIndex index = 0;
    Error error;
  };

  CopyVerifier(const Store& store, Executor& executor, size_t queue_index,
               std::shared_ptr<const Manifest> manifest, GenerationSet generations)
      : store_(&store),
        tasks_(executor),
        queue_index_(queue_index),
        manifest_(std::move(manifest)),
        generations_(std::move(generations)) {}

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool is_verified() const { return is_verified_; }

  /// Rises with each verified generation.
  [[nodiscard]] GenerationIndex get_next_index() const { return next_index_; }

  /// Returns the failure of the last batch, which is repeated periodically.
  [[nodiscard]] const std::optional<Damage>& get_damage() const { return damage_; }

 private:
  void verify_batch();

  const Store* store_;
  TaskScope tasks_;
  size_t queue_index_;
  std::shared_ptr<const Manifest> manifest_;
  GenerationSet generations_;
  GenerationIndex next_index_ = 0;
  TimePoint next_batch_time_ = TimePoint::min();  ///< kNoDeadline while a batch runs, and after the last.
  std::optional<Damage> damage_;
  bool is_verified_ = false;
};

}  // namespace rankcast
