// Hashes decoded generations in pairs, which is faster than one by one, and on other threads if it has any.
#pragma once

#include "base/task_scope.hpp"
#include "consumer/consumer_tables.hpp"

namespace rankcast {

class GenerationHasher {
 public:
  explicit GenerationHasher(ConsumerTables& tables);

  /// Sets `fetch.attempt->decoded`. Later, it sets `fetch.attempt->hash` and queues an update of the fetch.
  void add_fetch(TimePoint now, GenerationFetch& fetch);

  /// Hashes the added generations, or passes them to the executor. One generation of a long download can
  /// stay until a later call, to be hashed with the next one.
  void flush_fetches(TimePoint now);

 private:
  struct Job {
    GenerationKey key;
    std::shared_ptr<const Generation> generation;
    TimePoint deadline;  ///< Until when it can wait for a second job.
    Digest hash{};
  };

  static std::vector<Job> compute_hashes(std::vector<Job> jobs);
  [[nodiscard]] bool can_defer_hash(const GenerationFetch& fetch) const;
  void store_hashes(const std::vector<Job>& jobs);
  void submit_jobs(TaskScope& tasks);

  ConsumerTables* tables_;
  std::vector<Job> jobs_;
  std::vector<size_t> idle_queue_indexes_;
  std::optional<TaskScope> tasks_;
};

}  // namespace rankcast
