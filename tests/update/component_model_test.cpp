// Runs random sequences of publishes, updates, rollbacks, staged commits, uninstalls, copies and kills over
// several components in one directory, and compares the directory with a model.
// RANKCAST_COMPONENT_SEED_COUNT=N runs more seeds.
#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/commit/uninstallation.hpp"
#include "update/outputs/output.hpp"
#include "update/plan/overridden_files.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kPlayerPrefix = "player ";

struct ModelVersion {
  std::shared_ptr<const Manifest> manifest;
  Snapshot files;  ///< Without directories.
  bool has_statement = false;
};

struct ModelComponent {
  std::string label;
  int priority = 0;

  /// Its first versions have no statement. The later ones adopt them.
  size_t unstated_version_count = 0;
  std::vector<ModelVersion> versions;
  std::optional<ModelVersion> installed;
  std::optional<ModelVersion> staged;
};

class ComponentModelTest : public TreeFixture {
 protected:
  void run_sequence(uint64_t seed) {
    random_ = Random(seed);
    contents = {};
    disk = {};
    write_snapshot(disk, {});
    player_files_.clear();
    edited_paths_.clear();
    trace_.clear();
    components_ = {{"game", 0, 2}, {"moon", 0, 0}, {"hd", 1, 0}, {"textures", 1, 0}, {"voice", 0, SIZE_MAX}};
    for (ModelComponent& component : components_) publish_version(component);
    for (int step = 0; step < 40 && !HasFailure(); ++step) {
      run_random_step(sample_element(components_));
      expect_model_files();
    }
  }

  std::map<std::string, size_t> step_counts;

 private:
  template <class Elements>
  Elements::value_type& sample_element(Elements& elements) {
    return elements[random_.sample_below(elements.size())];
  }

  void note_step(const std::string& kind, const std::string& subject) {
    ++step_counts[kind];
    trace_ += fmt::format("\n  {} {}", kind, subject);
  }

  void run_random_step(ModelComponent& component) {
    const uint64_t choice = random_.sample_below(16);
    if (choice < 3) {
      publish_version(component);
      fetch_version(component, component.versions.back());
    } else if (choice < 6) {
      fetch_version(component, sample_element(component.versions));
    } else if (choice < 8) {
      kill_fetch(component, sample_element(component.versions));
    } else if (choice == 8) {
      copy_output();
    } else if (choice == 9) {
      uninstall_component(component);
    } else if (choice < 14) {
      stage_version(component, sample_element(component.versions));
    } else if (choice == 14) {
      commit_versions();
    } else {
      write_player_file(component);
    }
  }

  /// All names differ only in a number, a base can be of any component, and components share files and a
  /// program. None of that may decide a deletion.
  void publish_version(ModelComponent& component) {
    ModelVersion version{.has_statement = component.versions.size() >= component.unstated_version_count};
    version.files[component.label + ".version"] = {EntryType::kFile, std::to_string(contents.records.size())};
    for (int index = 0; index < 4; ++index) {
      if (random_.sample_below(3) > 0)
        version.files[fmt::format("common/{}", index)] = {EntryType::kExecutable,
                                                          make_random_text(500, index)};
      if (random_.sample_below(2) == 0) {
        version.files[fmt::format("data{}/{}-{}", index % 2, component.label, index)] = {
            EntryType::kFile, make_random_text(100, random_.sample_below(3))};
      }
    }
    for (int index = 0; index < 3 && version.has_statement; ++index) {
      if (random_.sample_below(2) == 0) {
        version.files[fmt::format("contested/{0}/{0}", index)] = {
            EntryType::kFile, make_random_text(100, random_.sample_below(4))};
      }
    }
    std::vector<Version> bases;
    if (!component.versions.empty() && random_.sample_below(3) > 0)
      bases.push_back(sample_element(component.versions).manifest);
    if (ModelComponent& other = sample_element(components_); &other != &component && !other.versions.empty())
      bases.push_back(sample_element(other.versions).manifest);
    ComponentArguments arguments;
    if (version.has_statement) {
      arguments = {"starfall", component.label, {}, component.priority};
      for (size_t index = 0; index < component.unstated_version_count; ++index)
        arguments.adopted_names.push_back(component.versions[index].manifest->name);
    }
    version.manifest = publish_tree(make_directory_snapshot(version.files), bases, {}, arguments);
    note_step("publish", fmt::format("{} {}", component.label, version.manifest->name));
    component.versions.push_back(std::move(version));
  }

