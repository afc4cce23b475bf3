// The step of a file output that fills the staging file with one content.
//
// Three executor queues work at once: one writes generations, one starts their writeback, and one compares
// the bytes that the file or the output already had with the signed hashes. All three then read the file
// back.
#pragma once

#include <map>

#include "client/disk_tasks.hpp"
#include "client/fetch_output.hpp"
#include "client/readback_check.hpp"
#include "client/staging_area.hpp"
#include "content/layout.hpp"
#include "content/manifest.hpp"

namespace rankcast {

/// It must outlive its tasks.
class StagingPipeline {
 public:
  /// Starts the work. `completion` runs once the file has the content, and no task is left.
  StagingPipeline(StagingArea& staging, DiskTasks& tasks, const Manifest& manifest,
                  FetchOutputListener& listener, DiskTasks::Completion completion);

  void handle_generation(GenerationIndex index, std::shared_ptr<const Generation> generation);
  [[nodiscard]] bool is_backlogged() const;

 private:
  /// Whether each generation is staged.
  using ScanResult = std::vector<bool>;

  /// Advances the pipeline after `completion`.
  void run_task(DiskQueue queue, DiskTasks::Work work, DiskTasks::Completion completion);
  void prepare_staging();
  void advance_pipeline();
  void start_sync();

  void request_hash_pages();

  /// Compares the staged generations from `begin` with the concatenated `hashes`.
  void scan_generations(GenerationIndex begin, ByteSpan hashes);

  /// Returns whether the generation is staged, if necessary as a copy from the existing output.
  Result<bool> reuse_generation(GenerationIndex index, ByteSpan expected_hash, Bytes& buffer) const;
  void apply_scan_result(TimePoint now, GenerationIndex begin, const ScanResult& result);
  void request_missing_generations();

  void count_staged_generation(GenerationIndex index);
  void start_writeback();
  Result<> read_generation(File& file, GenerationIndex index, Bytes& buffer) const;

  // Constant, so that tasks may read them.
  StagingArea* staging_;
  DiskTasks* tasks_;
  Manifest manifest_;
  ContentLayout layout_;
  FetchOutputListener* listener_;
  DiskTasks::Completion completion_;

  ReadbackCheck readback_;

  // Used on the node's thread.
  std::vector<GenerationIndex> writeback_queue_;
  std::map<GenerationIndex, GenerationIndex> missing_ranges_;  ///< Begin to end. Not requested yet.
  std::map<GenerationIndex, GenerationIndex> scanned_pages_;   ///< Page index to its first generation.
  GenerationIndex scan_begin_ = 0;
  GenerationIndex scan_end_ = 0;
  GenerationIndex unstaged_count_;
  size_t requested_count_ = 0;
  size_t queued_write_count_ = 0;
  TimePoint next_sync_time_;
};

}  // namespace rankcast
