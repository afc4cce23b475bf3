// Verifies, at full speed, the copies whose records cannot be believed at start-up. A backup of a running
// store can have a record that it read after a transfer, and content files that it read before or during
// that.
#pragma once

#include "origin/copy_verifier.hpp"
#include "origin/scrubber.hpp"

namespace rankcast {

/// Marks each of `loaded` as incomplete whose content has no payload file. Returns the complete contents that
/// need a verification: all of a restored store, and those with a truncated file. It blocks.
std::set<ContentId> check_content_files(const Store& store, StoreRecords& loaded);

class StartupVerifier {
 public:
  StartupVerifier(std::set<ContentId> content_ids, const Store& store, Executor& executor,
                  const Inventory& inventory, Scrubber& scrubber)
      : content_ids_(std::move(content_ids)),
        store_(&store),
        executor_(&executor),
        inventory_(&inventory),
        scrubber_(&scrubber),
        tasks_(executor),
        has_marker_(store.get_record_files().has_unverified_content()) {}

  /// Call it before Scrubber::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);
  [[nodiscard]] size_t get_remaining_count() const { return content_ids_.size(); }

 private:
  [[nodiscard]] GenerationSet get_held_generations(const ContentId& content_id) const;

  /// Returns whether the content needs no further verification.
  bool verify_content(TimePoint now, const ContentId& content_id);

  /// Replaces the store's marker by one for each content that is still damaged.
  void replace_marker();

  std::set<ContentId> content_ids_;  ///< The first one is being verified.
  const Store* store_;
  Executor* executor_;
  const Inventory* inventory_;
  Scrubber* scrubber_;
  TaskScope tasks_;
  std::unique_ptr<CopyVerifier> verifier_;
  bool has_marker_;
  std::set<ContentId> damaged_ids_;
};

}  // namespace rankcast
