// Which files a fetch reads, how often and when, and that this still vouches for each of them.
#include <utility>

#include "tests/update/tree_fixture.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/prerelease_check.hpp"

namespace rankcast {
namespace {

class DiskPipelineTest : public TreeFixture {
 protected:
  DiskPipelineTest() {
    disk.set_fault_injector([this](testbed::DiskOperation operation, const std::filesystem::path& path) {
      if (operation == testbed::DiskOperation::kRead) handle_read(path);
      return testbed::DiskFault::kNone;
    });
  }

  static Snapshot make_tree(size_t file_count, uint64_t patch_seed) {
    Snapshot entries{{"patch", {EntryType::kFile, make_random_text(kPieceBytes, patch_seed)}}};
    for (size_t index = 0; index < file_count; ++index)
      entries[fmt::format("kept{}", index)] = {EntryType::kFile, make_random_text(kPieceBytes, index)};
    return make_directory_snapshot(entries);
  }

  Result<> fetch_version(const Version& version, bool trusts_unchanged_files = false,
                         const std::function<bool()>& should_stop = {}) {
    staged_read_count = kept_read_count = 0;
    MemoryFetch fetch(contents);
    const auto output =
        open_output(disk, fetch.executor, kOutputPath,
                    {.requested_name = channel_name, .trusts_unchanged_files = trusts_unchanged_files});
    RANKCAST_RETURN_IF_ERROR(output);
    output_ = output->get();
    fetch.begin_content(**output, version);
    Result<> result = fetch.run_fetch(should_stop);
    output_ = nullptr;
    return result;
  }

  [[nodiscard]] FetchProgress get_progress() const {
    return output_->get_progress().value_or(FetchProgress());
  }

  /// Neither the size nor a time of the file changes.
  void damage_silently(const std::filesystem::path& path) {
    disk.flip_bit(path, 5, testbed::DiskLayer::kDevice);
    disk.cut_power();
  }

  size_t staged_read_count = 0;
  size_t kept_read_count = 0;
  std::set<OutputPhase> staged_read_phases;
  std::set<OutputPhase> kept_read_phases;
  std::filesystem::path last_staged_path;  ///< That the fetch has read.
  Snapshot old_tree = make_tree(2, 100);
  Snapshot new_tree = make_tree(2, 101);
  Version old_version = publish_tree(old_tree);
  Version new_version = publish_tree(new_tree, {old_version});

 private:
  void handle_read(const std::filesystem::path& path) {
    if (output_ == nullptr) return;
    if (path.parent_path().filename() == "staging") {
      ++staged_read_count;
      staged_read_phases.insert(get_progress().phase);
      last_staged_path = path;
    } else if (path.filename().string().starts_with("kept")) {
      ++kept_read_count;
      kept_read_phases.insert(get_progress().phase);
    }
  }

