// Updates random trees on restricted file systems, with crashes, I/O errors and another program at random
// calls. RANKCAST_UPDATE_SEEDS=FIRST,COUNT selects other seeds.
#include <gmock/gmock.h>

#include "tests/update/other_program.hpp"
#include "update/commit/recovery.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/verifying_output.hpp"

namespace rankcast {
namespace {

using testbed::fold_ascii_case;

enum class FaultKind : uint8_t { kNone, kIoError, kKill, kPowerLoss, kPartialPowerLoss };

constexpr uint64_t kDefaultSeedCount = 30;

enum class UpdateKind : uint8_t { kFetch, kStageAndCommit };

/// What real file systems do, besides failing a call or losing power.
enum class DiskAnomaly : uint8_t {
  kNone,
  kUnreportedWriteError,
  kUnsyncedFiles,
  kSurvivingOldNames,
  kFullDisk
};

/// The call indexes count the calls of the file system by one fetch or recovery.
struct FaultSchedule {
  FaultKind kind = FaultKind::kNone;
  size_t fault_call_index = 0;
  std::set<size_t> change_call_indexes;
  DiskAnomaly anomaly = DiskAnomaly::kNone;
};

testbed::FileSystemRestrictions make_restrictions(Random& random) {
  const auto sample_flag = [&](uint64_t period) { return random.sample_below(period) == 0; };
  return {.ignores_case = sample_flag(3),
          .refuses_links = sample_flag(4),
          .refuses_non_ascii_names = sample_flag(4),
          .fixed_executable_bit = sample_flag(3) ? std::optional(sample_flag(2)) : std::nullopt,
          .refuses_renames_between_directories = sample_flag(8),
          .isolated_directory = sample_flag(4) ? std::optional(kOutputPath) : std::nullopt};
}

/// Replaces the entries that are, or would hide, `path` on a file system that ignores case.
void put_entry(Snapshot& tree, std::string path, const std::optional<EntryData>& entry) {
  for (const auto& [other_path, other] : tree) {
    if (!other_path.empty() && fold_ascii_case(path).starts_with(fold_ascii_case(other_path) + "/"))
      path.replace(0, other_path.size(), other_path);
  }
  std::erase_if(tree, [&](const auto& other) {
    return fold_ascii_case(other.first + "/").starts_with(fold_ascii_case(path + "/"));
  });
  if (entry) tree[path] = *entry;
  tree = make_directory_snapshot(std::move(tree));
}

void change_random_entry(Snapshot& tree, Random& random, bool allows_unportable_entries) {
  std::string path(1, "abcdAB"[random.sample_below(6)]);
  while (path.size() < 5 && random.sample_below(2) == 0) (path += '/') += "abcdAB"[random.sample_below(6)];
  if (allows_unportable_entries && random.sample_below(12) == 0) path += "é";
  const auto [old_path, old_entry] = *std::next(tree.begin(), random.sample_below(tree.size()));
  EntryData entry{random.sample_below(3) == 0 ? EntryType::kExecutable : EntryType::kFile,
                  make_random_text(random.sample_below(8) == 0 ? 0 : 32, random())};
  const uint64_t choice = random.sample_below(old_path.empty() ? 5 : 10);
  if (choice == 0) entry = {EntryType::kDirectory};
  if (choice == 1 && allows_unportable_entries) entry = {EntryType::kLink, path};
  if (choice == 5 && is_file_type(old_entry.type)) entry.bytes = old_entry.bytes;
  if (choice < 8) {
    put_entry(tree, choice < 5 ? path : old_path, choice == 6 ? std::nullopt : std::optional(entry));
    return;
  }
  // A rename by case, of a file or a whole directory.
  Snapshot renamed;
  for (const auto& [other_path, other] : tree) {
    std::string new_path = other_path;
    if ((other_path + "/").starts_with(old_path + "/")) new_path[old_path.rfind('/') + 1] ^= 'a' ^ 'A';
    renamed[new_path] = other;
  }
  tree = std::move(renamed);
}

class RandomUpdateTest : public TreeFixture {
 protected:
  /// Publishes two versions. The same seed gives the same restrictions and initial state.
  void create_scenario(uint64_t seed) {
    Random random(seed);
    contents.clear();
    restrictions_ = make_restrictions(random);
    old_tree_ = make_directory_snapshot({{"game", {EntryType::kExecutable, make_random_text(32, 1)}}});
    for (int count = 0; count < 10; ++count)
      change_random_entry(old_tree_, random,
                          !restrictions_.refuses_links && !restrictions_.refuses_non_ascii_names);
    new_tree_ = old_tree_;
    const bool allows_unportable_entries = random.sample_below(3) == 0;
    for (int count = 0; count < 6; ++count) change_random_entry(new_tree_, random, allows_unportable_entries);
    put_entry(new_tree_, "game", EntryData{EntryType::kExecutable, make_random_text(32, 2)});
    // Without a statement, only a channel shows that the two are versions of one component.
    const bool has_statement = seed % 3 != 0;
    const auto component = has_statement ? ComponentArguments{"starfall", "game"} : ComponentArguments();
    old_version_ = publish_tree(old_tree_, {}, {}, component);
    const bool has_base = random.sample_below(2) == 0;
    new_version_ =
        publish_tree(new_tree_, has_base ? std::vector{old_version_} : std::vector<Version>(), {}, component);
    const auto expansion = std::make_shared<Manifest>(*publish_tree(make_directory_snapshot(
        {{"expansion", {EntryType::kFile, fmt::format("{}product", kForeignPrefix)}}})));
    expansion->name = "/expansion";

    channel_name = game_channel_name_ = has_statement ? "" : "/game/stable";
    disk = {};
    write_snapshot(disk, {});
    has_expansion_ = false;
    if (random.sample_below(8) == 0) {
      old_tree_ = {};
    } else {
      expect_installation(old_version_, old_tree_);
      has_expansion_ = random.sample_below(3) == 0;
      channel_name.clear();
      ASSERT_TRUE(!has_expansion_ || install_version(expansion));
    }
    initial_disk_.copy_from(disk);
    initial_change_count_ = random.sample_below(2) * random.sample_below(4);
    seed_ = seed;
  }

