// Runs random sequences of stages, fetches, uninstalls, and commits that succeed, fail or are killed, over
// several components in one directory. After each step, the files and the records must agree with a model,
// and each successful commit must install exactly the staged versions of the model.
// RANKCAST_STAGING_SEEDS=FIRST,COUNT selects other seeds.
#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/commit/uninstallation.hpp"
#include "update/outputs/output.hpp"

namespace rankcast {
namespace {

struct StagingVersion {
  std::shared_ptr<const Manifest> manifest;
  Snapshot files;  ///< Without directories.
  int priority = 0;
};

struct StagingComponent {
  std::string label;
  bool has_statement = true;
  std::vector<StagingVersion> versions;
  const StagingVersion* installed = nullptr;
  const StagingVersion* staged = nullptr;
};

class StagingModelTest : public TreeFixture {
 protected:
  void run_sequence(uint64_t seed) {
    random_ = Random(seed);
    contents = {};
    disk = {};
    write_snapshot(disk, {});
    trace_.clear();
    components_ = {{"game"}, {"hd"}, {"moon"}, {"voice", false}};
    for (StagingComponent& component : components_) {
      for (int count = 0; count < 3; ++count) publish_version(component);
    }
    for (int step = 0; step < 40 && !HasFailure(); ++step) {
      run_random_step(components_[random_.sample_below(components_.size())]);
      expect_model_state();
    }
  }

  std::map<std::string, size_t> step_counts;

 private:
  void note_step(const std::string& kind, const std::string& subject = {}) {
    ++step_counts[kind];
    trace_ += fmt::format("\n  {} {}", kind, subject);
  }

  void run_random_step(StagingComponent& component) {
    const StagingVersion& version = component.versions[random_.sample_below(component.versions.size())];
    const uint64_t choice = random_.sample_below(12);
    if (choice < 2) {
      fetch_version(component, version);
    } else if (choice < 7) {
      stage_version(component, version);
    } else if (choice == 7) {
      uninstall_component(component);
    } else if (choice < 10) {
      commit_versions();
    } else {
      interrupt_commit(choice == 10);
    }
  }

  void publish_version(StagingComponent& component) {
    StagingVersion version{.priority = static_cast<int>(random_.sample_below(3))};
    version.files[component.label + ".version"] = {EntryType::kFile, std::to_string(contents.records.size())};
    for (int index = 0; index < 3; ++index) {
      if (random_.sample_below(2) == 0) {
        version.files[fmt::format("data{}/{}", index, component.label)] = {
            EntryType::kFile, make_random_text(100, random_.sample_below(2))};
      }
      if (component.has_statement && random_.sample_below(3) > 0) {
        version.files[fmt::format("contested/{}", index)] = {EntryType::kFile,
                                                             make_random_text(100, random_.sample_below(3))};
      }
    }
    version.manifest = publish_tree(
        make_directory_snapshot(version.files), {}, {},
        component.has_statement ? ComponentArguments{"starfall", component.label, {}, version.priority}
                                : ComponentArguments());
    component.versions.push_back(std::move(version));
  }

  void fetch_version(StagingComponent& component, const StagingVersion& version) {
    note_step("fetch", version.manifest->name);
    channel_name = "/channel/" + component.label;
    const Result<uint64_t> result = install_version(version.manifest);
    ASSERT_TRUE(result) << result.error().message << trace_;
    component.installed = &version;
    component.staged = components_.back().staged = nullptr;
  }

  void stage_version(StagingComponent& component, const StagingVersion& version) {
    note_step("stage", version.manifest->name);
    MemoryFetch fetch(contents);
    const auto output = open_output(disk, fetch.executor, kOutputPath,
                                    {.requested_name = "/channel/" + component.label, .defers_commit = true});
    ASSERT_TRUE(output) << output.error().message << trace_;
    fetch.begin_content(**output, version.manifest);
    const Result<> result = fetch.run_fetch();
    (*output)->remove_unused_staging();
    // While a version without a statement has staged changes, only its own component can be staged.
    StagingComponent& unstated = components_.back();
    const bool is_refused =
        component.has_statement && unstated.staged != nullptr && unstated.staged != unstated.installed;
    ASSERT_EQ(result.has_value(), !is_refused) << (result ? "" : result.error().message) << trace_;
    if (is_refused) return;
    unstated.staged = nullptr;
    component.staged = &version;
  }

  void uninstall_component(StagingComponent& component) {
    if (component.installed == nullptr) return;
    note_step("uninstall", component.installed->manifest->name);
    const auto result = uninstall_version(disk, kOutputPath, component.installed->manifest->name);
    ASSERT_TRUE(result) << result.error().message << trace_;
    component.installed = component.staged = nullptr;
  }

