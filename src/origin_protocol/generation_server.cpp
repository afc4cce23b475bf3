#include "origin_protocol/generation_server.hpp"

#include <ranges>

#include "content/layout.hpp"
#include "content/manifest.hpp"
#include "wire/key_message.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kMinServerCacheBytes = 8 * kGenerationBytes;

/// Keeps every read thread busy while its completions travel to the node's thread.
constexpr size_t kMaxConcurrentReads = 4 * kReadQueueCount;

/// One anonymous client can keep at most 1 / kClientCacheDivisor of the cache in use.
constexpr size_t kClientCacheDivisor = 4;

/// Bounds the disk reads that anonymous mismatch reports can cause.
constexpr Duration kMismatchReportInterval = 100ms;

/// A busy disk completes one of its reads far more often.
constexpr Duration kDiskStallTimeout = 3s;

ContentStore& apply_min_capacity(ContentStore& cache) {
  cache.set_capacity(std::max(cache.get_budget().get_capacity_bytes(), kMinServerCacheBytes));
  return cache;
}

}  // namespace

GenerationServer::GenerationServer(FaceTable& faces, Executor& executor, GenerationServerDelegate& delegate,
                                   ContentStore& cache)
    : faces_(&faces),
      delegate_(&delegate),
      tasks_(executor),
      cache_(&apply_min_capacity(cache)),
      admission_(pit_, cache, *this, kMaxConcurrentReads) {
  faces.set_interest_handler(*this);
  faces.add_listener(*this);
}

void GenerationServer::handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                                       const Interest& interest) {
  const FaceInfo& face = *faces_->find_face(face_id);
  if (face.remote_role == Role::kClient &&
      faces_->get_open_interest_count(face_id) >
          cache_->get_budget().get_capacity_bytes() / kGenerationBytes / kClientCacheDivisor) {
    ++counters_.client_limit_drops;
    faces_->reject_interest(face_id, request_id, {NackReason::kOverloaded});
    return;
  }
  const auto manifest = find_manifest(face_id, interest.key);
  if (!manifest || interest.key.index >= ContentLayout(manifest->size_bytes).get_generation_count()) {
    ++counters_.unknown_generation_drops;
    faces_->reject_interest(face_id, request_id, {manifest ? NackReason::kInvalid : NackReason::kNoRoute});
    return;
  }
  cache_->get_readers().record_request(now, interest.key);
  if (GenerationPointer generation = cache_->find_generation(0, interest.key)) {
    ++counters_.cache_hits;
    faces_->answer_interest(face_id, request_id, std::move(generation));
    return;
  }
  add_demand(face, {.id = {{0, face_id}, 0, request_id}, .interest = interest}, manifest);
}

std::shared_ptr<const Manifest> GenerationServer::find_manifest(FaceId face_id,
                                                                const GenerationKey& key) const {
  const FaceInfo* face = faces_->find_face(face_id);
  return face != nullptr && face->remote_role == Role::kOrigin ? delegate_->find_replicated_manifest(key)
                                                               : delegate_->find_served_manifest(key);
}

void GenerationServer::add_demand(const FaceInfo& face, Demand demand,
                                  const std::shared_ptr<const Manifest>& manifest) {
  const GenerationKey& key = demand.interest.key;
  demand.interest.verified_only = true;
  requested_contents_.insert(key.content_id);
  if (face.remote_role == Role::kClient) demand.client_address = get_quota_address(face.path.remote.ip);
  if (pit_.find_or_add_entry(key, manifest).get_stage() != MissStage::kNew) ++counters_.merged_requests;
  pit_.add_demand(demand);
  admission_.add_demand(key, pit_.get_flow(demand));
  if (demand.interest.is_urgent && !demand.client_address) admission_.prioritize_entry(key);
}

void GenerationServer::handle_cancel(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                                     const GenerationKey& key) {
  if (!pit_.remove_demand({{0, face_id}, 0, request_id}, DemandOutcome::kWithdrawn)) return;
  const PitEntry& entry = *pit_.find_entry(key);
  if (entry.get_demands().empty() && !entry.is_admitted()) remove_entry(key);
}

void GenerationServer::handle_message(TimePoint now, FaceId /*face_id*/, MessageChannel channel,
                                      ByteSpan message) {
  if (channel != MessageChannel::kIntegrity) return;
  const std::optional<GenerationKey> key = parse_key_message(message);
  if (!key || now < next_mismatch_report_time_) {
    ++counters_.mismatch_report_drops;
    return;
  }
  next_mismatch_report_time_ = now + kMismatchReportInterval;
  cache_->remove_generation(*key);
}

TimePoint GenerationServer::poll(TimePoint now) {
  const TimePoint deadline = admission_.poll(now);
  const bool is_idle = std::ranges::max(reads_per_queue_) == 0;
  if (is_idle) requested_contents_.clear();
  stall_time_ = is_idle ? kNoDeadline : std::min(stall_time_, now + kDiskStallTimeout);
  is_disk_stalled_ = now >= stall_time_;
  return is_disk_stalled_ ? deadline : std::min(deadline, stall_time_);
}

