// Faults of real file systems that a failed call or a power loss alone does not produce.
#include <utility>

#include "testbed/disk/restricted_file_system.hpp"
#include "tests/update/tree_fixture.hpp"
#include "update/commit/recovery.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/commit/staging_removal.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/verifying_output.hpp"

namespace rankcast {
namespace {

class DurabilityTest : public TreeFixture {
 protected:
  using FilePath = std::filesystem::path;

  DurabilityTest() { channel_name = "/game/stable"; }

  static EntryData make_entry(std::string bytes) { return {EntryType::kFile, std::move(bytes)}; }
  static Result<> make_fault(FileErrorCause cause) {
    return tl::unexpected(Error{ErrorCode::kIo, "injected fault", cause});
  }

  Result<> fetch_version(const Version& version, bool defers_commit = false) {
    MemoryFetch fetch(contents);
    const auto output = open_output(file_system, fetch.executor, kOutputPath,
                                    {.requested_name = channel_name, .defers_commit = defers_commit});
    RANKCAST_RETURN_IF_ERROR(output);
    fetch.begin_content(**output, version);
    Result<> result = fetch.run_fetch();
    (*output)->remove_unused_staging();
    return result;
  }

  /// Fails the rename of the log to `log_name`, and every later call, as a kill does.
  void interrupt_update_at(const std::string& log_name) {
    file_system.hook = [log_name, is_killed = false](const FilePath& source,
                                                     const FilePath& destination) mutable {
      is_killed |= source != destination && destination.filename() == log_name;
      return is_killed ? make_fault(FileErrorCause::kOther) : Result<>();
    };
    EXPECT_FALSE(fetch_version(new_version));
    file_system.hook = {};
  }

  bool has_entry(const FilePath& path) { return disk.get_link_status(path).value().has_value(); }

