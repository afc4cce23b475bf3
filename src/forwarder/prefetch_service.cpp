#include "forwarder/prefetch_service.hpp"

#include "content/layout.hpp"
#include "forwarder/prefetch_scope.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxJobs = 64;

/// 64 MiB in flight fill 10 Gbit/s at a round trip of 50 ms.
constexpr size_t kMaxPendingGenerations = 256;
constexpr Duration kReportInterval = 200ms;
constexpr Duration kRetryDelay = 200ms;

/// A job survives the loss of several surveys, and the repair of a route.
constexpr Duration kSurveyJobLifetime = 15s;

}  // namespace

PrefetchService::PrefetchService(FaceTable& faces, RoutingAgent& routing, LocalFetcher& fetcher,
                                 ContentStore& store, DiskCache* disk_cache)
    : faces_(&faces),
      routing_(&routing),
      fetcher_(&fetcher),
      store_(&store),
      disk_cache_(disk_cache),
      capacity_generations_(
          std::max(store.get_budget().get_capacity_bytes() / get_generation_footprint(kGenerationBytes),
                   disk_cache == nullptr ? 0 : disk_cache->get_slot_count())) {
  faces.add_listener(*this);
}

void PrefetchService::handle_message(TimePoint /*now*/, FaceId face_id, MessageChannel channel,
                                     ByteSpan message) {
  const auto name = channel == MessageChannel::kPrefetch ? parse_prefetch_request(message) : std::nullopt;
  if (!name || faces_->find_face(face_id)->remote_role != Role::kPublisher) return;
  const Result<PrefetchTarget> target = parse_prefetch_target(*name);
  if (!target) {
    send_progress(face_id, {.state = PrefetchState::kInvalidName});
  } else if (jobs_.size() >= kMaxJobs) {
    send_progress(face_id, {.state = PrefetchState::kOverloaded});
  } else {
    jobs_.emplace(face_id, std::make_shared<Job>(Job{.target = *target}));
  }
}

void PrefetchService::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  const auto job = jobs_.extract(face_id);
  if (!job.empty()) cancel_demands(*job.mapped());
}

PrefetchProgress PrefetchService::renew_job(TimePoint now, PrefetchId prefetch_id,
                                            const PrefetchTarget& target) {
  if (!jobs_.contains(prefetch_id)) {
    if (jobs_.size() >= kMaxJobs) return {.state = PrefetchState::kOverloaded};
    jobs_.emplace(prefetch_id, std::make_shared<Job>(Job{.target = target}));
  }
  Job& job = *jobs_.at(prefetch_id);
  job.expiry_time = now + kSurveyJobLifetime;
  if (job.progress.state == PrefetchState::kComplete) start_pass(job);
  return job.progress;
}

void PrefetchService::cancel_jobs(const ContentSet& content_ids) {
  for (const auto& [owner, job] : jobs_) {
    const auto is_revoked = [&](const auto& manifest) { return content_ids.contains(manifest->content_id); };
    if (job->progress.state == PrefetchState::kRevoked || std::ranges::none_of(job->manifests, is_revoked))
      continue;
    // The version remains if only one of its rollback deltas goes.
    const bool has_ended = std::ranges::any_of(job->manifests, [&](const auto& manifest) {
      return is_revoked(manifest) && (manifest->is_alias() || manifest == job->manifests.back());
    });
    job->progress.state = has_ended ? PrefetchState::kRevoked : PrefetchState::kResolving;
    cancel_demands(*job);
  }
}

void PrefetchService::detect_withdrawal(Job& job) {
  if (job.manifests.empty() || routing_->has_loading_logs() ||
      !routing_->get_catalog().resolve_reference(get_reference(*job.manifests.back())).empty())
    return;
  job.progress.state = PrefetchState::kRevoked;
  cancel_demands(job);
}

void PrefetchService::cancel_demands(Job& job) {
  ++job.cancellation_count;
  for (const auto& [key, id] : std::exchange(job.pending_demands, {})) fetcher_->cancel_fetch(id);
}

