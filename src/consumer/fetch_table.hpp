// The contents and generations that the consumer is fetching, their order, and their hash page dependencies.
#pragma once

#include "consumer/consumer.hpp"
#include "consumer/fetch_state.hpp"

namespace rankcast {

class FetchTable {
 public:
  /// `release_fetch` is called before a fetch is destroyed.
  FetchTable(const ConsumerOptions& options, std::function<void(GenerationFetch&)> release_fetch)
      : max_active_generations_(options.max_active_generations), release_fetch_(std::move(release_fetch)) {}

  ContentFetch& find_or_add_content(const std::shared_ptr<const Manifest>& manifest);
  ContentFetch* find_content(const ContentId& content_id);
  void remove_content(ContentFetch& content);

  /// Removes the contents that have no demand.
  void remove_idle_contents();

  /// A new data generation is pending for at most `queue_position` rounds. A new hash page is active at once,
  /// because generations wait for it.
  GenerationFetch& find_or_add_fetch(ContentFetch& content, GenerationIndex index, size_t queue_position = 0);
  GenerationFetch* find_fetch(const GenerationKey& key);
  void remove_fetch_if_unused(GenerationFetch& fetch);

  /// Gives the hashes in a verified page to its dependents, and removes the fetch.
  void complete_fetch(GenerationFetch& fetch, const std::shared_ptr<const Generation>& generation);

  [[nodiscard]] bool can_start_generation(const ContentFetch& content) const;
  [[nodiscard]] size_t get_max_active_generations() const { return max_active_generations_; }
  void set_max_active_generations(size_t count) { max_active_generations_ = count; }

  /// Requires can_start_generation(). Pass the result to start_generation().
  GenerationFetch& take_next_generation(ContentFetch& content);

  /// The same for one member of `content.unordered_generations`.
  GenerationFetch& take_unordered_generation(ContentFetch& content, GenerationIndex index);

  /// Undoes take_unordered_generation().
  void return_unordered_generation(GenerationFetch& fetch);
  void start_generation(GenerationFetch& fetch);

  /// Also ends the request for its hash page, until the next start_generation().
  void suspend_fetch(GenerationFetch& fetch);

  /// Makes a data generation pending again, in its earlier round. It keeps its decoder and its requests.
  void requeue_fetch(GenerationFetch& fetch);

  /// Puts the fetch ahead of all turns, behind the fetches with earlier stall times.
  void mark_expedited(GenerationFetch& fetch, TimePoint stall_time);
  static void clear_expedited(GenerationFetch& fetch);
  void set_stage(GenerationFetch& fetch, GenerationFetch::Stage stage);

  /// Queues a fetch that is in progress for the consumer's next poll().
  void queue_update(GenerationFetch& fetch);
  GenerationFetch* take_update();
  [[nodiscard]] bool has_update() const { return !update_queue_.empty(); }

  std::map<ContentId, ContentFetch>& get_contents() { return contents_; }
  [[nodiscard]] size_t get_active_count() const { return active_count_; }

  /// Returns nullptr unless the hash page is among the recently verified ones.
  [[nodiscard]] std::shared_ptr<const Generation> find_page(const GenerationKey& key) const;

 private:
  GenerationFetch& add_range_fetch(ContentFetch& content, GenerationIndex index);
  void request_expected_hash(GenerationFetch& fetch);
  void remove_fetch(GenerationFetch& fetch);

  size_t max_active_generations_;
  std::function<void(GenerationFetch&)> release_fetch_;
  std::map<ContentId, ContentFetch> contents_;
  size_t active_count_ = 0;  // Data generations only.
  std::deque<GenerationKey> update_queue_;
  std::map<GenerationKey, std::shared_ptr<const Generation>> pages_;
  std::deque<GenerationKey> page_order_;
};

}  // namespace rankcast