  /// Returns the number of calls of the update.
  size_t run_scenario(UpdateKind update_kind, const FaultSchedule& update_faults, Random& random) {
    disk.copy_from(initial_disk_);
    if (update_faults.anomaly == DiskAnomaly::kUnsyncedFiles) rewrite_files_without_sync();
    file_system_.restrictions = restrictions_;
    Snapshot entries = old_tree_;
    entries.insert(new_tree_.begin(), new_tree_.end());
    program_.emplace(disk, file_system_, entries, seed_ + update_faults.fault_call_index);
    trace_trees();
    for (size_t count = 0; count < initial_change_count_; ++count) program_->change_file({});
    const auto initial_files = program_->user_files;
    program_->change_count = 0;
    late_paths_.clear();
    unreadable_paths_.clear();

    bool is_staged = false;
    const Result<> result = run_with_faults(update_faults, [&]() -> Result<> {
      RANKCAST_RETURN_IF_ERROR(fetch_version(new_version_, update_kind));
      if (update_kind == UpdateKind::kFetch) return {};
      is_staged = true;
      EXPECT_EQ(describe_differences(old_tree_, program_->changed_paths), "") << program_->trace;
      return commit_staged_version();
    });
    const size_t call_count = call_count_;
    if (result) {
      disk.cut_power();
      EXPECT_EQ(describe_differences(new_tree_, late_paths_), "") << program_->trace;
      EXPECT_FALSE(has_unfinished_commit(file_system_, kOutputPath)) << program_->trace;
    } else {
      if (update_faults.kind == FaultKind::kNone && program_->change_count == 0)
        expect_refusal(result.error());
      // A refused update need not sync the files.
      if (update_faults.anomaly == DiskAnomaly::kUnsyncedFiles) disk.copy_from(initial_disk_);
      if (update_faults.anomaly == DiskAnomaly::kFullDisk) expect_whole_version();
      const bool has_io_error = recover_offline(random) || update_faults.kind == FaultKind::kIoError;
      if (is_staged && !has_io_error && program_->change_count == 0) expect_offline_commit();
    }
    expect_user_files();
    repair_online(random.sample_below(2) == 0 && !old_tree_.empty());
    expect_user_files();
    for (const auto& [bytes, path] : initial_files) {
      if (!program_->user_files.contains(bytes) || path.filename() != "save" || is_under_listed_file(path))
        continue;
      EXPECT_TRUE(file_system_.get_status(path).value()) << path << " has moved" << program_->trace;
    }
    return call_count;
  }