TimePoint PrefetchService::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto position = jobs_.begin(); position != jobs_.end();) {
    const auto& [owner, job] = *position;
    const PrefetchState& state = job->progress.state;
    detect_withdrawal(*job);
    if (!std::exchange(job->has_started_read, true)) {
      read_logs(now, job);
      deadline = now;
    }
    if (state == PrefetchState::kResolving && job->has_read_logs) resolve_name(*job);
    if (state == PrefetchState::kFetching) advance_job(now, job);
    const FaceId* face_id = std::get_if<FaceId>(&owner);
    const TimePoint job_deadline =
        face_id != nullptr ? report_progress(now, *face_id, *job) : job->expiry_time;
    if (job_deadline == kNoDeadline || job_deadline <= now) {
      cancel_demands(*job);
      position = jobs_.erase(position);
    } else {
      deadline = std::min({deadline, job_deadline, job->retry_time > now ? job->retry_time : kNoDeadline});
      ++position;
    }
  }
  update_protection();
  return deadline;
}

TimePoint PrefetchService::report_progress(TimePoint now, FaceId face_id, Job& job) {
  const PrefetchState state = job.progress.state;
  const bool has_ended = state != PrefetchState::kResolving && state != PrefetchState::kFetching;
  if (has_ended || now >= job.report_time) {
    send_progress(face_id, job.progress);
    job.report_time = now + kReportInterval;
  }
  return has_ended ? kNoDeadline : job.report_time;
}

ManifestList PrefetchService::list_contents(const ContentReference& reference) const {
  if (routing_->has_loading_logs() && !routing_->has_loaded_read_quorum()) return {};
  return list_name_contents(routing_->get_catalog(), reference);
}

// A request can overtake the record of the `channel set` before it.
void PrefetchService::read_logs(TimePoint now, const std::shared_ptr<Job>& job) {
  routing_->read_logs(now, [job](TimePoint /*now*/, std::span<const OriginReport> /*reports*/, bool is_last) {
    job->has_read_logs = is_last;
    return is_last;
  });
}

void PrefetchService::resolve_name(Job& job) const {
  job.missing_generations.clear();
  job.pass_missing_count = SIZE_MAX;
  job.manifests = list_contents(job.target.reference);
  if (job.manifests.empty()) return;
  if (job.target.scope == PrefetchScope::kUpdate) select_update(job);
  size_t generation_count = 0;
  job.progress.size_bytes = 0;
  for (const auto& content : job.manifests) {
    generation_count += list_verifiable_generations(*content).size();
    job.progress.size_bytes += content->get_generations().count_bytes(content->size_bytes);
  }
  job.progress.capacity_bytes = get_capacity_bytes();
  job.progress.state = PrefetchState::kTooLarge;
  if (generation_count <= capacity_generations_) start_pass(job);
}

void PrefetchService::select_update(Job& job) {
  const Manifest& version = *job.manifests.back();
  if (version.format == ContentFormat::kTree && version.size_bytes > 0) {
    const GenerationKey key{version.content_id,
                            ContentLayout(version.size_bytes).get_data_generation_count() - 1};
    if (std::exchange(job.footer_key, key) != key || !job.footer) {
      job.footer = nullptr;
      job.manifests = {restrict_manifest(version, key.index)};
      return;
    }
  }
  job.manifests = select_update_contents(job.manifests, job.footer ? job.footer->get_bytes() : ByteSpan());
}

void PrefetchService::start_pass(Job& job) const {
  job.progress.cached_bytes = 0;
  for (const auto& manifest : job.manifests) {
    const ContentLayout layout(manifest->size_bytes);
    for (const GenerationIndex index : list_verifiable_generations(*manifest)) {
      // The first pass requests everything, which verifies the disk's copies and writes those that it lacks.
      if (job.pass_missing_count == SIZE_MAX || !is_cached({manifest->content_id, index})) {
        job.missing_generations.emplace_back(manifest.get(), index);
      } else if (!layout.is_hash_page(index)) {
        job.progress.cached_bytes += layout.get_generation_size(index);
      }
    }
  }
  const size_t missing_count = job.missing_generations.size();
  const size_t previous_count = std::exchange(job.pass_missing_count, missing_count);
  job.progress.state = missing_count == 0 ? PrefetchState::kComplete : PrefetchState::kFetching;
  // Other jobs, running fetches, a memory limit or a failing disk leave less room than the cache's size.
  if (previous_count > 0 && missing_count >= previous_count) {
    job.progress.state = PrefetchState::kTooLarge;
    job.progress.capacity_bytes = job.progress.cached_bytes;
  }
}

