// Hashes decoded generations in pairs, which is faster than one by one, and on other threads if it has any.
#pragma once

#include "base/task_scope.hpp"
#include "consumer/consumer_tables.hpp"

namespace rankcast {

class GenerationHasher {
 public:
  explicit GenerationHasher(ConsumerTables& tables);

  /// Sets `fetch.attempt->decoded`. Later, it sets `fetch.attempt->hash` and queues an update of the fetch.
  void add_fetch(GenerationFetch& fetch);

  /// Hashes the added generations, or passes them to the executor.
  void flush_fetches();

 private:
  struct Job {
    GenerationKey key;
    std::shared_ptr<const Generation> generation;
    Digest hash{};
  };

  static std::vector<Job> compute_hashes(std::vector<Job> jobs);
  void store_hashes(const std::vector<Job>& jobs);
  void submit_jobs(TaskScope& tasks);

  ConsumerTables* tables_;
  std::vector<Job> jobs_;
  std::vector<size_t> idle_queue_indexes_;
  std::optional<TaskScope> tasks_;
};

}  // namespace rankcast
