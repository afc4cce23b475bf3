// Interrupts one update at each call of the file system, and recovers it without the network.
#include "update/commit/recovery.hpp"

#include <utility>

#include "testbed/disk/restricted_file_system.hpp"
#include "tests/update/tree_fixture.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/outputs/output.hpp"

namespace rankcast {
namespace {

using Path = std::filesystem::path;

EntryData make_file(std::string bytes) { return {EntryType::kFile, std::move(bytes)}; }

class RecoveryTest : public TreeFixture {
 protected:
  void create_scenario(const Snapshot& old_entries, const Snapshot& new_entries) {
    channel_name = "/game/stable";
    old_tree = make_directory_snapshot(old_entries);
    new_tree = make_directory_snapshot(new_entries);
    new_version = publish_tree(new_tree);
    expect_installation(publish_tree(old_tree), old_tree);
    save_disk();
  }

  void create_default_scenario() {
    create_scenario({{"game", make_file("old game")}, {"options", make_file("old options")}},
                    {{"game", make_file("new game")}, {"options", make_file("new options")}});
  }

  Result<> fetch_new_version(bool defers_commit = false) {
    MemoryFetch fetch(contents);
    const auto output = open_output(file_system, fetch.executor, kOutputPath,
                                    {.requested_name = channel_name, .defers_commit = defers_commit});
    RANKCAST_RETURN_IF_ERROR(output);
    fetch.begin_content(**output, new_version);
    return fetch.run_fetch();
  }

  /// Fails each call of `operation` from `call_index` on. Returns false if it has fewer calls.
  bool interrupt_operation(size_t call_index, const std::function<void()>& operation) {
    size_t call_count = 0;
    file_system.hook = [&](const Path& /*source*/, const Path& /*destination*/) {
      return call_count++ < call_index ? Result<>() : make_error(ErrorCode::kIo, "killed");
    };
    operation();
    file_system.hook = {};
    return call_count > call_index;
  }

  /// Calls `check` after a kill at each call of the commit.
  void interrupt_each_commit_call(const std::function<void()>& check) {
    size_t check_count = 0;
    for (size_t call_index = 0; !HasFailure(); ++call_index) {
      SCOPED_TRACE(call_index);
      reset_disk();
      if (!interrupt_operation(call_index, [&] { std::ignore = fetch_new_version(); })) break;
      if (!has_unfinished_commit(file_system, kOutputPath)) continue;
      ++check_count;
      check();
    }
    EXPECT_GT(check_count, 10U);
  }

  [[nodiscard]] bool has_path(const Path& path) {
    return file_system.get_link_status(path).value().has_value();
  }

  void save_disk() { initial_disk_.copy_from(disk); }
  void reset_disk() { disk.copy_from(initial_disk_); }
  void remove_staging_directory() { ASSERT_TRUE(remove_recursively(disk, "/games/output.rankcast/staging")); }

  testbed::RestrictedFileSystem file_system{disk};
  Snapshot old_tree;
  Snapshot new_tree;
  Version new_version;