  FetchOutput* output_ = nullptr;
};

TEST_F(DiskPipelineTest, CompleteFilesAreReadBackOnceAndDuringTheDownload) {
  const Snapshot tree = make_tree(23, 100);
  ASSERT_TRUE(fetch_version(publish_tree(tree)));
  EXPECT_EQ(staged_read_count, 24);
  EXPECT_TRUE(staged_read_phases.contains(OutputPhase::kDownloading));
  disk.cut_power();
  EXPECT_EQ(read_snapshot(disk), tree);
}

TEST_F(DiskPipelineTest, WriteAfterAnEarlyReadbackIsNotInstalled) {
  bool has_written = false;
  const auto overwrite_file = [&] {
    if (!last_staged_path.empty() && !std::exchange(has_written, true)) {
      EXPECT_EQ(get_progress().phase, OutputPhase::kDownloading);
      EXPECT_TRUE(disk.open_file(last_staged_path, OpenMode::kReadWrite).value()->write_at(0, Bytes(8)));
    }
    return false;
  };
  EXPECT_FALSE(fetch_version(publish_tree(make_tree(23, 100)), false, overwrite_file));
  EXPECT_TRUE(has_written);
  EXPECT_EQ(read_snapshot(disk), Snapshot());
}

TEST_F(DiskPipelineTest, ResumeReadsEachCompleteFileOnceAndFromTheDevice) {
  ASSERT_FALSE(fetch_version(old_version, false, [this] { return staged_read_count == 3; }));
  ASSERT_TRUE(fetch_version(old_version));
  EXPECT_EQ(staged_read_count, 3);

  write_snapshot(disk = {}, {});
  ASSERT_FALSE(
      fetch_version(old_version, false, [this] { return get_progress().phase == OutputPhase::kVerifying; }));
  const std::filesystem::path directory = "/games/output.rankcast/staging";
  const std::filesystem::path path = directory / disk.list_directory(directory).value().front();
  ASSERT_TRUE(disk.open_file(path, OpenMode::kReadWrite).value()->sync_data());
  disk.flip_bit(path, 5, testbed::DiskLayer::kDevice);
  ASSERT_TRUE(fetch_version(old_version));
  disk.cut_power();
  EXPECT_EQ(read_snapshot(disk), old_tree);
}

TEST_F(DiskPipelineTest, UnchangedFilesAreVerifiedAfterThePlan) {
  ASSERT_TRUE(fetch_version(old_version));
  ASSERT_TRUE(fetch_version(new_version));
  EXPECT_EQ(kept_read_count, 2);
  EXPECT_FALSE(kept_read_phases.contains(OutputPhase::kScanning));
  EXPECT_EQ(read_snapshot(disk), new_tree);
}

TEST_F(DiskPipelineTest, SilentDamageOfAnUnchangedFileIsRepaired) {
  ASSERT_TRUE(fetch_version(old_version));
  for (int count = 0; count < 2; ++count) {  // An update, and then a fetch of the installed version.
    damage_silently("/games/output/kept1");
    ASSERT_TRUE(fetch_version(new_version));
    EXPECT_EQ(read_snapshot(disk), new_tree);
  }
}

TEST_F(DiskPipelineTest, TrustedFilesAreReadOnlyIfTheirTimeHasChanged) {
  ASSERT_TRUE(fetch_version(old_version));
  ASSERT_TRUE(fetch_version(new_version, true));
  EXPECT_EQ(kept_read_count, 0);
  EXPECT_EQ(read_snapshot(disk), new_tree);

  ASSERT_TRUE(disk.open_file("/games/output/kept1", OpenMode::kReadWrite).value()->write_at(0, Bytes(8)));
  ASSERT_TRUE(fetch_version(old_version, true));
  EXPECT_EQ(read_snapshot(disk), old_tree);
}

TEST_F(DiskPipelineTest, OnlyATrustingUpdateReliesOnTheCheckBeforeARelease) {
  const auto run_check = [this] {
    RandomExecutor executor;
    PrereleaseCheck check(disk, executor, kOutputPath);
    for (int count = 0; count < 2; ++count) {  // It first measures the installation.
      check.advance_check({}, 0, 1);
      while (executor.run_step()) continue;
    }
  };
  const auto damage_kept_file = [this] {
    disk.flip_bit("/games/output/kept1", 5, testbed::DiskLayer::kDevice);
    disk.open_file("/games/output/kept1", OpenMode::kRead).value()->evict_cached_pages();
    ASSERT_NE(read_snapshot(disk)["kept1"], new_tree["kept1"]);
  };
  ASSERT_TRUE(fetch_version(old_version));
  run_check();
  ASSERT_TRUE(fetch_version(new_version, true));
  ASSERT_EQ(kept_read_count, 0);

  // A repair, and then an update, find the damage that has followed the check.
  for (const auto& [version, tree] : {std::pair(new_version, new_tree), std::pair(old_version, old_tree)}) {
    run_check();
    damage_kept_file();
    ASSERT_TRUE(fetch_version(version));
    EXPECT_EQ(read_snapshot(disk), tree);
  }

  damage_kept_file();
  run_check();
  ASSERT_TRUE(fetch_version(new_version, true));
  EXPECT_EQ(read_snapshot(disk), new_tree);
}

TEST_F(DiskPipelineTest, DamagedStampsAreIgnored) {
  ASSERT_TRUE(fetch_version(old_version));
  const std::filesystem::path directory = "/games/output.rankcast";
  for (const std::string& name : disk.list_directory(directory).value_or(std::vector<std::string>())) {
    if (name.starts_with("stamps-")) ASSERT_TRUE(disk.write_file(directory / name, Bytes(50, 2)));
  }
  damage_silently("/games/output/kept1");
  ASSERT_TRUE(fetch_version(new_version, true));
  EXPECT_EQ(read_snapshot(disk), new_tree);
}

}  // namespace
}  // namespace rankcast