std::vector<DemandId> GenerationServer::remove_entry(const GenerationKey& key) {
  const auto id_view = std::views::keys(pit_.find_entry(key)->get_demands());
  std::vector<DemandId> ids(id_view.begin(), id_view.end());
  for (const DemandId& id : ids) pit_.remove_demand(id, DemandOutcome::kAnswered);
  admission_.remove_entry(key);
  pit_.remove_entry(key);
  return ids;
}

void GenerationServer::handle_admission(TimePoint /*now*/, const GenerationKey& key) {
  // The content can have been withdrawn while the entry was queued.
  const auto manifest = delegate_->find_replicated_manifest(key);
  const auto is_served = [&](const auto& demand) {
    return find_manifest(demand.first.face.face_id, key) != nullptr;
  };
  if (manifest && (delegate_->find_served_manifest(key) ||
                   std::ranges::all_of(pit_.find_entry(key)->get_demands(), is_served))) {
    if (admission_.claim_memory(key)) start_read(key, manifest);
    return;
  }
  for (const DemandId& id : remove_entry(key)) {
    ++counters_.unknown_generation_drops;
    faces_->reject_interest(id.face.face_id, id.request_id, {NackReason::kNoRoute});
  }
}

void GenerationServer::start_read(const GenerationKey& key, const std::shared_ptr<const Manifest>& manifest) {
  const auto queue_offset =
      static_cast<size_t>(std::ranges::min_element(reads_per_queue_) - reads_per_queue_.begin());
  ++reads_per_queue_[queue_offset];
  ++counters_.disk_reads;
  requested_contents_.insert(key.content_id);
  pit_.find_entry(key)->set_stage(MissStage::kReadingDisk);
  // This thread frees generations, so it also allocates them: the allocator then reuses their memory.
  auto generation = Generation::allocate(ContentLayout(manifest->size_bytes).get_generation_size(key.index),
                                         faces_->get_options().hooks.payload_mode);
  tasks_.submit_task(
      kFirstReadQueue + queue_offset,
      [generation = std::move(generation),
       read = delegate_->make_read_function(manifest, key.index)]() mutable -> Result<GenerationPointer> {
        if (!generation->get_bytes().empty()) RANKCAST_RETURN_IF_ERROR(read(generation->get_mutable_bytes()));
        return std::move(generation);
      },
      [this, key, queue_offset](TimePoint /*now*/, const Result<GenerationPointer>& result) {
        --reads_per_queue_[queue_offset];
        stall_time_ = kNoDeadline;
        finish_read(key, result);
      });
}

void GenerationServer::finish_read(const GenerationKey& key, const Result<GenerationPointer>& generation) {
  const std::vector<DemandId> ids = remove_entry(key);
  if (generation) {
    const GenerationPointer cached_generation = cache_->insert_generation(key, *generation);
    for (const DemandId& id : ids) faces_->answer_interest(id.face.face_id, id.request_id, cached_generation);
    return;
  }
  for (const DemandId& id : ids)
    faces_->reject_interest(id.face.face_id, id.request_id, {NackReason::kUnavailable});
  ++counters_.read_failures;
  delegate_->handle_read_failure(key, generation.error());
}

// Authenticated neighbors lose answers only during a stall.
void GenerationServer::handle_memory_pressure(bool is_stalled) {
  if (!shed_heaviest_face([](Role role) { return role == Role::kClient; }) && is_stalled)
    shed_heaviest_face([](Role role) { return role != Role::kClient; });
}

bool GenerationServer::shed_heaviest_face(const std::function<bool(Role)>& is_eligible) {
  std::pair<size_t, FaceId> heaviest{};
  for (const FaceId face_id : faces_->list_faces()) {
    if (!is_eligible(faces_->find_face(face_id)->remote_role)) continue;
    const size_t queued_count = pit_.get_demand_count(WorkerFaceId{0, face_id});
    heaviest = std::max(heaviest, {faces_->get_open_interest_count(face_id) - queued_count, face_id});
  }
  const auto [answer_count, face_id] = heaviest;
  // Shedding a face for its own requests would only repeat its reads.
  if (answer_count == 0 || pit_.find_only_waiting_face() == WorkerFaceId{0, face_id}) return false;
  const size_t open_count = faces_->get_open_interest_count(face_id);
  faces_->shed_answers(face_id, answer_count / 2, {NackReason::kOverloaded});
  counters_.shed_answers += open_count - faces_->get_open_interest_count(face_id);
  return true;
}

void GenerationServer::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_origin_cache_bytes", "Memory of the generations that are cached, read or sent.",
                    get_memory_bytes());
  for (const auto& [result, count] :
       {std::pair{"cache_hit", counters_.cache_hits}, std::pair{"merged", counters_.merged_requests},
        std::pair{"disk_read", counters_.disk_reads}}) {
    metrics.add_counter("rankcast_origin_requests_total", "Accepted Interests, by the source of the answer.",
                        count, {{"source", result}});
  }
  metrics.add_counter("rankcast_origin_read_failures_total",
                      "Reads for an Interest that failed or did not match their hash.",
                      counters_.read_failures);
  metrics.add_drop_counter("generation_not_held", counters_.unknown_generation_drops);
  metrics.add_drop_counter("origin_client_limit", counters_.client_limit_drops);
  metrics.add_drop_counter("origin_cache_full", counters_.shed_answers);
  metrics.add_drop_counter("origin_mismatch_report", counters_.mismatch_report_drops);
}

}  // namespace rankcast
