// The step of a file output that fills the staging file with one content.
//
// Generations are written while the ReadQueue compares the bytes that the file or the output already had with
// the signed hashes. The file is then read back.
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
  /// Whether each generation is staged. Concurrent tasks set different elements.
  using ScanResult = std::vector<uint8_t>;

  /// The generations whose hashes are in one page.
  struct ScannedPage {
    GenerationIndex begin = 0;
    Bytes hashes;
    ScanResult is_staged;
  };

  /// Advances the pipeline after `completion`.
  void run_task(DiskQueue queue, DiskTasks::Work work, DiskTasks::Completion completion);
  void prepare_staging();
  void advance_pipeline();
  void start_sync();

  void request_hash_pages();

  /// Compares the staged generations from `begin` with the concatenated `hashes`.
  void scan_generations(GenerationIndex begin, ByteSpan hashes);

  /// Stages the generations [begin, end) that `file` has. That is the data file or the existing output.
  Result<> reuse_generations(File& file, const std::shared_ptr<ScannedPage>& page, GenerationIndex begin,
                             GenerationIndex end);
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
  uint64_t staged_bytes_ = 0;  ///< The size of the data file before the first write.
  GenerationIndex scan_begin_ = 0;
  GenerationIndex scan_end_ = 0;
  GenerationIndex unstaged_count_;
  size_t requested_count_ = 0;
  size_t queued_write_count_ = 0;
  TimePoint next_sync_time_;
};

}  // namespace rankcast
