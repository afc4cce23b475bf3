#include "upload/generation_server.hpp"

#include "content/layout.hpp"
#include "content/manifest.hpp"
#include "wire/key_message.hpp"

namespace rankcast {
namespace {

constexpr size_t kMinGenerationCount = 8;

/// Keeps every read thread busy while its completions travel to the node's thread.
constexpr size_t kMaxConcurrentReads = 4 * kReadQueueCount;

/// One anonymous client can keep at most 1 / kClientCacheDivisor of the cache in use.
constexpr size_t kClientCacheDivisor = 4;

/// Faces release generations without a callback, so a full cache is polled.
constexpr Duration kFullCachePollInterval = 2ms;
constexpr Duration kShedInterval = 20ms;

/// Authenticated neighbors lose answers only if no read could start for this long.
constexpr Duration kNeighborShedDelay = 500ms;

/// Bounds the disk reads that anonymous mismatch reports can cause.
constexpr Duration kMismatchReportInterval = 100ms;

}  // namespace

GenerationServer::GenerationServer(FaceTable& faces, Executor& executor, GenerationServerDelegate& delegate,
                                   uint64_t cache_size_bytes)
    : faces_(&faces),
      delegate_(&delegate),
      tasks_(executor),
      max_generation_count_(std::max<size_t>(cache_size_bytes / kGenerationBytes, kMinGenerationCount)) {
  faces.set_interest_handler(*this);
  faces.add_listener(*this);
}

void GenerationServer::handle_interest(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                                       const Interest& interest) {
  if (faces_->find_face(face_id)->remote_role == Role::kClient &&
      faces_->get_open_interest_count(face_id) > max_generation_count_ / kClientCacheDivisor) {
    ++counters_.client_limit_drops;
    faces_->reject_interest(face_id, request_id, {NackReason::kOverloaded});
    return;
  }
  const Request request{face_id, request_id, interest.key};
  if (serve_without_read(request)) return;
  std::deque<Request>& queue = queued_requests_[face_id];
  queue.insert(interest.is_urgent ? queue.begin() : queue.end(), request);
}

void GenerationServer::handle_cancel(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                                     const GenerationKey& key) {
  const Request request{face_id, request_id, key};
  if (const auto read = reads_.find(key); read != reads_.end()) std::erase(read->second, request);
  if (const auto queue = queued_requests_.find(face_id); queue != queued_requests_.end()) {
    std::erase(queue->second, request);
    if (queue->second.empty()) queued_requests_.erase(queue);
  }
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
  cache_.invalidate_generation(*key);
}

bool GenerationServer::serve_without_read(const Request& request) {
  const auto manifest = delegate_->find_served_manifest(request.key);
  if (!manifest || request.key.index >= ContentLayout(manifest->size_bytes).get_generation_count()) {
    ++counters_.unknown_generation_drops;
    faces_->reject_interest(request.face_id, request.request_id,
                            {manifest ? NackReason::kInvalid : NackReason::kNoRoute});
    return true;
  }
  if (auto generation = cache_.find_generation(request.key)) {
    ++counters_.cache_hits;
    faces_->answer_interest(request.face_id, request.request_id, std::move(generation));
    return true;
  }
  const auto read = reads_.find(request.key);
  if (read == reads_.end()) return false;
  ++counters_.merged_requests;
  read->second.push_back(request);
  return true;
}

TimePoint GenerationServer::poll(TimePoint now) {
  while (!queued_requests_.empty()) {
    auto queue = queued_requests_.upper_bound(last_served_face_id_);
    if (queue == queued_requests_.end()) queue = queued_requests_.begin();
    const Request request = queue->second.front();
    if (!serve_without_read(request)) {
      if (reads_.size() >= kMaxConcurrentReads) break;
      if (count_generations() >= max_generation_count_ && !cache_.evict_generation()) {
        return handle_full_cache(now);
      }
      last_read_start_time_ = now;
      start_read(request);
    }
    last_served_face_id_ = request.face_id;
    queue->second.pop_front();
    if (queue->second.empty()) queued_requests_.erase(queue);
  }
  return kNoDeadline;
}

void GenerationServer::start_read(const Request& request) {
  const GenerationKey key = request.key;
  const auto manifest = delegate_->find_served_manifest(key);
  const auto queue_offset =
      static_cast<size_t>(std::ranges::min_element(reads_per_queue_) - reads_per_queue_.begin());
  ++reads_per_queue_[queue_offset];
  ++counters_.disk_reads;
  reads_[key].push_back(request);
  // This thread frees generations, so it also allocates them: the allocator then reuses their memory.
  auto generation = Generation::allocate(ContentLayout(manifest->size_bytes).get_generation_size(key.index),
                                         faces_->get_options().hooks.payload_mode);
  tasks_.submit_task(
      kFirstReadQueue + queue_offset,
      [generation = std::move(generation),
       read = delegate_->make_read_function(
           manifest, key.index)]() mutable -> Result<std::shared_ptr<const Generation>> {
        if (!generation->get_bytes().empty()) RANKCAST_RETURN_IF_ERROR(read(generation->get_mutable_bytes()));
        return std::move(generation);
      },
      [this, key, queue_offset](TimePoint /*now*/, const Result<std::shared_ptr<const Generation>>& result) {
        --reads_per_queue_[queue_offset];
        finish_read(key, result);
      });
}

void GenerationServer::finish_read(const GenerationKey& key,
                                   const Result<std::shared_ptr<const Generation>>& generation) {
  const auto read = reads_.extract(key);
  for (const Request& request : read.mapped()) {
    if (generation) {
      faces_->answer_interest(request.face_id, request.request_id, *generation);
    } else {
      faces_->reject_interest(request.face_id, request.request_id, {NackReason::kUnavailable});
    }
  }
  if (generation) {
    cache_.insert_generation(key, *generation);
  } else {
    ++counters_.read_failures;
    delegate_->handle_read_failure(key, generation.error());
  }
}

TimePoint GenerationServer::handle_full_cache(TimePoint now) {
  if (now >= next_shed_time_) {
    next_shed_time_ = now + kShedInterval;
    const bool has_shed_client = shed_heaviest_face([](Role role) { return role == Role::kClient; });
    if (!has_shed_client && now >= last_read_start_time_ + kNeighborShedDelay) {
      shed_heaviest_face([](Role role) { return role != Role::kClient; });
    }
  }
  return now + kFullCachePollInterval;
}

bool GenerationServer::shed_heaviest_face(const std::function<bool(Role)>& is_eligible) {
  std::pair<size_t, FaceId> heaviest{};
  for (const FaceId face_id : faces_->list_faces()) {
    if (!is_eligible(faces_->find_face(face_id)->remote_role)) continue;
    const auto queue = queued_requests_.find(face_id);
    const size_t queued_count = queue == queued_requests_.end() ? 0 : queue->second.size();
    heaviest = std::max(heaviest, {faces_->get_open_interest_count(face_id) - queued_count, face_id});
  }
  const auto [answer_count, face_id] = heaviest;
  // Shedding a face for its own requests would only repeat its reads.
  if (answer_count == 0 || (queued_requests_.size() == 1 && queued_requests_.contains(face_id))) return false;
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