  void disable_initial_changes() { initial_change_count_ = 0; }

  /// Counts the outcomes, to show what the seeds cover.
  std::map<std::string, size_t> outcome_counts;
  size_t commit_call_index = 0;  ///< Of the last update: its first call with a commit log.

 private:
  Result<> fetch_version(const Version& version, UpdateKind update_kind = UpdateKind::kFetch) {
    MemoryFetch fetch(contents);
    const auto output = open_output(
        file_system_, fetch.executor, kOutputPath,
        {.requested_name = game_channel_name_, .defers_commit = update_kind == UpdateKind::kStageAndCommit});
    RANKCAST_RETURN_IF_ERROR(output);
    fetch.begin_content(**output, version);
    Result<> result = fetch.run_fetch();
    (*output)->remove_unused_staging();
    return result;
  }

  Result<> commit_staged_version() {
    return commit_staged_output(file_system_, kOutputPath, 0).map([](const auto& /*displaced_paths*/) {});
  }

  /// An interruption must not cost the staged version.
  void expect_offline_commit() {
    const Result<> result = commit_staged_version();
    EXPECT_TRUE(result || result.error().code == ErrorCode::kNotFound) << program_->trace;
    EXPECT_EQ(describe_differences(new_tree_, {}), "") << program_->trace;
    if (result) ++outcome_counts["committed again offline"];
  }

  /// Returns whether the other program has destroyed an entry that `tree` has and `other_tree` lacks.
  [[nodiscard]] bool is_version_destroyed(const Snapshot& tree, const Snapshot& other_tree) const {
    return std::ranges::any_of(tree, [&](const auto& item) {
      const auto& [path, entry] = item;
      return entry.type != EntryType::kDirectory && program_->destroyed_contents.contains(entry.bytes) &&
             (!other_tree.contains(path) || other_tree.at(path) != entry ||
              program_->changed_paths.contains(fold_ascii_case(path)));
    });
  }

  void trace_trees() {
    for (const Snapshot* tree : {&old_tree_, &new_tree_}) {
      program_->trace += tree == &old_tree_ ? "\n  from" : "\n  to";
      for (const auto& [path, entry] : *tree)
        program_->trace += fmt::format(" {}:{}", path, static_cast<int>(entry.type));
    }
  }

  void rewrite_files_without_sync() {
    for (const auto& [path, entry] : old_tree_) {
      if (!is_file_type(entry.type)) continue;
      const auto file =
          disk.open_file(std::filesystem::path(kOutputPath) / path, OpenMode::kReadWrite).value();
      ASSERT_TRUE(file->set_size(0) && file->sync_data() && file->write_at(0, as_byte_span(entry.bytes)));
    }
  }

  /// A full disk refuses new directories in the output from CommitPhase::kInstalling on, until a file is
  /// removed.
  testbed::DiskFaultInjector make_anomaly_injector(DiskAnomaly anomaly) {
    return [this, anomaly, is_full = std::optional<bool>()](testbed::DiskOperation operation,
                                                            const std::filesystem::path& path) mutable {
      const bool is_staged = path.parent_path().filename() == "staging" ||
                             path.filename().native().starts_with(kOutputStagingPrefix);
      if (anomaly == DiskAnomaly::kUnreportedWriteError && is_staged)
        return testbed::DiskFault::kUnreportedWritebackError;
      if (anomaly != DiskAnomaly::kFullDisk) return testbed::DiskFault::kNone;
      if (!is_full && path.filename() == "commit.installing") is_full = true;
      if (is_full && operation == testbed::DiskOperation::kRemove &&
          disk.get_status(path).value()->is_regular_file)
        is_full = false;
      const bool fails =
          is_full == true && operation == testbed::DiskOperation::kCreate && !is_client_path(path.native());
      return fails ? testbed::DiskFault::kNoSpace : testbed::DiskFault::kNone;
    };
  }

  /// After a power loss in CommitPhase::kRemoving, Btrfs can have a moved file under its old name too.
  void restore_old_names() {
    if (!disk.get_status("/games/output.rankcast/commit.removing").value()) return;
    const Snapshot current_tree = read_snapshot(disk);
    for (const auto& [path, entry] : old_tree_) {
      if (!current_tree.contains(path) && entry.type != EntryType::kDirectory &&
          current_tree.contains(std::string(get_parent_path(path))))
        write_snapshot(disk, {{path, entry}});
    }
  }

