// A FetchOutput that stages the content beside the output path, and renames it once it is complete.
#pragma once

#include "base/executor.hpp"
#include "base/file_system.hpp"
#include "client/disk_tasks.hpp"
#include "client/fetch_output.hpp"

namespace rankcast {

class StagingArea;

class FileOutput : public FetchOutput {
 public:
  /// Removes the staging file if it is empty or discarded. It blocks, so call it after the executor has
  /// stopped.
  virtual void remove_unused_staging() = 0;
};

/// Opens and locks the staging file. It blocks, so call it before the node runs.
/// The output needs PayloadMode::kIncluded, and uses the executor's queues 0 to kFileOutputQueueCount - 1.
/// On a file system without locks, `fetch_id` must differ between concurrent fetches.
Result<std::unique_ptr<FileOutput>> open_file_output(FileSystem& file_system, Executor& executor,
                                                     const std::filesystem::path& output_path,
                                                     uint64_t fetch_id = 0);

class PlainFileOutput : public FileOutput {
 public:
  /// Like begin_content(), but if the existing output is not the content, it calls `handle_difference` and is
  /// idle. begin_content() with the same `manifest` then continues without another comparison.
  virtual void begin_comparison(TimePoint now, std::shared_ptr<const Manifest> manifest,
                                FetchOutputListener& listener, DiskTasks::Completion handle_difference) = 0;
};

std::unique_ptr<PlainFileOutput> make_file_output(std::shared_ptr<StagingArea> staging, Executor& executor);

}  // namespace rankcast
