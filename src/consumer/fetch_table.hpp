// The contents and generations that the consumer is fetching, their order, and their hash page dependencies.
#pragma once

#include "consumer/consumer.hpp"
#include "consumer/decoder_overcommit.hpp"
#include "consumer/fetch_state.hpp"

namespace rankcast {

class FetchTable {
 public:
  /// `release_fetch` is called before a fetch is destroyed.
  FetchTable(const ConsumerOptions& options, std::function<void(GenerationFetch&)> release_fetch)
      : max_active_generations_(options.max_active_generations),
        overcommit_(options.overcommits_decoders ? max_active_generations_ : 0),
        release_fetch_(std::move(release_fetch)) {}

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

  /// `rtt` is the time until the generation would need its decoder.
  [[nodiscard]] bool can_start_generation(TimePoint now, const ContentFetch& content, Duration rtt) const;

  /// Returns whether the fetch is overcommitted, and all decoders are in use.
  [[nodiscard]] bool lacks_decoder(const GenerationFetch& fetch) const;
  [[nodiscard]] size_t get_decoder_count() const {
    return std::max(max_active_generations_, overcommit_.get_decoder_count());
  }
  DecoderOvercommit& get_overcommit() { return overcommit_; }

  /// Requires can_start_generation(). Pass the result to start_generation().
  GenerationFetch& take_next_generation(ContentFetch& content);
  void start_generation(GenerationFetch& fetch);

  /// Also ends the request for its hash page, until the next start_generation().
  void suspend_fetch(GenerationFetch& fetch);

  /// Makes a data generation pending again, in its earlier round. It keeps its decoder and its requests.
  void requeue_fetch(GenerationFetch& fetch);

  /// Puts the fetch ahead of all turns, behind the fetches that stalled earlier.
  void mark_stalled(GenerationFetch& fetch);
  void set_stage(GenerationFetch& fetch, GenerationFetch::Stage stage);

  /// Queues a fetch that is in progress for the consumer's next poll().
  void queue_update(GenerationFetch& fetch);
  GenerationFetch* take_update();
  [[nodiscard]] bool has_update() const { return !update_queue_.empty(); }

  std::map<ContentId, ContentFetch>& get_contents() { return contents_; }
  [[nodiscard]] size_t get_active_count() const { return active_count_; }

 private:
  [[nodiscard]] std::shared_ptr<const Generation> find_page(const GenerationKey& key) const;
  void request_expected_hash(GenerationFetch& fetch);
  void remove_fetch(GenerationFetch& fetch);

  size_t max_active_generations_;
  DecoderOvercommit overcommit_;
  std::function<void(GenerationFetch&)> release_fetch_;
  std::map<ContentId, ContentFetch> contents_;
  size_t active_count_ = 0;  // Data generations only.
  std::deque<GenerationKey> update_queue_;
  std::map<GenerationKey, std::shared_ptr<const Generation>> pages_;
  std::deque<GenerationKey> page_order_;
};

}  // namespace rankcast
