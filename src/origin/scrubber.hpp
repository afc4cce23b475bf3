// Verifies all stored content periodically, at a limited rate, so that damage is repaired while a second copy
// is intact. It reads the device, not the page cache. At start-up it reports the damage that the previous
// process left unrepaired.
#pragma once

#include "base/random.hpp"
#include "origin/replicator.hpp"

namespace rankcast {

class Scrubber {
 public:
  Scrubber(const ScrubOptions& options, uint64_t seed, const Store& store, Executor& executor,
           Inventory& inventory, Replicator& replicator)
      : options_(options),
        random_(seed),
        store_(&store),
        inventory_(&inventory),
        replicator_(&replicator),
        tasks_(executor) {
    load_damage_markers();
  }

  /// Starts the repair of the content as soon as the inventory serves it.
  void report_damage(const ContentId& content_id, const Error& error) {
    marked_contents_.emplace(content_id, error);
  }

  /// Returns the stored contents whose repair waits for the trust in their key, or for a durable record.
  [[nodiscard]] std::vector<ContentId> list_postponed_repairs() const;

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);
  void collect_metrics(MetricList& metrics) const;

 private:
  void load_damage_markers();
  void resume_repairs();
  void start_pass(TimePoint now);
  void verify_batch(TimePoint now, const std::shared_ptr<const Manifest>& manifest);
  void finish_content();

  ScrubOptions options_;
  Random random_;
  const Store* store_;
  Inventory* inventory_;
  Replicator* replicator_;
  TaskScope tasks_;
  std::map<ContentId, Error> marked_contents_;  ///< Each is reported once the inventory serves it.
  std::vector<ContentId> remaining_contents_;   ///< The last one is being verified.
  GenerationIndex next_index_ = 0;
  TimePoint next_pass_time_ = kNoDeadline;  ///< kNoDeadline until the first poll().
  TimePoint next_batch_time_;               ///< kNoDeadline while a batch runs.
  uint64_t verified_bytes_ = 0;
  uint64_t pass_count_ = 0;
};

}  // namespace rankcast
