// Answers Interests from disk, for origins and publishers. It has the tables of a router: requests for one
// generation share one read, faces take turns to start reads, and the generations in memory are bounded.
#pragma once

#include <set>

#include "base/result.hpp"
#include "base/task_scope.hpp"
#include "face/face_table.hpp"
#include "tables/admission_queue.hpp"

namespace rankcast {

// The Executor queues on which a server reads.
inline constexpr size_t kFirstReadQueue = 0;
inline constexpr size_t kReadQueueCount = 8;

class GenerationServerDelegate {
 public:
  /// Runs on an executor thread. It fills `destination` and verifies it.
  using ReadFunction = std::function<Result<>(MutableByteSpan destination)>;

  virtual ~GenerationServerDelegate() = default;

  /// Returns nullptr if the content is not served, or only without that generation.
  virtual std::shared_ptr<const Manifest> find_served_manifest(const GenerationKey& key) = 0;

  /// Replaces find_served_manifest() for the Interests of an origin.
  virtual std::shared_ptr<const Manifest> find_replicated_manifest(const GenerationKey& key) {
    return find_served_manifest(key);
  }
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

class GenerationServer final : public InterestHandler, public FaceListener, private AdmissionDelegate {
 public:
  /// Registers itself with `faces`, which `cache` must outlive. It raises a capacity below 2 MiB.
  GenerationServer(FaceTable& faces, Executor& executor, GenerationServerDelegate& delegate,
                   ContentStore& cache);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns the contents whose requests wait for a disk that has completed no read for seconds.
  [[nodiscard]] std::set<ContentId> list_stalled_contents() const {
    return is_disk_stalled_ ? requested_contents_ : std::set<ContentId>();
  }

  [[nodiscard]] uint64_t get_memory_bytes() const { return cache_->get_budget().get_used_bytes(); }
  [[nodiscard]] const GenerationServerCounters& get_counters() const { return counters_; }
  void collect_metrics(MetricList& metrics) const;

  void handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                       const Interest& interest) override;
  void handle_cancel(TimePoint now, FaceId face_id, RequestId request_id, const GenerationKey& key) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

 private:
  void handle_admission(TimePoint now, const GenerationKey& key) override;
  void handle_preemption(const GenerationKey& /*key*/) override {}  // Its read has not started.
  void handle_expiry(const GenerationKey& key) override { remove_entry(key); }
  void handle_memory_pressure(bool is_stalled) override;

  [[nodiscard]] std::shared_ptr<const Manifest> find_manifest(FaceId face_id, const GenerationKey& key) const;
  void add_demand(const FaceInfo& face, Demand demand, const std::shared_ptr<const Manifest>& manifest);

  /// Returns the demands that the entry had.
  std::vector<DemandId> remove_entry(const GenerationKey& key);
  void start_read(const GenerationKey& key, const std::shared_ptr<const Manifest>& manifest);
  void finish_read(const GenerationKey& key, const Result<GenerationPointer>& generation);
  bool shed_heaviest_face(const std::function<bool(Role)>& is_eligible);

  FaceTable* faces_;
  GenerationServerDelegate* delegate_;
  TaskScope tasks_;
  ContentStore* cache_;
  Pit pit_;
  AdmissionQueue admission_;
  std::array<size_t, kReadQueueCount> reads_per_queue_{};
  std::set<ContentId> requested_contents_;  ///< Of the reads and misses since the disk was last idle.
  TimePoint stall_time_ = kNoDeadline;
  bool is_disk_stalled_ = false;
  TimePoint next_mismatch_report_time_;
  GenerationServerCounters counters_;
};

}  // namespace rankcast
