// Answers Interests from disk, for origins and publishers. Requests for one generation share one read, faces
// take turns to start reads, and the generations in memory are bounded.
#pragma once

#include <deque>
#include <map>

#include "base/result.hpp"
#include "base/task_scope.hpp"
#include "face/face_table.hpp"
#include "upload/read_cache.hpp"

namespace rankcast {

// The Executor queues on which a server reads.
inline constexpr size_t kFirstReadQueue = 0;
inline constexpr size_t kReadQueueCount = 8;

struct Manifest;

class GenerationServerDelegate {
 public:
  /// Runs on an executor thread. It fills `destination` and verifies it.
  using ReadFunction = std::function<Result<>(MutableByteSpan destination)>;

  virtual ~GenerationServerDelegate() = default;

  /// Returns nullptr if the content is not served, or only without that generation.
  virtual std::shared_ptr<const Manifest> find_served_manifest(const GenerationKey& key) = 0;
  virtual ReadFunction make_read_function(const std::shared_ptr<const Manifest>& manifest,
                                          GenerationIndex index) = 0;
  virtual void handle_read_failure(const GenerationKey& key, const Error& error) = 0;
};

struct GenerationServerCounters {
  uint64_t cache_hits = 0;
  uint64_t merged_requests = 0;
  uint64_t disk_reads = 0;
  uint64_t read_failures = 0;
  uint64_t unknown_generation_drops = 0;
  uint64_t client_limit_drops = 0;
  uint64_t shed_answers = 0;
  uint64_t mismatch_report_drops = 0;
};

class GenerationServer final : public InterestHandler, public FaceListener {
 public:
  /// Registers itself with `faces`.
  GenerationServer(FaceTable& faces, Executor& executor, GenerationServerDelegate& delegate,
                   uint64_t cache_size_bytes);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] uint64_t get_memory_bytes() const { return count_generations() * kGenerationBytes; }
  [[nodiscard]] const GenerationServerCounters& get_counters() const { return counters_; }
  void collect_metrics(MetricList& metrics) const;

  void handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                       const Interest& interest) override;
  void handle_cancel(TimePoint now, FaceId face_id, RequestId request_id, const GenerationKey& key) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

 private:
  struct Request {
    FaceId face_id{};
    RequestId request_id{};
    GenerationKey key;
    bool operator==(const Request&) const = default;
  };

  [[nodiscard]] size_t count_generations() const { return cache_.get_generation_count() + reads_.size(); }

  /// Rejects the request, answers it from the cache or adds it to a running read. Returns false if it needs
  /// a new read.
  bool serve_without_read(const Request& request);
  void start_read(const Request& request);
  void finish_read(const GenerationKey& key, const Result<std::shared_ptr<const Generation>>& generation);
  TimePoint handle_full_cache(TimePoint now);
  bool shed_heaviest_face(const std::function<bool(Role)>& is_eligible);

  FaceTable* faces_;
  GenerationServerDelegate* delegate_;
  TaskScope tasks_;
  size_t max_generation_count_;
  ReadCache cache_;
  std::map<FaceId, std::deque<Request>> queued_requests_;  ///< No queue is empty.
  FaceId last_served_face_id_{};
  std::unordered_map<GenerationKey, std::vector<Request>> reads_;
  std::array<size_t, kReadQueueCount> reads_per_queue_{};
  TimePoint last_read_start_time_;
  TimePoint next_shed_time_;
  TimePoint next_mismatch_report_time_;
  GenerationServerCounters counters_;
};

}  // namespace rankcast
