// Fails each call of the file system by each command in turn. A command that succeeds must have the result
// that it has without a fault, so no error may count as the absence of a file.
#include "testbed/disk/restricted_file_system.hpp"
#include "tests/update/tree_fixture.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/commit/staging_removal.hpp"
#include "update/commit/uninstallation.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/verifying_output.hpp"
#include "update/state/installed_file.hpp"

namespace rankcast {
namespace {

constexpr const char* kChannelDirectory = "/games/.rankcast-channels";

class FailedCallTest : public TreeFixture {
 protected:
  /// It returns its report.
  using Command = std::function<Result<std::string>()>;

  Version publish_component(const std::string& label, const std::map<std::string, std::string>& texts,
                            const std::vector<Version>& bases = {}) {
    Snapshot files;
    for (const auto& [path, text] : texts) files[path] = {EntryType::kFile, text};
    return publish_tree(make_directory_snapshot(files), bases, {},
                        {"starfall", label, {}, label == "pack" ? 1 : 0});
  }

  Result<std::string> run_fetch(const Version& version, OutputOptions options = {}) {
    if (options.requested_name.empty()) options.requested_name = version->name;
    MemoryFetch fetch(contents);
    const auto output = open_output(file_system, fetch.executor, kOutputPath, options);
    RANKCAST_RETURN_IF_ERROR(output);
    fetch.begin_content(**output, version);
    const Result<> result = fetch.run_fetch();
    (*output)->remove_unused_staging();
    return result.map(
        [&] { return options.later_version_name != nullptr ? *options.later_version_name : ""; });
  }

  Command make_next_fetch(const Version& version) {
    return [=, this] {
      std::string later_version_name;
      return run_fetch(version, {.requested_name = "/next",
                                 .later_version_name = &later_version_name,
                                 .channel_directories = {kChannelDirectory}});
    };
  }

  Result<std::string> run_commit() {
    return commit_staged_output(file_system, kOutputPath, 0).map([](const auto& /*paths*/) {
      return std::string();
    });
  }

  /// A rollback of `game2` is as good a result, and the next command writes a record that this one could not.
  Result<std::string> run_recovery() {
    return recover_output(file_system, kOutputPath).and_then([this](const RecoveryReport& report) {
      file_system.hook = {};
      std::ignore = recover_output(disk, kOutputPath);
      return report.action == RecoveryAction::kRolledBack ? run_fetch(game2) : std::string();
    });
  }

  void install_versions(const std::vector<Version>& versions) {
    for (const Version& version : versions) ASSERT_TRUE(run_fetch(version));
  }

  void stage_versions(const std::vector<Version>& versions) {
    for (const Version& version : versions) ASSERT_TRUE(run_fetch(version, {.defers_commit = true}));
  }

  /// Leaves the parts of two versions of the game, and the log.
  void interrupt_command(const Command& command) {
    bool is_killed = false;
    file_system.hook = [&](const std::filesystem::path& source, const std::filesystem::path& destination) {
      is_killed |= source != destination && destination == "/games/output/game";
      return is_killed ? make_error(ErrorCode::kIo, "killed") : Result<>();
    };
    ASSERT_FALSE(command());
    file_system.hook = {};
  }

  void sweep_calls(const Command& command) {
    testbed::SimulatedFileSystem initial_disk;
    initial_disk.copy_from(disk);
    const Result<std::string> expected_report = command();
    ASSERT_TRUE(expected_report) << expected_report.error().message;
    const std::string expected = *expected_report + describe_future();
    std::optional<std::filesystem::path> failed_path = "";
    for (size_t fault_index = 0; failed_path; ++fault_index) {
      disk.copy_from(initial_disk);
      failed_path.reset();
      file_system.hook = [&, index = size_t{0}](const std::filesystem::path& path,
                                                const std::filesystem::path& /*destination*/) mutable {
        if (index++ != fault_index) return Result<>();
        failed_path = path;
        auto error = make_error(ErrorCode::kIo, "injected fault");
        error.value().file_cause = FileErrorCause::kTransient;
        return Result<>(error);
      };
      const Result<std::string> report = command();
      file_system.hook = {};
      if (!report) {
        // Any other code tells the launcher something about the output.
        EXPECT_EQ(report.error().code, ErrorCode::kIo)
            << "call " << fault_index << " at " << failed_path.value_or("") << ": " << report.error().message;
        continue;
      }
      EXPECT_EQ(*report + describe_future(), expected)
          << "call " << fault_index << " at " << failed_path.value_or("");
    }
  }