bool PrefetchService::is_cached(const GenerationKey& key) const {
  return store_->has_generation(key) || (disk_cache_ != nullptr && disk_cache_->has_generation(key));
}

bool PrefetchService::is_key_prefetched(const GenerationKey& key) const {
  // A complete job can outlive its command, so it yields to a running one.
  const bool has_running_job = std::ranges::any_of(std::views::values(jobs_), [](const auto& job) {
    return job->progress.state == PrefetchState::kFetching;
  });
  return std::ranges::any_of(std::views::values(jobs_), [&](const std::shared_ptr<Job>& job) {
    return job->progress.state == (has_running_job ? PrefetchState::kFetching : PrefetchState::kComplete) &&
           std::ranges::any_of(job->manifests, [&](const auto& manifest) {
             return manifest->content_id == key.content_id && !manifest->omits_generation(key.index);
           });
  });
}

void PrefetchService::update_protection() {
  if (std::exchange(has_protected_keys_, !jobs_.empty()) == !jobs_.empty()) return;
  KeyPredicate is_protected;
  if (has_protected_keys_) is_protected = std::bind_front(&PrefetchService::is_key_prefetched, this);
  if (disk_cache_ != nullptr && disk_cache_->get_slot_count() == capacity_generations_) {
    disk_cache_->set_protected_keys(std::move(is_protected));
  } else {
    store_->set_protected_keys(std::move(is_protected));
  }
}

void PrefetchService::advance_job(TimePoint now, const std::shared_ptr<Job>& job) {
  if (job->missing_generations.empty() && job->pending_demands.empty()) start_pass(*job);
  // Every pending generation must find room in the disk's write queue when it arrives.
  const size_t window =
      std::min(kMaxPendingGenerations,
               disk_cache_ == nullptr ? capacity_generations_ : disk_cache_->get_free_write_count());
  while (job->progress.state == PrefetchState::kFetching && !job->missing_generations.empty() &&
         pending_count_ < window && now >= job->retry_time) {
    const auto [manifest, index] = job->missing_generations.front();
    job->missing_generations.pop_front();
    request_generation(job, *manifest, index);
  }
}

void PrefetchService::request_generation(const std::shared_ptr<Job>& job, const Manifest& manifest,
                                         GenerationIndex index) {
  ++pending_count_;
  const GenerationKey key{manifest.content_id, index};
  job->pending_demands[key] = fetcher_->fetch_generation(
      key, [this, job, &manifest, key, cancellation_count = job->cancellation_count](
               TimePoint now, const GenerationPointer& generation) {
        --pending_count_;
        // A reply that was queued before a revocation must not reach the disk.
        if (job->cancellation_count != cancellation_count) return;
        job->pending_demands.erase(key);
        if (!generation) {
          job->missing_generations.emplace_front(&manifest, key.index);
          job->retry_time = now + kRetryDelay;
          return;
        }
        if (key == job->footer_key && !std::exchange(job->footer, generation)) {
          job->progress.state = PrefetchState::kResolving;
          cancel_demands(*job);
          return;
        }
        // A generation that was already in memory may be missing from the disk.
        if (disk_cache_ != nullptr) disk_cache_->write_generation(key, generation);
        if (!ContentLayout(manifest.size_bytes).is_hash_page(key.index)) {
          job->progress.cached_bytes += generation->get_size();
        }
      });
}

void PrefetchService::send_progress(FaceId face_id, const PrefetchProgress& progress) {
  faces_->send_message(face_id, MessageChannel::kPrefetch, encode_prefetch_progress(progress));
}

}  // namespace rankcast