  /// Only two versions without a statement need the channel.
  void select_channel(const ModelComponent& component, const ModelVersion& version) {
    channel_name = version.has_statement && random_.sample_below(2) == 0 ? "" : "/channel/" + component.label;
  }

  void fetch_version(ModelComponent& component, const ModelVersion& version) {
    note_step("fetch", version.manifest->name);
    select_channel(component, version);
    const Result<uint64_t> result = install_version(version.manifest);
    ASSERT_TRUE(result) << result.error().message << trace_;
    component.installed = version;
    component.staged.reset();
  }

  Result<> run_staging(const ModelVersion& version, const std::function<bool()>& is_killed) {
    MemoryFetch fetch(contents);
    const auto output = open_output(disk, fetch.executor, kOutputPath,
                                    {.requested_name = version.manifest->name, .defers_commit = true});
    RANKCAST_RETURN_IF_ERROR(output);
    fetch.begin_content(**output, version.manifest);
    return fetch.run_fetch(is_killed).map([&] { (*output)->remove_unused_staging(); });
  }

  /// A kill may cost the staged version of this component, but not that of another.
  void stage_version(ModelComponent& component, const ModelVersion& version) {
    if (!version.has_statement) return;
    if (random_.sample_below(2) == 0) {
      note_step("killed stage", version.manifest->name);
      run_killed_operation([&](const auto& is_killed) { std::ignore = run_staging(version, is_killed); }, 40);
    }
    note_step("stage", version.manifest->name);
    const Result<> result = run_staging(version, {});
    ASSERT_TRUE(result) << result.error().message << trace_;
    component.staged = version;
  }

  void commit_versions() {
    const auto staged_count = std::ranges::count_if(
        components_, [](const auto& component) { return component.staged.has_value(); });
    if (staged_count == 0) return;
    note_step(staged_count > 1 ? "commit of several" : "commit", "");
    const auto result = commit_staged_output(disk, kOutputPath, 0);
    // Only the edit of a file that a staged version keeps can fail the commit. A fetch repairs that.
    EXPECT_TRUE(result || std::ranges::any_of(edited_paths_,
                                              [&](const std::string& path) {
                                                return result.error().message.find(path + " has changed") !=
                                                       std::string::npos;
                                              }))
        << result.error().message << trace_;
    if (!result) note_step("failed commit", result.error().message);
    for (ModelComponent& component : components_) {
      if (component.staged && !result) fetch_version(component, ModelVersion(*component.staged));
      if (component.staged) component.installed = std::exchange(component.staged, std::nullopt);
    }
  }

  void uninstall_component(ModelComponent& component) {
    if (!component.installed) return;
    const std::string name = component.installed->manifest->name;
    commit_versions();
    const std::string installed_name =
        component.installed->has_statement ? "starfall/" + component.label : name;
    note_step("uninstall", installed_name);
    if (random_.sample_below(2) == 0) {
      run_killed_operation([&](const auto& /*is_killed*/) {
        std::ignore = uninstall_version(disk, kOutputPath, installed_name);
      });
      if (read_snapshot(disk).contains(component.label + ".version")) return;
    } else {
      const auto result = uninstall_version(disk, kOutputPath, installed_name);
      ASSERT_TRUE(result) << result.error().message << trace_;
    }
    component.installed.reset();
  }

  /// Runs `operation` until a random change of the disk, which fails like all later ones, and then recovers.
  void run_killed_operation(const std::function<void(const std::function<bool()>& is_killed)>& operation,
                            uint64_t max_change_count = 120) {
    int64_t remaining_count = 1 + random_.sample_below(max_change_count);
    disk.set_fault_injector([&](testbed::DiskOperation kind, const std::filesystem::path& /*path*/) {
      return kind != testbed::DiskOperation::kRead && --remaining_count <= 0 ? testbed::DiskFault::kIoError
                                                                             : testbed::DiskFault::kNone;
    });
    operation([&] { return remaining_count <= 0; });
    disk.set_fault_injector({});
    if (random_.sample_below(2) == 0) disk.cut_power();
    const Result<RecoveryReport> report = recover_output(disk, kOutputPath);
    ASSERT_TRUE(report) << report.error().message << trace_;
    if (report->action != RecoveryAction::kNone) note_step("recovery", "");
  }

