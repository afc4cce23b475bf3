#include "consumer/generation_hasher.hpp"

#include <utility>

#include "base/sha256_batch.hpp"

namespace rankcast {
namespace {

/// A console with 21 Mbit/s decodes its next generation within this time. See journal/console-cost.md.
constexpr Duration kMaxHashDelay = 100ms;

/// Pairs would save a shorter fetch only a few milliseconds, and a faulty router must be found at once.
constexpr uint64_t kMinVerifiedGenerations = 64;

}  // namespace

GenerationHasher::GenerationHasher(ConsumerTables& tables)
    : tables_(&tables), idle_queue_indexes_(tables.options.hash_executor.queue_indexes) {
  if (!idle_queue_indexes_.empty()) tasks_.emplace(*tables.options.hash_executor.executor);
}

void GenerationHasher::add_fetch(TimePoint now, GenerationFetch& fetch) {
  DecodeAttempt& attempt = *fetch.attempt;
  if (attempt.locator) attempt.decoder = attempt.locator->make_decoder();
  attempt.decoded = attempt.decoder.finish_generation();
  jobs_.push_back({fetch.key, attempt.decoded, can_defer_hash(fetch) ? now + kMaxHashDelay : now});
}

// Nothing waits for a generation of a range while further ones have not started.
bool GenerationHasher::can_defer_hash(const GenerationFetch& fetch) const {
  return fetch.is_in_range && !fetch.is_requested && fetch.content->has_ranges() &&
         tables_->counters.generations_verified >= kMinVerifiedGenerations &&
         tables_->counters.verification_failures == 0 && !fetch.attempt->decoded->get_bytes().empty();
}

void GenerationHasher::flush_fetches(TimePoint now) {
  if (jobs_.empty()) return;
  if (!tasks_) {
    const bool keeps_last_job = jobs_.size() % 2 == 1 && now < jobs_.back().deadline;
    if (keeps_last_job && jobs_.size() == 1) return;
    std::vector<Job> jobs = std::exchange(jobs_, {});
    if (keeps_last_job) {
      jobs_.push_back(std::move(jobs.back()));
      jobs.pop_back();
    }
    store_hashes(compute_hashes(std::move(jobs)));
  } else if (!idle_queue_indexes_.empty()) {
    submit_jobs(*tasks_);
  }
}

void GenerationHasher::submit_jobs(TaskScope& tasks) {
  const size_t queue_index = idle_queue_indexes_.back();
  idle_queue_indexes_.pop_back();
  tasks.submit_task(
      queue_index, [jobs = std::exchange(jobs_, {})] { return compute_hashes(jobs); },
      [this, queue_index](TimePoint now, const std::vector<Job>& jobs) {
        idle_queue_indexes_.push_back(queue_index);
        store_hashes(jobs);
        flush_fetches(now);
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
