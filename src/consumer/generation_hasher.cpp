#include "consumer/generation_hasher.hpp"

#include <utility>

#include "base/sha256_batch.hpp"

namespace rankcast {

GenerationHasher::GenerationHasher(ConsumerTables& tables)
    : tables_(&tables), idle_queue_indexes_(tables.options.hash_executor.queue_indexes) {
  if (!idle_queue_indexes_.empty()) tasks_.emplace(*tables.options.hash_executor.executor);
}

void GenerationHasher::add_fetch(GenerationFetch& fetch) {
  DecodeAttempt& attempt = *fetch.attempt;
  if (attempt.locator) attempt.decoder = attempt.locator->make_decoder();
  attempt.decoded = attempt.decoder.finish_generation();
  jobs_.push_back({fetch.key, attempt.decoded});
}

void GenerationHasher::flush_fetches() {
  if (jobs_.empty()) return;
  if (!tasks_) {
    store_hashes(compute_hashes(std::exchange(jobs_, {})));
  } else if (!idle_queue_indexes_.empty()) {
    submit_jobs(*tasks_);
  }
}

void GenerationHasher::submit_jobs(TaskScope& tasks) {
  const size_t queue_index = idle_queue_indexes_.back();
  idle_queue_indexes_.pop_back();
  tasks.submit_task(
      queue_index, [jobs = std::exchange(jobs_, {})] { return compute_hashes(jobs); },
      [this, queue_index](TimePoint /*now*/, const std::vector<Job>& jobs) {
        idle_queue_indexes_.push_back(queue_index);
        store_hashes(jobs);
        flush_fetches();
      });
}

std::vector<GenerationHasher::Job> GenerationHasher::compute_hashes(std::vector<Job> jobs) {
  std::vector<ByteSpan> messages;
  messages.reserve(jobs.size());
  for (const Job& job : jobs) messages.push_back(job.generation->get_bytes());
  const std::vector<Digest> hashes = compute_sha256_batch(messages);
  for (size_t index = 0; index < jobs.size(); ++index) jobs[index].hash = hashes[index];
  return jobs;
}

void GenerationHasher::store_hashes(const std::vector<Job>& jobs) {
  for (const Job& job : jobs) {
    // The fetch can have been cancelled meanwhile, and another one started for the same key.
    GenerationFetch* fetch = tables_->fetches.find_fetch(job.key);
    if (fetch == nullptr || !fetch->attempt || fetch->attempt->decoded != job.generation) continue;
    fetch->attempt->hash = job.hash;
    tables_->fetches.queue_update(*fetch);
  }
}

}  // namespace rankcast