  testbed::RestrictedFileSystem file_system{disk};
  Version game1 = publish_component("game", {{"game", "1"}, {"data/shared", "game 1"}, {"old/map", "1"}});
  Version game2 =
      publish_component("game", {{"game", "2"}, {"data/shared", "game 2"}, {"new/map", "2"}}, {game1});
  Version game3 = publish_component("game", {{"game", "3"}, {"data/shared", "game 2"}}, {game2});
  Version pack1 = publish_component("pack", {{"pack", "1"}, {"data/shared", "pack 1"}});
  Version pack2 = publish_component("pack", {{"pack", "2"}, {"new/map", "pack 2"}}, {pack1});

 private:
  std::string describe_output() {
    std::string text;
    for (const auto& [path, entry] : read_snapshot(disk)) {
      if (path.find(kReservedPathPrefix) == std::string::npos)
        text += fmt::format(" {}={}", path, entry.bytes);
    }
    std::set<std::string> names;
    const auto records = read_version_records(disk, kOutputPath);
    for (const VersionRecord& record : records.value()) names.insert(record.provenance.version_name);
    return fmt::format("{} {}\n", text, fmt::join(names, " "));
  }

  /// The later commands show the staged versions and the overridden files.
  std::string describe_future() {
    std::string text = describe_output();
    std::ignore = run_commit();
    text += describe_output();
    std::ignore = uninstall_version(disk, kOutputPath, "starfall/pack");
    return text + describe_output();
  }
};

TEST_F(FailedCallTest, UpdateBesideStagedVersions) {
  install_versions({game1, pack1});
  stage_versions({game2, pack2});
  sweep_calls([this] { return run_fetch(game3); });
}

TEST_F(FailedCallTest, InstallationOfAnOverridingPack) {
  install_versions({game1});
  sweep_calls([this] { return run_fetch(pack1); });
}

TEST_F(FailedCallTest, StagingBesideStagedVersions) {
  install_versions({game1, pack1});
  stage_versions({game2, pack2});
  sweep_calls([this] { return run_fetch(game3, {.defers_commit = true}); });
}

TEST_F(FailedCallTest, CommitOfSeveralComponents) {
  install_versions({game1, pack1});
  stage_versions({game2, pack2});
  sweep_calls([this] { return run_commit(); });
}

TEST_F(FailedCallTest, CommitOfAFirstInstallation) {
  stage_versions({game1, pack1});
  sweep_calls([this] { return run_commit(); });
}

TEST_F(FailedCallTest, UninstallBesideStagedVersions) {
  install_versions({game1, pack1});
  stage_versions({game2, pack2});
  sweep_calls([this] {
    return uninstall_version(file_system, kOutputPath, "starfall/pack").map([](const auto& /*paths*/) {
      return std::string();
    });
  });
}

TEST_F(FailedCallTest, Discard) {
  install_versions({game1, pack1});
  stage_versions({game2, pack2});
  sweep_calls(
      [this] { return remove_partial_fetch(file_system, kOutputPath, 0).map([] { return std::string(); }); });
}

TEST_F(FailedCallTest, Recovery) {
  install_versions({game1, pack1});
  interrupt_command([this] { return run_fetch(game2); });
  sweep_calls([this] { return run_recovery(); });
}

TEST_F(FailedCallTest, RecoveryBetweenTwoComponents) {
  install_versions({game1, pack1});
  stage_versions({pack2, game2});
  interrupt_command([this] { return run_commit(); });
  sweep_calls([this] { return run_recovery(); });
}

TEST_F(FailedCallTest, UpdateAfterAnInterruptedCommit) {
  install_versions({game1, pack1});
  interrupt_command([this] { return run_fetch(game2); });
  sweep_calls([this] { return run_fetch(game3); });
}

TEST_F(FailedCallTest, AdoptionOfAnotherDownloadersFiles) {
  install_versions({game1});
  ASSERT_TRUE(remove_recursively(disk, "/games/output.rankcast") &&
              disk.remove_file(std::filesystem::path(kOutputPath) / kPortableRecordsName));
  sweep_calls([this] { return run_fetch(game3); });
}

TEST_F(FailedCallTest, UpdateOfARestoredBackup) {
  install_versions({game1});
  const std::filesystem::path records_path = std::filesystem::path(kOutputPath) / kPortableRecordsName;
  const Bytes records = disk.read_file(records_path).value();
  const Snapshot backup = read_snapshot(disk);
  install_versions({game2, pack1});
  ASSERT_TRUE(remove_recursively(disk, kOutputPath));
  write_snapshot(disk, backup);
  ASSERT_TRUE(disk.write_file(records_path, records));
  sweep_calls([this] { return run_fetch(game3); });
}

TEST_F(FailedCallTest, ChannelOfPreloadsBesideAHotfix) {
  install_versions({game2});
  sweep_calls(make_next_fetch(game1));
}

TEST_F(FailedCallTest, ChannelOfPreloadsBesideAStagedHotfix) {
  install_versions({game1});
  stage_versions({game2});
  sweep_calls(make_next_fetch(game1));
}

TEST_F(FailedCallTest, ChannelOfPreloadsBesideAHotfixOfASingleFile) {
  const Version base = publish_tree({{"", {EntryType::kFile, "release"}}});
  const auto hotfix = std::make_shared<Manifest>(*publish_tree({{"", {EntryType::kFile, "hotfix"}}}, {base}));
  hotfix->timestamp = base->timestamp + 1;
  contents.records[hotfix->name] = std::make_shared<NameRecord>(NameRecord{.change = *hotfix});
  install_versions({hotfix});
  ASSERT_TRUE(disk.create_directories(kChannelDirectory));
  record_installed_file(disk, kChannelDirectory, kOutputPath, hotfix->name, "/live");
  ASSERT_EQ(make_next_fetch(base)(), hotfix->name);
  sweep_calls(make_next_fetch(base));
}

TEST_F(FailedCallTest, CommitOfASingleFile) {
  install_versions({publish_tree({{"", {EntryType::kFile, "old"}}})});
  stage_versions({publish_tree({{"", {EntryType::kFile, "new"}}})});
  sweep_calls([this] { return run_commit(); });
}

TEST_F(FailedCallTest, UpdateThroughALinkToAMovedDirectory) {
  install_versions({game1, pack1});
  ASSERT_TRUE(disk.rename_file("/games/output/old", "/games/output/moved") &&
              disk.create_link("/games/output/old", "moved"));
  sweep_calls([this] { return run_fetch(game3); });
}

TEST_F(FailedCallTest, UpdateWithTheStateDirectoryInTheOutput) {
  install_versions({game1, pack1});
  stage_versions({game2, pack2});
  ASSERT_TRUE(disk.rename_file("/games/output.rankcast", "/games/output/.rankcast"));
  sweep_calls([this] { return run_fetch(game3); });
  stage_versions({game2, pack2});
  sweep_calls(
      [this] { return remove_partial_fetch(file_system, kOutputPath, 0).map([] { return std::string(); }); });
}

TEST_F(FailedCallTest, Verification) {
  install_versions({game1, pack1});
  write_snapshot(disk, {{"old/map", {EntryType::kFile, "x"}}});
  sweep_calls([this] {
    VerificationReport report;
    MemoryFetch fetch(contents);
    const auto output = make_verifying_output(file_system, fetch.executor, kOutputPath, report);
    fetch.begin_content(*output, game1);
    return fetch.run_fetch().map([&] { return report.describe_differences(); });
  });
}

}  // namespace
}  // namespace rankcast
