// Publishes trees into memory, and installs them on simulated disks.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "content/name_record.hpp"
#include "packer/component_arguments.hpp"
#include "packer/tree_packer.hpp"
#include "testbed/disk/simulated_file_system.hpp"

namespace rankcast {

inline constexpr std::string_view kOutputPath = "/games/output";

struct EntryData {
  EntryType type = EntryType::kFile;
  std::string bytes;  ///< The content of a file, or the target of a link.
  bool operator==(const EntryData&) const = default;
};

void PrintTo(const EntryData& entry, std::ostream* stream);

/// The entries by their paths. The path "" is the root, and a snapshot of a missing root is empty.
using Snapshot = std::map<std::string, EntryData>;

/// Returns the first seed and the end. The environment variable can have the form FIRST,COUNT.
std::pair<uint64_t, uint64_t> get_seed_range(const char* variable_name, uint64_t default_count);

std::string make_random_text(size_t size_bytes, uint64_t seed);

/// Adds the root and the parent directories.
Snapshot make_directory_snapshot(Snapshot entries);

/// Omits the copy of the records.
Snapshot read_snapshot(testbed::SimulatedFileSystem& disk, const std::filesystem::path& root = kOutputPath);
void write_snapshot(testbed::SimulatedFileSystem& disk, const Snapshot& snapshot);

/// Runs the tasks of different queues, and their completions, in a random order.
class RandomExecutor final : public Executor {
 public:
  void submit_task(size_t queue_index, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override;

  /// Returns false if there is nothing to run.
  bool run_step();

 private:
  static constexpr size_t kCompletionQueue = 100;

  /// Even the fetch of a small tree thus has periodic syncs.
  static constexpr Duration kStepTime = 400ms;

  std::map<size_t, std::deque<std::function<void()>>> queues_;
  Random random_{1};
  TimePoint now_;
};

struct ContentStore : std::map<ContentId, Bytes> {
  std::map<std::string, RecordPointer> records;  ///< For lookups.
};

/// Answers the requests of an output from memory.
class MemoryFetch final : public FetchOutputListener {
 public:
  explicit MemoryFetch(const ContentStore& contents) : contents_(&contents) {}

  void begin_content(FetchOutput& output, const std::shared_ptr<const Manifest>& manifest);

  /// Runs until the output has a result. Fails earlier if `should_stop` returns true.
  Result<> run_fetch(const std::function<bool()>& should_stop = {});

  [[nodiscard]] size_t get_open_request_count() const { return requests_.size(); }

  void request_range(GenerationIndex begin, GenerationIndex end) override {
    request_content_range(manifest_, begin, end);
  }
  void request_hash_page(GenerationIndex /*index*/) override {
    ADD_FAILURE() << "unexpected hash page request";
  }
  void request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                             GenerationIndex end) override;
  void look_up_name(const std::string& name, const RecordHandler& handler) override;
  void handle_output_progress(TimePoint /*now*/, uint64_t /*resumed_bytes*/) override {}
  void handle_output_verified(TimePoint /*now*/) override { is_verified = true; }
  void handle_output_result(TimePoint /*now*/, Result<> result) override { result_ = result; }

  RandomExecutor executor;
  uint64_t fetched_bytes = 0;
  bool is_verified = false;

 private:
  const ContentStore* contents_;
  FetchOutput* output_ = nullptr;
  std::shared_ptr<const Manifest> manifest_;
  std::deque<GenerationKey> requests_;
  std::function<void()> finish_lookup_;
  std::optional<Result<>> result_;
  Random random_{2};
};

class TreeFixture : public testing::Test {
 protected:
  using Version = std::shared_ptr<const Manifest>;

  TreeFixture() { write_snapshot(disk, {}); }

  static ReleaseKey make_key(uint8_t seed) { return {{seed}}; }

  /// Returns `version` as it is before its release.
  static Version hide_key(const Version& version);

  /// `version` may be under embargo.
  BaseVersion fetch_base(const Version& version);
  Version publish_tree(const Snapshot& snapshot, const std::vector<Version>& bases = {},
                       std::optional<ReleaseKey> key = std::nullopt,
                       const ComponentArguments& component = {});
  Version publish_content(const Bytes& content, ContentFormat format,
                          std::optional<ReleaseKey> key = std::nullopt);

  void unpublish_version(const Version& version);

  /// Fetches `version` to kOutputPath of `disk`, and returns the fetched bytes. If `should_stop` returns
  /// true, the fetch ends as a killed process does.
  Result<uint64_t> install_version(const Version& version, const std::function<bool()>& should_stop = {});

  /// Like install_version().
  Result<uint64_t> preload_version(const Version& version, const std::function<bool()>& should_stop = {});

  /// Installs `version`, expects the output to equal `expected`, and returns the fetched bytes.
  uint64_t expect_installation(const Version& version, const Snapshot& expected);

  ContentStore contents;
  std::string channel_name = "/game/stable";  ///< By which install_version() fetches, unless it is empty.
  testbed::SimulatedFileSystem disk;

 private:
  testbed::SimulatedFileSystem base_disk_;
  std::map<ContentId, ReleaseKey> keys_;
};

}  // namespace rankcast
