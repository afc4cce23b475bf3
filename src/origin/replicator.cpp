#include "origin/replicator.hpp"

#include <spdlog/spdlog.h>

namespace rankcast {
namespace {

constexpr size_t kMaxRunningJobs = 8;

/// Repairs have slots of their own, because a damaged content is withdrawn until its repair ends.
constexpr size_t kReservedRepairJobs = 4;

/// The content of a removed key may have no source, and must leave slots for the others.
constexpr size_t kMaxUntrustedJobs = 4;

/// A job whose sources send nothing for this long gives its slot to another.
constexpr Duration kStallTimeout = 30s;
constexpr Duration kJobPollInterval = 1s;
constexpr Duration kMinRetryDelay = 1s;

/// Each attempt can read or fetch the whole content, so a permanent failure must not repeat quickly.
constexpr Duration kMaxRetryDelay = 5min;

constexpr const char* kUntrustedFailureReason =
    "its key is not trusted, and no neighboring origin supplies it; trust the key, make all origins peers, "
    "or "
    "unpublish the name";

/// The logs of the holders of a new content show it within this time.
constexpr Duration kHolderReportDelay = 2s;

bool lacks_second_holder(const Catalog& catalog, const Manifest& manifest) {
  return std::ranges::count_if(catalog.find_holders(manifest),
                               [&](NodeId origin_id) { return !catalog.is_origin_retired(origin_id); }) < 2;
}

}  // namespace

void Replicator::handle_publication(const std::shared_ptr<const Manifest>& manifest) {
  const Job job{.manifest = manifest};
  if (accepts_name(*options_, manifest->name) && is_job_needed(job) &&
      !running_jobs_.contains(get_reference(*manifest)))
    add_job(job);
}

void Replicator::handle_damage(const GenerationKey& key, const Error& error) {
  const auto manifest = inventory_->find_served_manifest(key.content_id);
  if (!manifest) return;
  transfers_->collect_results();
  if (const auto transfer = transfers_->find_transfer(key.content_id)) transfer->handle_damage(key.index);
  if (!inventory_->mark_damaged(key.content_id)) return;
  spdlog::error("{} is damaged and will be repaired: {}", manifest->name, error.message);
  add_job({.manifest = manifest, .is_repair = true});
}

void Replicator::add_job(const Job& job) {
  const ContentReference key{job.is_repair ? "" : job.manifest->name, job.manifest->content_id};
  waiting_jobs_[key] = job;
  next_start_time_ = std::min(next_start_time_, job.retry_time);
}

bool Replicator::is_job_needed(const Job& job) const {
  const Manifest& manifest = *job.manifest;
  if (job.is_repair) return inventory_->get_damaged_contents().contains(manifest.content_id);
  const auto entry = inventory_->find_entry(get_reference(manifest));
  // The origins keep the content of a removed key, so a replacement needs it too. If only a minority has
  // removed the key, it needs it while the others lack two copies.
  const Catalog& catalog = routing_->get_catalog();
  return entry && entry->record && !entry->is_complete &&
         (catalog.is_trusted(*entry->manifest) ||
          catalog.is_key_rejected(entry->manifest->publisher_key, manifest.name) ||
          lacks_second_holder(catalog, manifest));
}

bool Replicator::is_disputed(const Job& job) const {
  return !job.is_repair && !is_trusted(job) &&
         !routing_->get_catalog().is_key_rejected(job.manifest->publisher_key, job.manifest->name);
}

bool Replicator::can_start_job(TimePoint now, const Job& job) const {
  const ContentId& content_id = job.manifest->content_id;
  if (!job.is_repair && !is_trusted(job)) {
    // It may have no source, so it must not hold up a transfer for the trusted names of its content, nor
    // after a refusal the first attempt of another such job.
    const auto is_waiting = [&](const auto& item) {
      if (job.is_refused && !item.second.is_repair && item.second.retry_delay == Duration{} &&
          !is_trusted(item.second))
        return true;
      return item.first.content_id == content_id && (item.second.is_repair || is_trusted(item.second));
    };
    const auto is_untrusted = [this](const auto& item) {
      return !item.second.job.is_repair && !is_trusted(item.second.job);
    };
    return std::cmp_less(std::ranges::count_if(running_jobs_, is_untrusted), kMaxUntrustedJobs) &&
           !transfers_->find_transfer(content_id) && !routing_->list_origin_faces().empty() &&
           std::ranges::none_of(waiting_jobs_, is_waiting);
  }
  // A job with local files can succeed without a source, because hash pages are rebuilt from the data and a
  // disk error can be transient.
  return (now >= job.local_retry_time && inventory_->has_files(content_id)) ||
         !routing_->get_route(content_id).next_hops.empty();
}

bool Replicator::is_trusted(const Job& job) const {
  const auto entry = inventory_->find_entry(get_reference(*job.manifest));
  return entry && routing_->get_catalog().is_trusted(*entry->manifest);
}

TimePoint Replicator::poll(TimePoint now) {
  for (auto running = running_jobs_.begin(); running != running_jobs_.end();) {
    if (poll_job(now, running->second)) {
      running = running_jobs_.erase(running);
      next_start_time_ = now;
    } else {
      ++running;
    }
  }
  if (now >= next_start_time_) start_jobs(now);
  return waiting_jobs_.empty() && running_jobs_.empty() ? kNoDeadline : next_start_time_;
}

void Replicator::start_jobs(TimePoint now) {
  next_start_time_ = now + kJobPollInterval;
  // Repairs sort first.
  for (auto waiting = waiting_jobs_.begin(); waiting != waiting_jobs_.end();) {
    auto& [key, job] = *waiting;
    if (running_jobs_.size() >= kMaxRunningJobs + (job.is_repair ? kReservedRepairJobs : 0)) return;
    if (!is_job_needed(job)) {
      waiting = waiting_jobs_.erase(waiting);
      continue;
    }
    if (job.retry_time == TimePoint{} && is_disputed(job)) job.retry_time = now + kHolderReportDelay;
    warn_of_missing_neighbor(job);
    // A repair uses whichever name of the content is still served.
    const ContentId& content_id = job.manifest->content_id;
    const auto manifest = job.is_repair ? inventory_->find_served_manifest(content_id) : job.manifest;
    if (!manifest || now < job.retry_time || running_jobs_.contains(key) || !can_start_job(now, job)) {
      // The other holders may lack a generation that this one has, and a failed repair may never succeed.
      if (job.is_repair && job.retry_delay > Duration{}) routing_->end_withdrawal(now, content_id);
      ++waiting;
      continue;
    }
    auto handle = transfers_->start_transfer(manifest, std::nullopt);
    if (handle->transfer->get_result()) next_start_time_ = now;
    running_jobs_[key] = {job, std::move(handle), inventory_->find_entry(get_reference(*manifest)), 0, now};
    waiting = waiting_jobs_.erase(waiting);
  }
}

void Replicator::warn_of_missing_neighbor(const Job& job) {
  if (has_warned_of_neighbor_ || job.is_repair || is_trusted(job) ||
      routing_->list_remote_origins().empty() || !routing_->list_origin_faces().empty())
    return;
  has_warned_of_neighbor_ = true;
  spdlog::warn("cannot copy {}: its key is not trusted, so no router forwards it; make all origins peers",
               job.manifest->name);
}

bool Replicator::poll_job(TimePoint now, RunningJob& running) {
  const Transfer& transfer = *running.handle->transfer;
  if (running.entry.expired()) {
    const auto& result = transfer.get_result();
    retry_job(now, running.job, result && !*result ? result->error().message : "its record was removed");
    return true;
  }
  if (const std::optional<Result<>>& result = transfer.get_result()) {
    *result ? finish_job(running.job) : retry_job(now, running.job, result->error().message);
    return true;
  }
  if (transfer.get_stored_bytes() > 0) running.job.is_refused = false;
  // A neighbor also refuses while it copies the content from an origin beyond it.
  if (!running.job.is_repair && !is_trusted(running.job) &&
      transfers_->is_transfer_refused(running.job.manifest->content_id) &&
      routing_->list_origin_faces().size() + 1 >= membership_->get_status().origin_count) {
    running.job.is_refused = true;
    retry_job(now, running.job, kUntrustedFailureReason);
    return true;
  }
  if (std::exchange(running.step_count, transfer.get_step_count()) != transfer.get_step_count() ||
      transfer.is_waiting_for_disk()) {
    running.progress_time = now;
  }
  if (now < running.progress_time + kStallTimeout) return false;
  running.job.local_retry_time = now + kMaxRetryDelay;
  const bool is_served = running.job.is_repair || is_trusted(running.job);
  if (is_served && routing_->get_route(running.job.manifest->content_id).next_hops.empty())
    running.job.retry_delay = {};
  retry_job(now, running.job,
            is_served ? "no reachable origin supplies the missing generations" : kUntrustedFailureReason);
  return true;
}

void Replicator::finish_job(const Job& job) {
  if (!job.is_repair && is_job_needed(job)) {
    add_job(job);  // A trusted name has taken over the transfer.
    return;
  }
  ++(job.is_repair ? repair_count_ : replication_count_);
  spdlog::info("{} {}", job.is_repair ? "repaired" : "replicated", job.manifest->name);
}

void Replicator::retry_job(TimePoint now, Job job, const std::string& reason) {
  if (!is_job_needed(job)) return;
  ++failure_count_;
  job.retry_delay = std::clamp(2 * job.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  job.retry_time = now + job.retry_delay;
  spdlog::warn("the {} of {} failed and will be retried: {}", job.is_repair ? "repair" : "replication",
               job.manifest->name, reason);
  add_job(job);
}

size_t Replicator::get_backlog() const {
  const auto is_counted = [this](const Job& job) {
    return (!job.is_refused || is_trusted(job)) &&
           (job.is_repair || !routing_->get_catalog().is_lost_delta(*job.manifest));
  };
  return std::ranges::count_if(waiting_jobs_, [&](const auto& item) { return is_counted(item.second); }) +
         std::ranges::count_if(running_jobs_, [&](const auto& item) { return is_counted(item.second.job); });
}

void Replicator::collect_metrics(MetricList& metrics) const {
  metrics.add_counter("rankcast_origin_replications_total", "Publications copied from other origins.",
                      replication_count_);
  metrics.add_counter("rankcast_origin_repairs_total", "Damaged contents repaired.", repair_count_);
  metrics.add_counter("rankcast_origin_replication_failures_total", "Failed attempts to replicate or repair.",
                      failure_count_);
}

}  // namespace rankcast