  Result<> run_with_faults(const FaultSchedule& faults, const std::function<Result<>()>& operation) {
    call_count_ = 0;
    bool is_committing = false;
    file_system_.hook = [&](const std::filesystem::path& source,
                            const std::filesystem::path& destination) -> Result<> {
      const size_t index = call_count_++;
      if (faults.kind != FaultKind::kNone && index == faults.fault_call_index)
        program_->trace += fmt::format("\n  fault {} at {}", static_cast<int>(faults.kind), source.native());
      if (faults.kind == FaultKind::kIoError
              ? index == faults.fault_call_index
              : faults.kind != FaultKind::kNone && index >= faults.fault_call_index) {
        if (faults.kind == FaultKind::kIoError) unreadable_paths_.insert(fold_ascii_case(source));
        return make_error(ErrorCode::kIo, "injected fault");
      }
      if (destination.filename() == "commit.removing" && source != destination &&
          !std::exchange(is_committing, true))
        commit_call_index = index;
      if (!faults.change_call_indexes.contains(index)) return {};
      // Once the commit has started, a change of the output can follow its last check.
      const std::set<std::string> earlier_paths = std::exchange(program_->changed_paths, {});
      program_->change_file(index % 2 == 0 ? source : destination);
      if (is_committing) late_paths_.insert(program_->changed_paths.begin(), program_->changed_paths.end());
      program_->changed_paths.insert(earlier_paths.begin(), earlier_paths.end());
      return {};
    };
    disk.set_fault_injector(make_anomaly_injector(faults.anomaly));
    Result<> result = operation();
    disk.set_fault_injector({});
    file_system_.hook = {};
    if (faults.kind == FaultKind::kPowerLoss) disk.cut_power();
    if (faults.kind == FaultKind::kPartialPowerLoss) disk.cut_power(seed_ + faults.fault_call_index);
    if (faults.anomaly == DiskAnomaly::kSurvivingOldNames) restore_old_names();
    program_->trace += "\n  result: " + (result ? "success" : result.error().message);
    return result;
  }

  /// Returns whether one of the attempts had an I/O error.
  bool recover_offline(Random& random) {
    bool has_io_error = false;
    RecoveryAction action = RecoveryAction::kNone;
    const auto recover = [&] {
      return recover_output(file_system_, kOutputPath).map([&](const RecoveryReport& report) {
        action = report.action;
        ++outcome_counts[std::array{"whole after a failure", "completed offline", "rolled back offline"}.at(
            static_cast<size_t>(report.action))];
      });
    };
    for (uint64_t count = random.sample_below(3); count > 0; --count) {
      if (!has_unfinished_commit(file_system_, kOutputPath)) expect_whole_version();
      FaultSchedule faults{static_cast<FaultKind>(random.sample_below(5)), random.sample_below(300)};
      if (random.sample_below(2) == 0) faults.change_call_indexes = {random.sample_below(100)};
      has_io_error |= faults.kind == FaultKind::kIoError;
      std::ignore = run_with_faults(faults, recover);
    }
    if (!has_unfinished_commit(file_system_, kOutputPath)) expect_whole_version();
    if (const Result<> result = recover(); !result) {
      // One change can destroy a file of only one version.
      EXPECT_TRUE(result.error().code == ErrorCode::kConflict && program_->destroyed_contents.size() >= 2 &&
                  is_version_destroyed(old_tree_, new_tree_) && is_version_destroyed(new_tree_, old_tree_) &&
                  has_unfinished_commit(file_system_, kOutputPath))
          << result.error().message << program_->trace;
      ++outcome_counts["both versions destroyed"];
      return has_io_error;
    }
    // A killed process can have removed its log without a sync.
    if (action != RecoveryAction::kNone) disk.cut_power();
    EXPECT_FALSE(has_unfinished_commit(file_system_, kOutputPath)) << program_->trace;
    expect_whole_version();
    return has_io_error;
  }