  void kill_fetch(ModelComponent& component, const ModelVersion& version) {
    if (component.staged) commit_versions();
    note_step("killed fetch", version.manifest->name);
    select_channel(component, version);
    run_killed_operation(
        [&](const auto& is_killed) { std::ignore = install_version(version.manifest, is_killed); });
    const std::string path = component.label + ".version";
    if (read_snapshot(disk)[path] == version.files.at(path)) component.installed = version;
  }

  /// A copy lacks the state directory. It has the records only if a version with a statement is installed.
  void copy_output() {
    if (std::ranges::none_of(components_, [](const ModelComponent& component) {
          return component.installed && component.installed->has_statement;
        }))
      return;
    commit_versions();
    note_step("copy", "");
    for (const auto& [path, entry] : read_snapshot(disk, "/games/output.rankcast/displaced"))
      player_files_.erase(entry.bytes);
    ASSERT_TRUE(remove_recursively(disk, "/games/output.rankcast") && disk.sync_directory("/games"));
  }

  /// It adds a save, or edits a file of the component.
  void write_player_file(const ModelComponent& component) {
    if (!component.installed) return;
    const std::string bytes = fmt::format("{}{}", kPlayerPrefix, trace_.size());
    const Snapshot& files = component.installed->files;
    std::string path = std::next(files.begin(), random_.sample_below(files.size()))->first;
    if (path.ends_with(".version") || path.starts_with("contested") || random_.sample_below(2) == 0)
      path += fmt::format(".{}.sav", trace_.size());
    note_step("player file", path);
    player_files_.erase(read_snapshot(disk)[path].bytes);
    write_snapshot(disk, {{path, {EntryType::kFile, bytes}}});
    player_files_.insert(bytes);
    edited_paths_.insert(path);
  }

  [[nodiscard]] Snapshot list_expected_files() const {
    Snapshot expected;
    // The components are in ascending order of their priorities and labels, except for one without
    // statements.
    for (const ModelComponent& component : components_) {
      for (const auto& [path, entry] : component.installed.value_or(ModelVersion()).files)
        expected[path] = entry;
    }
    return expected;
  }

  void expect_model_files() {
    Snapshot actual = read_snapshot(disk);
    std::set<std::string> lost_files = player_files_;
    for (const auto& [path, entry] : read_snapshot(disk, "/games/output.rankcast/displaced")) {
      EXPECT_TRUE(entry.type == EntryType::kDirectory || lost_files.erase(entry.bytes) == 1)
          << "a published file is displaced: " << path << trace_;
    }
    Snapshot expected = list_expected_files();
    std::erase_if(actual, [&](const auto& item) {
      const auto& [path, entry] = item;
      if (lost_files.erase(entry.bytes) == 1) expected.erase(path);
      return entry.type == EntryType::kDirectory || entry.bytes.starts_with(kPlayerPrefix) ||
             path.starts_with(kReservedPathPrefix);
    });
    EXPECT_THAT(lost_files, testing::IsEmpty()) << trace_;
    const Snapshot overridden =
        read_snapshot(disk, std::filesystem::path(kOutputPath) / kOverriddenDirectoryName);
    step_counts["with overridden files"] += overridden.size() > 1 ? 1 : 0;
    for (const auto& [path, entry] : expected)
      EXPECT_TRUE(actual.contains(path) && actual.at(path) == entry)
          << "missing or wrong: " << path << trace_;
    for (const auto& [path, entry] : actual)
      EXPECT_TRUE(expected.contains(path)) << "stale: " << path << trace_;
  }

  Random random_{0};
  std::vector<ModelComponent> components_;
  std::set<std::string> player_files_;  ///< Their contents.
  std::set<std::string> edited_paths_;
  std::string trace_;
};

TEST_F(ComponentModelTest, OnlyTheFilesOfReplacedVersionsAreDeleted) {
  const char* seed_count = std::getenv("RANKCAST_COMPONENT_SEED_COUNT");
  for (uint64_t seed = 0; seed < (seed_count != nullptr ? std::stoull(seed_count) : 40) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_sequence(seed);
  }
  fmt::print("{}\n", step_counts);
}

}  // namespace
}  // namespace rankcast