 private:
  testbed::SimulatedFileSystem initial_disk_;
};

TEST_F(RecoveryTest, LossOfAllStagedFilesLeavesAWholeVersion) {
  create_default_scenario();
  interrupt_each_commit_call([&] {
    remove_staging_directory();
    EXPECT_TRUE(recover_output(file_system, kOutputPath));
    EXPECT_TRUE(read_snapshot(disk) == old_tree || read_snapshot(disk) == new_tree);
  });
}

TEST_F(RecoveryTest, LargeCommitOnALinearFileSystemIsShardedAndRecovers) {
  std::array<Snapshot, 2> entries;
  for (int number = 0; number < 1100; ++number) {
    entries[0][fmt::format("{}/{}", number / 50, number)] = make_file(fmt::format("old {}", number));
    entries[1][fmt::format("{}/{}", number / 50, number)] = make_file(fmt::format("new {}", number));
  }
  create_scenario(entries[0], entries[1]);
  file_system.restrictions.volume_traits.may_lack_modes = true;
  ASSERT_TRUE(fetch_new_version(true));
  EXPECT_LE(disk.list_directory("/games/output.rankcast/staging").value().size(), 64U);
  save_disk();
  const auto commit = [this] { return commit_staged_output(file_system, kOutputPath, 0); };
  size_t recovery_count = 0;
  bool is_interrupted = true;
  for (size_t call_index = 0; is_interrupted && !HasFailure(); call_index += 2999) {
    SCOPED_TRACE(call_index);
    reset_disk();
    is_interrupted = interrupt_operation(call_index, [&] { std::ignore = commit(); });
    disk.cut_power(call_index);
    recovery_count +=
        recover_output(file_system, kOutputPath).value().action == RecoveryAction::kNone ? 0 : 1;
    if (read_snapshot(disk) == old_tree) {
      EXPECT_TRUE(commit());
    }
    EXPECT_EQ(read_snapshot(disk), new_tree);
  }
  EXPECT_GT(recovery_count, 2U);
  for (const char* name : {"staging", "backup", "displaced"})
    EXPECT_FALSE(has_path(Path("/games/output.rankcast") / name));
}

TEST_F(RecoveryTest, EditAfterTheInterruptionDoesNotBlockARollback) {
  create_default_scenario();
  Snapshot edited_tree = old_tree;
  edited_tree["options"].bytes = "my options";
  size_t edit_count = 0;
  interrupt_each_commit_call([&] {
    if (read_snapshot(disk)["options"] != old_tree.at("options")) return;
    ++edit_count;
    ASSERT_TRUE(disk.write_file("/games/output/options", as_byte_span("my options")));
    remove_staging_directory();
    EXPECT_TRUE(recover_output(file_system, kOutputPath));
    EXPECT_EQ(read_snapshot(disk), edited_tree);
  });
  EXPECT_GT(edit_count, 0U);
}

TEST_F(RecoveryTest, EmptiedOutputWithItsMarkerNeedsAFetch) {
  create_scenario({{"game", make_file("old")}, {"1.pak", make_file("1")}, {"2.pak", make_file("2")}},
                  {{"game", make_file("new")}, {"1.pak", make_file("1")}, {"2.pak", make_file("2")}});
  interrupt_each_commit_call([&] {
    if (!has_path("/games/output/.rankcast-updating") || has_path("/games/output.rankcast/commit.committed"))
      return;
    for (const char* name : {"game", "1.pak", "2.pak"})
      ASSERT_TRUE(disk.remove_file(Path(kOutputPath) / name));
    const auto report = recover_output(file_system, kOutputPath);
    ASSERT_FALSE(report);
    EXPECT_EQ(report.error().code, ErrorCode::kConflict);
    expect_installation(new_version, new_tree);
  });
}

TEST_F(RecoveryTest, DamagedBackupIsReportedByEachRecovery) {
  create_default_scenario();
  const Path backup_path = "/games/output.rankcast/backup" / Path(get_backup_name("game"));
  size_t damage_count = 0;
  interrupt_each_commit_call([&] {
    if (!has_path(backup_path) || has_path("/games/output/game")) return;
    ++damage_count;
    ASSERT_TRUE(disk.write_file(backup_path, as_byte_span("damaged!")));
    remove_staging_directory();
    for (int count = 0; count < 2; ++count) {
      const auto report = recover_output(file_system, kOutputPath);
      EXPECT_TRUE(!report && report.error().code == ErrorCode::kConflict);
    }
    expect_installation(new_version, new_tree);
  });
  EXPECT_GT(damage_count, 0U);
}

TEST_F(RecoveryTest, FileAtAStagedPathDoesNotReplaceTheInstalledOne) {
  create_default_scenario();
  interrupt_each_commit_call([&] {
    if (read_snapshot(disk)["game"] != new_tree.at("game")) return;
    const std::string staged_name =
        get_staged_name({}, {.name = "game", .range = {0, new_tree.at("game").bytes.size()}});
    ASSERT_TRUE(disk.write_file("/games/output.rankcast/staging/" + staged_name, as_byte_span("damaged!")));
    // A failed lookup must not count as other content.
    file_system.hook = [&, has_failed = false](const Path& source, const Path& /*destination*/) mutable {
      return source != "/games/output/game" || std::exchange(has_failed, true)
                 ? Result<>()
                 : make_error(ErrorCode::kIo, "injected fault");
    };
    std::ignore = recover_output(file_system, kOutputPath);
    EXPECT_TRUE(recover_output(file_system, kOutputPath));
    EXPECT_TRUE(read_snapshot(disk) == old_tree || read_snapshot(disk) == new_tree);
    EXPECT_FALSE(has_path("/games/output.rankcast/displaced/game.1"));
    file_system.hook = {};
  });
}

TEST_F(RecoveryTest, FileAtABackupPathDoesNotReplaceTheOldOne) {
  create_default_scenario();
  file_system.hook = [&](const Path& source, const Path& destination) -> Result<> {
    if (source != "/games/output/game" || source == destination) return {};
    EXPECT_TRUE(disk.write_file(destination, as_byte_span("foreign")));
    return make_error(ErrorCode::kIo, "injected fault");
  };
  EXPECT_FALSE(fetch_new_version());
  EXPECT_EQ(read_snapshot(disk), old_tree);
}

TEST_F(RecoveryTest, FirstInstallationRollsBackIfAnotherProgramCreatesTheOutput) {
  new_version = publish_tree(make_directory_snapshot({{"game", make_file("1")}}));
  file_system.hook = [&](const Path& source, const Path& destination) {
    return source != destination && destination == kOutputPath ? make_error(ErrorCode::kIo, "killed")
                                                               : Result<>();
  };
  ASSERT_FALSE(fetch_new_version());
  file_system.hook = {};
  const Snapshot saves = make_directory_snapshot({{"saves/slot", make_file("level 12")}});
  write_snapshot(disk, saves);
  EXPECT_EQ(recover_output(file_system, kOutputPath).value().action, RecoveryAction::kRolledBack);
  EXPECT_EQ(read_snapshot(disk), saves);
}

TEST_F(RecoveryTest, FailureToWriteTheLogChangesNothing) {
  create_default_scenario();
  file_system.hook = [&](const Path& source, const Path& /*destination*/) -> Result<> {
    if (source.filename() != "new") return {};
    EXPECT_TRUE(disk.write_file("/games/output.rankcast/backup" / Path(get_backup_name("game")),
                                as_byte_span("foreign")));
    file_system.hook = {};
    return make_error(ErrorCode::kIo, "injected fault");
  };
  EXPECT_FALSE(fetch_new_version());
  EXPECT_EQ(read_snapshot(disk), old_tree);
}

TEST_F(RecoveryTest, UnreadableObsoleteLinkDoesNotLeaveTheOldVersion) {
  create_scenario({{"data/link", {EntryType::kLink, "target"}}, {"game", make_file("1")}},
                  {{"data", make_file("file")}, {"game", make_file("1")}});
  for (size_t call_index = 0, call_count = 0; call_index <= call_count; ++call_index) {
    SCOPED_TRACE(call_index);
    call_count = 0;
    file_system.hook = [&](const Path& source, const Path& destination) {
      const bool fails = source == "/games/output/data/link"
                             ? call_count++ == call_index
                             : destination.filename() == "commit.committed" && source != destination;
      return fails ? make_error(ErrorCode::kIo, "injected fault") : Result<>();
    };
    EXPECT_FALSE(fetch_new_version());
    EXPECT_TRUE(has_unfinished_commit(file_system, kOutputPath) || read_snapshot(disk) == old_tree);
    file_system.hook = {};
    reset_disk();
  }
}

TEST_F(RecoveryTest, FileDoesNotReplaceARespelledDirectoryWithASave) {
  file_system.restrictions.ignores_case = true;
  create_scenario({{"Data/maps/level", make_file("1")}}, {{"data", make_file("2")}});
  ASSERT_TRUE(disk.write_file("/games/output/Data/maps/save", as_byte_span("level 12")));
  const Snapshot tree = read_snapshot(disk);
  EXPECT_FALSE(fetch_new_version());
  EXPECT_EQ(read_snapshot(disk), tree);
  ASSERT_TRUE(disk.remove_file("/games/output/Data/maps/save"));
  EXPECT_TRUE(fetch_new_version());
  EXPECT_EQ(read_snapshot(disk), new_tree);
}

TEST_F(RecoveryTest, FileDoesNotReplaceTheUsersDirectoryWithAnotherSpelling) {
  file_system.restrictions.ignores_case = true;
  create_scenario({{"game", make_file("1")}}, {{"game", make_file("2")}, {"saves", make_file("2")}});
  ASSERT_TRUE(disk.write_file("/games/output/Saves/slot", as_byte_span("level 12")));
  const Snapshot tree = read_snapshot(disk);
  EXPECT_FALSE(fetch_new_version());
  EXPECT_EQ(read_snapshot(disk), tree);
}

TEST_F(RecoveryTest, FileAtARemovedDirectoryDoesNotBlockARollback) {
  create_scenario({{"data/level", make_file("1")}}, {{"data", make_file("2")}});
  size_t check_count = 0;
  interrupt_each_commit_call([&] {
    if (has_path("/games/output/data")) return;
    ++check_count;
    ASSERT_TRUE(disk.write_file("/games/output/data", as_byte_span("foreign")));
    remove_staging_directory();
    EXPECT_TRUE(recover_output(file_system, kOutputPath));
    EXPECT_EQ(read_snapshot(disk), old_tree);
  });
  EXPECT_GT(check_count, 0U);
}

TEST_F(RecoveryTest, LoggedCommitCompletesAfterAPartialPowerLoss) {
  create_default_scenario();
  for (uint64_t seed = 0; seed < 8; ++seed) {
    interrupt_each_commit_call([&] {
      disk.cut_power(seed);
      const auto report = recover_output(file_system, kOutputPath);
      ASSERT_TRUE(report);
      EXPECT_NE(report->action, RecoveryAction::kRolledBack);
      EXPECT_EQ(read_snapshot(disk), report->action == RecoveryAction::kCompleted ? new_tree : old_tree);
    });
  }
}

TEST_F(RecoveryTest, RespelledDirectoryExistsWheneverTheMarkerDoesNot) {
  file_system.restrictions = {.ignores_case = true, .isolated_directory = kOutputPath};
  create_scenario({{"Data/old", make_file("1")}},
                  {{"data", {EntryType::kDirectory}}, {"game", make_file("2")}});
  for (size_t call_index = 0; !HasFailure(); ++call_index) {
    reset_disk();
    if (!interrupt_operation(call_index, [&] { std::ignore = fetch_new_version(); })) break;
    if (has_unfinished_commit(file_system, kOutputPath)) continue;
    file_system.hook = [&](const Path& /*source*/, const Path& /*destination*/) {
      EXPECT_TRUE(disk.get_status(file_system.resolve_path("/games/output/data")).value()) << call_index;
      return Result<>();
    };
    EXPECT_TRUE(recover_output(file_system, kOutputPath));
  }
}

TEST_F(RecoveryTest, KeptDirectorySurvivesTheRemovalOfItsOtherSpelling) {
  file_system.restrictions = {.ignores_case = true, .isolated_directory = kOutputPath};
  create_scenario({{"Data/map", make_file("1")}}, {{"data/map", make_file("2")}});
  file_system.hook = [&](const Path& source, const Path& destination) {
    const bool ends_commit = source != destination && destination.filename() == "commit.committed";
    return ends_commit ? disk.remove_file(file_system.resolve_path("/games/output/data/map")) : Result<>();
  };
  EXPECT_TRUE(fetch_new_version());
  EXPECT_TRUE(has_path("/games/output/data"));
}

TEST_F(RecoveryTest, MissingKeptFileIsRestoredFromItsOtherSpelling) {
  // As with a stale cache, the plan does not see that the two paths are one file.
  create_scenario({{"Intro", make_file("same")}}, {{"intro", make_file("same")}, {"game", make_file("2")}});
  ASSERT_TRUE(disk.write_file("/games/output/intro", as_byte_span("same")));
  save_disk();
  size_t check_count = 0;
  interrupt_each_commit_call([&] {
    if (has_path("/games/output/Intro") || has_path("/games/output.rankcast/commit.committed")) return;
    ++check_count;
    ASSERT_TRUE(disk.remove_file("/games/output/intro"));
    file_system.restrictions.ignores_case = true;
    EXPECT_EQ(recover_output(file_system, kOutputPath).value().action, RecoveryAction::kRolledBack);
    EXPECT_TRUE(has_path("/games/output/intro"));
    file_system.restrictions.ignores_case = false;
  });
  EXPECT_GT(check_count, 0U);
}

TEST_F(RecoveryTest, InterruptedCommitOfAStagedSingleFileCanBeRepeated) {
  const Snapshot old_file{{"", make_file("old")}};
  const Snapshot new_file{{"", make_file("new")}};
  new_version = publish_tree(new_file);
  bool is_interrupted = true;
  for (size_t call_index = 0; is_interrupted; ++call_index) {
    SCOPED_TRACE(call_index);
    disk = {};
    write_snapshot(disk, old_file);
    ASSERT_TRUE(fetch_new_version(true));
    const auto commit_file = [&] { std::ignore = commit_staged_output(file_system, kOutputPath, 0); };
    is_interrupted = interrupt_operation(call_index, commit_file);
    disk.cut_power(call_index);
    EXPECT_TRUE(read_snapshot(disk) == old_file || read_snapshot(disk) == new_file);
    commit_file();
    EXPECT_EQ(read_snapshot(disk), new_file);
  }
}

}  // namespace
}  // namespace rankcast