  [[nodiscard]] size_t count_staged_versions() const {
    return components_.size() - std::ranges::count(components_, nullptr, &StagingComponent::staged);
  }

  void install_staged_versions() {
    for (StagingComponent& component : components_) {
      if (component.staged != nullptr) component.installed = std::exchange(component.staged, nullptr);
    }
  }

  void commit_versions() {
    const size_t staged_count = count_staged_versions();
    note_step(staged_count > 1 ? "commit of several" : "commit");
    const auto result = commit_staged_output(disk, kOutputPath, 0);
    ASSERT_TRUE(staged_count > 0 ? result.has_value()
                                 : !result && result.error().code == ErrorCode::kNotFound)
        << (result ? "success" : result.error().message) << trace_;
    install_staged_versions();
  }

  /// One change of the disk fails, or after a kill all later ones too. The recovery must leave all staged
  /// versions installed, or all staged.
  void interrupt_commit(bool is_killed) {
    // The model could not tell whether a version that equals the installed one is still staged.
    if (count_staged_versions() == 0 ||
        std::ranges::any_of(components_, [](const StagingComponent& component) {
          return component.staged != nullptr && component.staged == component.installed;
        }))
      return;
    const size_t staged_count = count_staged_versions();
    int64_t remaining_count = 1 + random_.sample_below(80 * staged_count);
    note_step(is_killed ? "killed commit" : "failed commit", std::to_string(remaining_count));
    disk.set_fault_injector([&](testbed::DiskOperation kind, const std::filesystem::path& /*path*/) {
      if (kind == testbed::DiskOperation::kRead) return testbed::DiskFault::kNone;
      --remaining_count;
      return remaining_count == 0 || (is_killed && remaining_count < 0) ? testbed::DiskFault::kIoError
                                                                        : testbed::DiskFault::kNone;
    });
    const bool is_successful = commit_staged_output(disk, kOutputPath, 0).has_value();
    disk.set_fault_injector({});
    if (is_killed && random_.sample_below(2) == 0) disk.cut_power();
    const Result<RecoveryReport> report = recover_output(disk, kOutputPath);
    ASSERT_TRUE(report) << report.error().message << trace_;
    // A backup whose removal fails is displaced.
    ASSERT_TRUE(remove_recursively(disk, "/games/output.rankcast/displaced"));
    std::ignore = disk.sync_directory("/games/output.rankcast");
    if (is_successful) install_staged_versions();
    Snapshot files = read_snapshot(disk);
    for (StagingComponent& component : components_) {
      const std::string path = component.label + ".version";
      if (component.staged != nullptr && files[path] == component.staged->files.at(path))
        component.installed = std::exchange(component.staged, nullptr);
    }
    EXPECT_THAT(count_staged_versions(), testing::AnyOf(0, staged_count)) << trace_;
    if (count_staged_versions() > 0) note_step("still staged");
  }

  void expect_model_state() {
    std::multimap<int, const StagingVersion*> ranked_versions;
    std::set<std::string> expected_names;
    for (const StagingComponent& component : components_) {
      if (component.installed == nullptr) continue;
      ranked_versions.emplace(component.installed->priority, component.installed);
      expected_names.insert(component.installed->manifest->name);
    }
    Snapshot expected;
    for (const auto& [priority, version] : ranked_versions) {
      for (const auto& [path, entry] : version->files) expected[path] = entry;
    }
    Snapshot actual = read_snapshot(disk);
    std::erase_if(actual, [](const auto& item) {
      return item.second.type == EntryType::kDirectory || item.first.starts_with(kReservedPathPrefix);
    });
    EXPECT_EQ(actual, expected) << trace_;
    EXPECT_THAT(read_snapshot(disk, "/games/output.rankcast/displaced"), testing::IsEmpty()) << trace_;
    std::set<std::string> names;
    const auto records = read_version_records(disk, kOutputPath);
    for (const VersionRecord& record : records.value()) names.insert(record.provenance.version_name);
    EXPECT_EQ(names, expected_names) << trace_;
  }

  Random random_{0};
  std::vector<StagingComponent> components_;  ///< In ascending order of their labels.
  std::string trace_;
};

TEST_F(StagingModelTest, CommitInstallsExactlyTheStagedVersions) {
  const auto [first_seed, end_seed] = get_seed_range("RANKCAST_STAGING_SEEDS", 60);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("RANKCAST_STAGING_SEEDS={},1", seed));
    run_sequence(seed);
  }
  fmt::print("{}\n", step_counts);
}

}  // namespace
}  // namespace rankcast
