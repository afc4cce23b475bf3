// The status document and the metrics of the forwarder and its miss pipeline.
#include <nlohmann/json.hpp>

#include "forwarder/forwarder.hpp"

namespace rankcast {
namespace {

double compute_ratio(uint64_t numerator, uint64_t denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

}  // namespace

nlohmann::json Forwarder::get_status() const {
  nlohmann::json status = routing_.get_status();
  status.update(misses_.get_status());
  status["role"] = to_string(Role::kRouter);
  status["face_count"] = channels_->get_face_count();
  status["cache"] = {{"capacity_bytes", store_->get_budget().get_capacity_bytes()},
                     {"used_bytes", store_->get_budget().get_used_bytes()},
                     {"generations", store_->get_generation_count()},
                     {"evictions", store_->get_eviction_count()}};
  if (disk_cache_ != nullptr) status["disk_cache"] = disk_cache_->get_status();
  return status;
}

void Forwarder::collect_metrics(MetricList& metrics) const {
  const MemoryBudget& budget = store_->get_budget();
  metrics.add_gauge("rankcast_cache_capacity_bytes", "--cache-size, or less under a memory limit.",
                    budget.get_capacity_bytes());
  metrics.add_gauge("rankcast_cache_used_bytes", "Memory of cached, pinned and pending generations.",
                    budget.get_used_bytes());
  metrics.add_gauge("rankcast_cache_generations", "Generations in the memory cache.",
                    store_->get_generation_count());
  metrics.add_counter("rankcast_cache_evictions_total", "Generations evicted from memory.",
                      store_->get_eviction_count());

  routing_.collect_metrics(metrics);
  misses_.collect_metrics(metrics);
  reverifier_.collect_metrics(metrics);
  rollout_.collect_metrics(metrics);
  if (disk_cache_ != nullptr) disk_cache_->collect_metrics(metrics);
}

nlohmann::json MissPipeline::get_status() const {
  const ConsumerCounters& upstream = consumer_.get_counters();
  nlohmann::json status;
  status["pit"] = {{"entries", pit_.get_entries().size()},
                   {"queued_entries", admission_.get_queued_count()},
                   {"idle_entries", admission_.get_idle_count()},
                   {"waiting_interests", pit_.get_demand_count()},
                   {"merge_ratio", compute_ratio(counters_.merged_demands, counters_.demands)}};
  status["upstream"] = {
      {"generations_verified", upstream.generations_verified},
      {"rank_waste", compute_ratio(upstream.slices_non_innovative, upstream.slices_received)},
      {"interests_retried", upstream.interests_retried},
      {"verification_failures", upstream.verification_failures},
      {"quarantines", upstream.quarantines}};
  return status;
}

void MissPipeline::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_pit_entries", "Generations in the pending Interest table.",
                    pit_.get_entries().size());
  metrics.add_gauge("rankcast_pit_queued_entries", "PIT entries that wait for memory.",
                    admission_.get_queued_count());
  metrics.add_gauge("rankcast_pit_waiting_interests", "Interests that wait in the PIT.",
                    pit_.get_demand_count());
  metrics.add_counter("rankcast_pit_interests_total", "Interests accepted into the PIT.", counters_.demands);
  metrics.add_counter("rankcast_pit_merged_interests_total", "Interests that joined an existing PIT entry.",
                      counters_.merged_demands);
  metrics.add_counter("rankcast_pit_partial_answers_total", "Interests answered by recoding below full rank.",
                      counters_.partial_answers);
  metrics.add_counter("rankcast_pit_truncated_answers_total",
                      "Interests answered with only some of their stripes, for lack of memory.",
                      stripe_limiter_.get_truncated_count());
  metrics.add_counter("rankcast_pit_stalled_entries_total",
                      "Misses that went first because a console made no progress.",
                      counters_.stalled_entries);
  metrics.add_counter("rankcast_pit_preemptions_total",
                      "Stalled entries that yielded memory to another content.", counters_.preemptions);
  metrics.add_counter("rankcast_pit_detour_interests_total",
                      "Interests accepted from routers that do not route through this one.",
                      counters_.detour_demands);
  filter_.collect_metrics(metrics);
  consumer_.collect_metrics(metrics);
}

}  // namespace rankcast