  testbed::RestrictedFileSystem file_system{disk};
  Snapshot old_tree = make_directory_snapshot(
      {{"game", make_entry("1")}, {"kept", make_entry("k")}, {"old/map", make_entry("o")}});
  Snapshot new_tree = make_directory_snapshot(
      {{"game", make_entry("2")}, {"kept", make_entry("k")}, {"new/map", make_entry("n")}});
  Version old_version = publish_tree(old_tree);
  Version new_version = publish_tree(new_tree, {old_version});
};

TEST_F(DurabilityTest, UnreportedWriteErrorIsNotInstalled) {
  expect_installation(old_version, old_tree);
  disk.set_fault_injector([](testbed::DiskOperation /*operation*/, const FilePath& path) {
    return path.parent_path().filename() == "staging" ? testbed::DiskFault::kUnreportedWritebackError
                                                      : testbed::DiskFault::kNone;
  });
  EXPECT_FALSE(fetch_version(new_version));
  disk.set_fault_injector({});
  EXPECT_EQ(read_snapshot(disk), old_tree);
  ASSERT_TRUE(fetch_version(new_version));
  disk.cut_power();
  EXPECT_EQ(read_snapshot(disk), new_tree);
}

TEST_F(DurabilityTest, KeptFilesSurviveAPowerLoss) {
  for (const auto& [version, tree] : {std::pair(old_version, old_tree), std::pair(new_version, new_tree)}) {
    expect_installation(old_version, old_tree);
    ASSERT_TRUE(disk.remove_file("/games/output/kept") && disk.sync_directory(kOutputPath));
    ASSERT_TRUE(disk.open_file("/games/output/kept", OpenMode::kReadWriteOrCreate)
                    .value()
                    ->write_at(0, as_byte_span("k")));
    ASSERT_TRUE(fetch_version(version));
    disk.cut_power();
    EXPECT_EQ(read_snapshot(disk), tree);
  }
}

TEST_F(DurabilityTest, OldNameThatSurvivesItsRenameIsRemoved) {
  expect_installation(old_version, old_tree);
  interrupt_update_at("commit.installing");
  ASSERT_FALSE(has_entry("/games/output/game"));
  write_snapshot(disk, old_tree);
  const auto report = recover_output(file_system, kOutputPath);
  ASSERT_TRUE(report);
  EXPECT_EQ(read_snapshot(disk), new_tree);
  EXPECT_TRUE(report->displaced_paths.empty());
}

TEST_F(DurabilityTest, RollbackOnAFullDiskFreesTheStagedFiles) {
  expect_installation(old_version, old_tree);
  disk.set_fault_injector([&](testbed::DiskOperation operation, const FilePath& path) {
    const bool is_full = operation == testbed::DiskOperation::kCreate &&
                         (path == "/games/output/new" || path == "/games/output/old") &&
                         !disk.list_directory("/games/output.rankcast/staging").value().empty();
    return is_full ? testbed::DiskFault::kNoSpace : testbed::DiskFault::kNone;
  });
  EXPECT_FALSE(fetch_version(new_version));
  EXPECT_EQ(read_snapshot(disk), old_tree);
}

TEST_F(DurabilityTest, StagedVersionSurvivesAFailedCommit) {
  expect_installation(old_version, old_tree);
  ASSERT_TRUE(fetch_version(new_version, true));
  file_system.hook = [](const FilePath& source, const FilePath& destination) {
    return source != destination && destination == "/games/output/new/map"
               ? make_fault(FileErrorCause::kTransient)
               : Result<>();
  };
  EXPECT_FALSE(commit_staged_output(file_system, kOutputPath, 0));
  EXPECT_EQ(read_snapshot(disk), old_tree);
  file_system.hook = {};
  EXPECT_TRUE(commit_staged_output(file_system, kOutputPath, 0));
  EXPECT_EQ(read_snapshot(disk), new_tree);
}

TEST_F(DurabilityTest, DiscardedFileStaysDiscardedAfterAPowerLoss) {
  ASSERT_TRUE(fetch_version(publish_tree({{"", make_entry("withdrawn")}}), true));
  ASSERT_TRUE(remove_partial_fetch(file_system, kOutputPath, 0, RemovalScope::kStagedVersion));
  disk.cut_power();
  EXPECT_FALSE(has_entry("/games/output.rankcast-part"));
  const auto result = commit_staged_output(file_system, kOutputPath, 0);
  EXPECT_TRUE(!result && result.error().code == ErrorCode::kNotFound);
}

TEST_F(DurabilityTest, WriteBeforeTheRenameOfTheRootFailsTheFetch) {
  file_system.hook = [&](const FilePath& source, const FilePath& destination) {
    return source != destination && destination == kOutputPath
               ? disk.write_file(source / "game", as_byte_span("x"))
               : Result<>();
  };
  EXPECT_FALSE(fetch_version(new_version));
  expect_installation(new_version, new_tree);
}

TEST_F(DurabilityTest, TransientErrorOfTheScanIsNoDifference) {
  expect_installation(old_version, old_tree);
  for (const char* path : {"/games/output/kept", "/games/output/old/map"}) {
    // The earlier calls are the lookup, the search for the device offset, and the read-ahead.
    file_system.hook = [path, call_count = 0](const FilePath& source,
                                              const FilePath& /*destination*/) mutable {
      return source == path && ++call_count == 4 ? make_fault(FileErrorCause::kTransient) : Result<>();
    };
    EXPECT_FALSE(fetch_version(new_version));
    EXPECT_EQ(read_snapshot(disk), old_tree);
  }
}

TEST_F(DurabilityTest, OtherProductDoesNotRemoveTheMarker) {
  expect_installation(old_version, old_tree);
  interrupt_update_at("commit.installing");
  for (const char* name : {"staging", "backup"})
    ASSERT_TRUE(remove_recursively(disk, FilePath("/games/output.rankcast") / name));
  const auto expansion =
      std::make_shared<Manifest>(*publish_tree(make_directory_snapshot({{"moon", make_entry("m")}})));
  expansion->name = "/expansion";
  const std::string game_channel_name = std::exchange(channel_name, "");
  const Result<> result = fetch_version(expansion);
  EXPECT_TRUE(!result && result.error().code == ErrorCode::kConflict);
  EXPECT_TRUE(has_unfinished_commit(disk, kOutputPath));
  channel_name = game_channel_name;
  expect_installation(new_version, new_tree);
}

TEST_F(DurabilityTest, SimilarPathOfAnotherProductIsInspectedOnce) {
  std::array<Snapshot, 2> trees;
  for (size_t index = 0; index < 20; ++index)
    trees.at(index % 2)[fmt::format("\xC3{}.ogg", static_cast<char>(0xA0 + index))] = make_entry("voice");
  ASSERT_TRUE(install_version(publish_tree(make_directory_snapshot(trees[0]))));
  const auto expansion = std::make_shared<Manifest>(*publish_tree(make_directory_snapshot(trees[1])));
  expansion->name = "/expansion";
  const std::string game_channel_name = std::exchange(channel_name, "");
  ASSERT_TRUE(install_version(expansion));
  channel_name = game_channel_name;
  size_t call_count = 0;
  file_system.hook = [&](const FilePath& source, const FilePath& /*destination*/) {
    call_count += trees[1].count(source.filename());
    return Result<>();
  };
  ASSERT_TRUE(fetch_version(publish_tree(make_directory_snapshot({}))));
  EXPECT_EQ(read_snapshot(disk), make_directory_snapshot(trees[1]));
  EXPECT_LE(call_count, trees[1].size());
}

TEST_F(DurabilityTest, FetchUsesAPreloadThatFollowsItsStart) {
  expect_installation(old_version, old_tree);
  MemoryFetch fetch(contents);
  const auto output =
      open_output(disk, fetch.executor, kOutputPath, {.requested_name = channel_name}).value();
  ASSERT_TRUE(preload_version(new_version));
  fetch.begin_content(*output, new_version);
  ASSERT_TRUE(fetch.run_fetch());
  EXPECT_EQ(fetch.fetched_bytes, 0U);
}

TEST_F(DurabilityTest, VerificationOfADiscardedPlainFileReportsNothing) {
  ASSERT_TRUE(disk.write_file(kOutputPath, Bytes(1000, 1)));
  MemoryFetch fetch(contents);
  VerificationReport report;
  const auto output = make_verifying_output(disk, fetch.executor, kOutputPath, report);
  fetch.begin_content(*output, publish_content(Bytes(1000, 1), ContentFormat::kFile));
  output->discard_content({});
  while (fetch.executor.run_step()) continue;
  EXPECT_FALSE(fetch.is_verified);
}

}  // namespace
}  // namespace rankcast