  void repair_online(bool selects_old_version) {
    const Version& version = selects_old_version ? old_version_ : new_version_;
    if (const Result<> result = fetch_version(version); !result) {
      expect_refusal(result.error());
      return;
    }
    ++outcome_counts["installed online"];
    EXPECT_EQ(describe_differences(selects_old_version ? old_tree_ : new_tree_, {}), "") << program_->trace;
    EXPECT_FALSE(disk.get_status("/games/output.rankcast/staging").value()) << program_->trace;
    VerificationReport report;
    MemoryFetch fetch(contents);
    const auto verifier = make_verifying_output(file_system_, fetch.executor, kOutputPath, report);
    fetch.begin_content(*verifier, version);
    EXPECT_TRUE(fetch.run_fetch());
    EXPECT_EQ(report.describe_differences(), "") << program_->trace;
  }

  /// The plan must have found the reason, and the file system or the user's files must explain it.
  void expect_refusal(const Error& error) {
    ++outcome_counts["refused by the plan"];
    const auto has_text = [&](std::string_view text) {
      return error.message.find(text) != std::string::npos;
    };
    EXPECT_TRUE((restrictions_.refuses_links && has_text("does not accept the symbolic link")) ||
                (restrictions_.refuses_non_ascii_names && has_text("does not accept the name")) ||
                (restrictions_.refuses_renames_between_directories && has_text("probe")) ||
                (has_foreign_changes() && has_text("belongs to no release")))
        << error.message << program_->trace;
  }

  void expect_whole_version() {
    const std::string old_differences = describe_differences(old_tree_, program_->changed_paths);
    const std::string new_differences = describe_differences(new_tree_, program_->changed_paths);
    EXPECT_TRUE(old_differences.empty() || new_differences.empty())
        << "old:" << old_differences << "; new:" << new_differences << program_->trace;
  }

  void expect_user_files() {
    const Snapshot files = read_snapshot(disk, "/games");
    for (const auto& [bytes, path] : program_->user_files) {
      EXPECT_TRUE(std::ranges::any_of(files, [&](const auto& file) { return file.second.bytes == bytes; }))
          << "the user's " << path << " is lost" << program_->trace;
    }
    EXPECT_TRUE(!has_expansion_ || program_->changed_paths.contains("expansion") ||
                files.contains("output/expansion"))
        << "the other product is lost" << program_->trace;
  }

  [[nodiscard]] bool is_under_listed_file(const std::filesystem::path& path) const {
    const auto hides_path = [&](const auto& entry) {
      return entry.second.type != EntryType::kDirectory &&
             fold_ascii_case(path).starts_with(
                 fold_ascii_case(fmt::format("{}/{}/", kOutputPath, entry.first)));
    };
    return std::ranges::any_of(old_tree_, hides_path) || std::ranges::any_of(new_tree_, hides_path);
  }

  [[nodiscard]] Snapshot normalize_tree(const Snapshot& tree) const {
    Snapshot normalized;
    for (auto [path, entry] : tree) {
      if (restrictions_.fixed_executable_bit && is_file_type(entry.type)) entry.type = EntryType::kFile;
      if (!is_client_path(path))
        normalized[restrictions_.ignores_case ? fold_ascii_case(path) : path] = entry;
    }
    return normalized;
  }

  /// Lists the entries of `tree` that differ outside `ignored_paths`, and the published entries that it
  /// lacks.
  std::string describe_differences(const Snapshot& tree, const std::set<std::string>& ignored_paths) {
    const Snapshot expected = normalize_tree(tree);
    const Snapshot actual = normalize_tree(read_snapshot(disk));
    std::string differences;
    for (const auto& [path, entry] : expected) {
      const bool is_ignored = std::ranges::any_of(ignored_paths, [&](const std::string& ignored_path) {
        return fold_ascii_case(path + "/").starts_with(ignored_path + "/");
      });
      if (!is_ignored && (!actual.contains(path) || actual.at(path) != entry))
        differences += " wrong " + path;
    }
    for (const auto& [path, entry] : actual) {
      // A directory stays if it has had a foreign file.
      const bool is_foreign = entry.type == EntryType::kDirectory ? !path.empty() && has_foreign_changes()
                                                                  : entry.bytes.starts_with(kForeignPrefix);
      // An obsolete file that cannot be read is not provably the product's.
      const bool is_unproven =
          std::ranges::any_of(unreadable_paths_, [&](const std::string& unreadable_path) {
            return (unreadable_path + "/")
                .starts_with(fold_ascii_case(fmt::format("{}/{}/", kOutputPath, path)));
          });
      if (!expected.contains(path) && !is_foreign && !is_unproven) differences += " stale " + path;
    }
    return differences;
  }

  [[nodiscard]] bool has_foreign_changes() const {
    return program_->change_count > 0 || !program_->changed_paths.empty();
  }

  testbed::RestrictedFileSystem file_system_{disk};
  testbed::FileSystemRestrictions restrictions_;
  testbed::SimulatedFileSystem initial_disk_;
  Snapshot old_tree_;
  Snapshot new_tree_;
  Version old_version_;
  Version new_version_;
  std::string game_channel_name_;
  bool has_expansion_ = false;
  size_t initial_change_count_ = 0;
  uint64_t seed_ = 0;
  std::optional<OtherProgram> program_;
  std::set<std::string> late_paths_;        ///< The changed paths since the start of the commit.
  std::set<std::string> unreadable_paths_;  ///< Absolute, and in lower case.
  size_t call_count_ = 0;
};

TEST_F(RandomUpdateTest, FaultsAtRandomCallsLoseNoFile) {
  const auto [first_seed, end_seed] = get_seed_range("RANKCAST_UPDATE_SEEDS", kDefaultSeedCount);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("RANKCAST_UPDATE_SEEDS={},1", seed));
    create_scenario(seed);
    Random random(~seed);
    for (const UpdateKind update_kind : {UpdateKind::kFetch, UpdateKind::kStageAndCommit}) {
      commit_call_index = 0;
      const size_t call_count = run_scenario(update_kind, {}, random);
      const size_t first_commit_index = commit_call_index;
      const auto sample_call_index = [&] {
        const size_t first_index = random.sample_below(3) == 0 ? 0 : first_commit_index;
        return first_index + random.sample_below(call_count - first_index);
      };
      for (uint8_t kind = 0; kind < 5 && !HasFailure(); ++kind) {
        FaultSchedule faults{static_cast<FaultKind>(kind), sample_call_index()};
        for (uint64_t count = random.sample_below(4); count > 0; --count)
          faults.change_call_indexes.insert(sample_call_index());
        run_scenario(update_kind, faults, random);
      }
    }
  }
  fmt::print("{}\n", outcome_counts);
}

TEST_F(RandomUpdateTest, DiskAnomaliesLoseNoFile) {
  const auto [first_seed, end_seed] = get_seed_range("RANKCAST_UPDATE_SEEDS", kDefaultSeedCount);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("RANKCAST_UPDATE_SEEDS={},1", seed));
    create_scenario(seed);
    disable_initial_changes();
    Random random(~seed);
    commit_call_index = 0;
    run_scenario(UpdateKind::kFetch, {.anomaly = DiskAnomaly::kUnsyncedFiles}, random);
    // An I/O error at no call allows the update to fail.
    for (const DiskAnomaly anomaly : {DiskAnomaly::kUnreportedWriteError, DiskAnomaly::kFullDisk})
      run_scenario(UpdateKind::kFetch, {FaultKind::kIoError, SIZE_MAX, {}, anomaly}, random);
    for (size_t count = 0; count < 4; ++count) {
      run_scenario(UpdateKind::kFetch,
                   {FaultKind::kKill,
                    commit_call_index + random.sample_below(80),
                    {},
                    DiskAnomaly::kSurvivingOldNames},
                   random);
    }
  }
  fmt::print("{}\n", outcome_counts);
}

TEST_F(RandomUpdateTest, OtherProgramAtEachCallLosesNoFile) {
  const auto [first_seed, end_seed] = get_seed_range("RANKCAST_UPDATE_SEEDS", 2);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    create_scenario(seed);
    Random random(~seed);
    const auto update_kind = static_cast<UpdateKind>(seed % 2);
    const size_t call_count = run_scenario(update_kind, {}, random);
    for (size_t index = 0; index < call_count && !HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("RANKCAST_UPDATE_SEEDS={},1, call {}", seed, index));
      run_scenario(update_kind,
                   {static_cast<FaultKind>(random.sample_below(5)),
                    index + 1 + random.sample_below(call_count - index),
                    {index}},
                   random);
    }
  }
  fmt::print("{}\n", outcome_counts);
}

}  // namespace
}  // namespace rankcast
