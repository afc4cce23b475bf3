// Runs random sequences of publishes, updates, rollbacks, staged commits, uninstalls, edits, copies, restored
// backups, records of release 0.4.0 and kills over several components in one directory. After each step, the
// files, the records and each verification must agree with a model.
// RANKCAST_COMPONENT_SEED_COUNT=N runs more seeds.
#include "tests/update/component_model.hpp"

#include <gmock/gmock.h>

#include "testbed/disk/restricted_file_system.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/commit/uninstallation.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/verifying_output.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kPlayerPrefix = "player ";
constexpr std::string_view kModelBackupPath = "/backup";

struct ModelComponent {
  std::string label;
  int priority = 0;

  /// Its first versions have no statement. The later ones adopt them.
  size_t unstated_version_count = 0;
  std::vector<ModelVersion> versions;
  std::optional<ModelVersion> staged;
};

class ComponentModelTest : public TreeFixture {
 protected:
  void run_sequence(uint64_t seed) {
    random_ = Random(seed);
    contents = {};
    disk = {};
    write_snapshot(disk, {});
    file_system_.restrictions.ignores_case = seed % 3 == 2;
    model_ = {};
    backup_.reset();
    has_unsaved_restore_ = lacks_state_ = has_earlier_records_ = false;
    player_files_.clear();
    leftover_entries_.clear();
    damaged_paths_.clear();
    trace_.clear();
    components_ = {{"game", 0, 2}, {"moon", 0, 0}, {"hd", 1, 0}, {"textures", 1, 0}, {"voice", 0, SIZE_MAX}};
    for (ModelComponent& component : components_) publish_version(component);
    for (int step = 0; step < 50 && !HasFailure(); ++step) {
      run_random_step(sample_element(components_));
      note_damaged_paths();
      expect_model_files();
      expect_model_records();
      for (const auto& [label, version] : model_.installed) expect_verification(version);
    }
  }

  std::map<std::string, size_t> step_counts;

 private:
  template <class Elements>
  Elements::value_type& sample_element(Elements& elements) {
    return elements[random_.sample_below(elements.size())];
  }

  bool sample_chance(uint64_t denominator) { return random_.sample_below(denominator) == 0; }

  void note_step(const std::string& kind, const std::string& subject) {
    ++step_counts[kind];
    trace_ += fmt::format("\n  {} {}", kind, subject);
  }

  void run_random_step(ModelComponent& component) {
    const uint64_t choice = random_.sample_below(22);
    if (choice < 3) {
      publish_version(component);
      fetch_version(component, component.versions.back());
    } else if (choice < 7) {
      fetch_version(component, sample_element(component.versions));
    } else if (choice < 9) {
      kill_fetch(component, sample_element(component.versions));
    } else if (choice == 9) {
      copy_output();
    } else if (choice < 12) {
      uninstall_component(component);
    } else if (choice < 16) {
      stage_version(component, sample_element(component.versions));
    } else if (choice == 16) {
      commit_versions();
    } else if (choice < 19) {
      backup_ && !sample_chance(4) ? restore_backup() : create_backup();
    } else if (choice == 19) {
      use_earlier_record(component);
    } else {
      write_player_file(component);
    }
  }

  /// A file, a program or a link, in one of several spellings if the file system ignores case.
  void add_contested_entry(Snapshot& files, std::string directory, int index) {
    const bool ignores_case = file_system_.restrictions.ignores_case;
    std::array types{EntryType::kFile, EntryType::kFile, EntryType::kExecutable, EntryType::kLink};
    directory += fmt::format("/{}{}", ignores_case && sample_chance(3) ? 'D' : 'd', index);
    files[directory + (ignores_case && sample_chance(3) ? "/Entry" : "/entry")] = {
        sample_element(types), fmt::format("content-{}", random_.sample_below(3))};
  }

  /// All names differ only in a number, a base can be of any component, and components share files and a
  /// program. None of that may decide a deletion.
  void publish_version(ModelComponent& component) {
    Snapshot files{
        {component.label + ".version", {EntryType::kFile, std::to_string(contents.records.size())}}};
    for (int index = 0; index < 4; ++index) {
      if (!sample_chance(3))
        files[fmt::format("common/{}", index)] = {EntryType::kExecutable, make_random_text(500, index)};
      if (sample_chance(2)) {
        files[fmt::format("data{}/{}-{}", index % 2, component.label, index)] = {
            EntryType::kFile, make_random_text(100, random_.sample_below(3))};
      }
    }
    const bool has_statement = component.versions.size() >= component.unstated_version_count;
    for (int index = 0; index < 3 && has_statement; ++index) {
      if (sample_chance(2)) add_contested_entry(files, "contested", index);
    }
    if (sample_chance(3)) add_contested_entry(files, "unranked", 0);
    std::vector<Version> bases;
    if (!component.versions.empty() && !sample_chance(3))
      bases.push_back(sample_element(component.versions).manifest);
    if (ModelComponent& other = sample_element(components_); &other != &component && !other.versions.empty())
      bases.push_back(sample_element(other.versions).manifest);
    ModelVersion version{.label = component.label, .files = fold_paths(files)};
    ComponentArguments arguments;
    if (has_statement) {
      version.priority = sample_chance(6) ? 1 - component.priority : component.priority;
      arguments = {"starfall", component.label, {}, version.priority};
      for (size_t index = 0; index < component.unstated_version_count; ++index)
        arguments.adopted_names.push_back(component.versions[index].manifest->name);
    }
    version.manifest = publish_tree(make_directory_snapshot(files), bases, {}, arguments);
    std::string description = fmt::format("{} {} priority {}", component.label, version.manifest->name,
                                          has_statement ? std::to_string(*version.priority) : "none");
    for (const auto& [path, entry] : files) {
      if (entry.bytes.starts_with("content-"))
        description += fmt::format(" {}={}:{}", path, static_cast<int>(entry.type), entry.bytes);
    }
    note_step("publish", description);
    component.versions.push_back(std::move(version));
  }

  /// Omits the directories and the reserved entries.
  static Snapshot fold_paths(const Snapshot& snapshot) {
    Snapshot files;
    for (const auto& [path, entry] : snapshot) {
      if (entry.type != EntryType::kDirectory && !path.starts_with(kReservedPathPrefix))
        files[testbed::fold_ascii_case(path)] = entry;
    }
    return files;
  }

  /// Only two versions without a statement need the channel.
  Result<> run_fetch(const ModelVersion& version, bool defers_commit,
                     const std::function<bool()>& is_killed = {}) {
    const std::string name = version.priority && (defers_commit || sample_chance(2))
                                 ? version.manifest->name
                                 : "/channel/" + version.label;
    MemoryFetch fetch(contents);
    const auto output = open_output(file_system_, fetch.executor, kOutputPath,
                                    {.requested_name = name, .defers_commit = defers_commit});
    RANKCAST_RETURN_IF_ERROR(output);
    fetch.begin_content(**output, version.manifest);
    Result<> result = fetch.run_fetch(is_killed);
    if (!is_killed || !is_killed()) (*output)->remove_unused_staging();
    return result;
  }

  /// A command may ask for the fetch of a component that the model knows to be damaged.
  void run_with_repairs(const std::function<Result<>()>& run_command) {
    Result<> result = run_command();
    for (size_t count = 0; !result && count < 2 * components_.size(); ++count) {
      const auto named = std::ranges::find_if(model_.installed, [&](const auto& item) {
        return result.error().message.ends_with(fmt::format(" {} first", item.second.manifest->name));
      });
      if (result.error().code != ErrorCode::kConflict || named == model_.installed.end() ||
          !model_.is_component_damaged(named->first))
        break;
      note_step("requested repair", result.error().message);
      fetch_version(*std::ranges::find(components_, named->first, &ModelComponent::label),
                    ModelVersion(named->second));
      result = run_command();
    }
    ASSERT_TRUE(result) << result.error().message << trace_;
  }

  void fetch_version(ModelComponent& component, const ModelVersion& version) {
    note_step("fetch", version.manifest->name);
    run_with_repairs([&] { return run_fetch(version, false); });
    model_.mark_repaired(version.label);
    model_.install_version(version);
    component.staged.reset();
    has_unsaved_restore_ = lacks_state_ = false;
    EXPECT_THAT(list_damaged_paths(version), testing::IsEmpty()) << trace_;
  }

  /// A kill may cost the staged version of this component, but not that of another.
  void stage_version(ModelComponent& component, const ModelVersion& version) {
    if (!version.priority) return;
    if (sample_chance(2)) {
      note_step("killed stage", version.manifest->name);
      run_killed_operation([&](const auto& is_killed) { std::ignore = run_fetch(version, true, is_killed); },
                           40);
    }
    note_step("stage", version.manifest->name);
    run_with_repairs([&] { return run_fetch(version, true); });
    component.staged = version;
  }

  void note_damaged_paths() {
    if (std::ranges::none_of(components_, [](const auto& component) { return component.staged.has_value(); }))
      damaged_paths_.clear();
    damaged_paths_.merge(model_.list_damaged_paths());
  }

  [[nodiscard]] bool names_damaged_path(const Error& error) const {
    const std::string message = testbed::fold_ascii_case(error.message);
    return std::ranges::any_of(damaged_paths_, [&](const std::string& path) {
      return message.find(path + " has changed") != std::string::npos ||
             message.find(fmt::format("cannot restore {}/{},", kOutputPath, path)) != std::string::npos;
    });
  }

  void commit_versions() {
    const auto staged_count = std::ranges::count_if(
        components_, [](const auto& component) { return component.staged.has_value(); });
    if (staged_count == 0) return;
    note_step(staged_count > 1 ? "commit of several" : "commit", "");
    const auto result = commit_staged_output(file_system_, kOutputPath, 0);
    const Snapshot files = read_snapshot(disk);
    std::vector<ModelVersion> committed;
    for (ModelComponent& component : components_) {
      if (component.staged && (result || is_version_present(files, *component.staged)))
        committed.push_back(*component.staged);
    }

    for (const ModelVersion& version : committed) model_.install_version(version);
    // A commit cannot repair a file that it has not staged.
    note_damaged_paths();
    EXPECT_TRUE(result || names_damaged_path(result.error())) << result.error().message << trace_;
    if (!result) note_step("failed commit", result.error().message);
    for (ModelComponent& component : components_) {
      if (component.staged && !result) fetch_version(component, ModelVersion(*component.staged));
      component.staged.reset();
    }
  }

  static bool is_version_present(const Snapshot& files, const ModelVersion& version) {
    const auto file = files.find(version.label + ".version");
    return file != files.end() && file->second == version.files.at(file->first);
  }

  void uninstall_component(ModelComponent& component) {
    if (!model_.installed.contains(component.label)) return;
    commit_versions();
    const ModelVersion version = model_.installed.at(component.label);
    // A requested repair can identify an earlier record, and so change its name.
    const auto run_uninstall = [&] {
      return uninstall_version(file_system_, kOutputPath, get_installed_name(find_record(version).value()))
          .map([](const auto& /*paths*/) {});
    };
    note_step("uninstall", version.manifest->name);
    if (sample_chance(2)) {
      run_killed_operation([&](const auto& /*is_killed*/) { std::ignore = run_uninstall(); });
      if (is_version_present(read_snapshot(disk), version)) return;
    } else {
      run_with_repairs(run_uninstall);
    }
    model_.uninstall_component(component.label);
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
    if (sample_chance(2)) disk.cut_power();
    const Result<RecoveryReport> report = recover_output(file_system_, kOutputPath);
    ASSERT_TRUE(report) << report.error().message << trace_;
    if (report->action != RecoveryAction::kNone) note_step("recovery", "");
  }

  void kill_fetch(ModelComponent& component, const ModelVersion& version) {
    if (component.staged) commit_versions();
    const bool was_present = is_version_present(read_snapshot(disk), version);
    note_step("killed fetch", version.manifest->name);
    run_killed_operation([&](const auto& is_killed) { std::ignore = run_fetch(version, false, is_killed); });
    if (!is_version_present(read_snapshot(disk), version)) return;
    was_present ? model_.mark_displaced_entries(version) : model_.install_version(version);
  }

  /// Only then does a copy of the output have all records.
  [[nodiscard]] bool is_output_portable() const {
    return !has_unsaved_restore_ && !has_earlier_records_ && model_.leftovers.empty() &&
           std::ranges::any_of(model_.installed,
                               [](const auto& item) { return item.second.priority.has_value(); });
  }

  /// A copy lacks the state directory.
  void copy_output() {
    commit_versions();
    if (!is_output_portable()) return;
    note_step("copy", "");
    ASSERT_TRUE(remove_recursively(disk, "/games/output.rankcast") && disk.sync_directory("/games"));
    lacks_state_ = true;
    player_files_ = list_player_files();
  }

  void copy_entries(const std::filesystem::path& source, const std::filesystem::path& spelled_destination) {
    const std::filesystem::path destination = file_system_.resolve_path(spelled_destination);
    const FileStatus status = disk.get_link_status(source).value().value();
    if (status.is_directory) {
      ASSERT_TRUE(disk.create_directories(destination));
      for (const std::string& name : disk.list_directory(source).value_or(std::vector<std::string>()))
        copy_entries(source / name, destination / name);
    } else if (status.is_symbolic_link) {
      ASSERT_TRUE(disk.remove_file(destination) &&
                  disk.create_link(destination, disk.read_link(source).value()));
    } else {
      ASSERT_TRUE(disk.remove_file(destination) &&
                  disk.write_file(destination, disk.read_file(source).value()));
      const auto file = disk.open_file(destination, OpenMode::kRead).value();
      ASSERT_TRUE(file->set_executable(status.is_executable) && file->sync_data());
    }
    ASSERT_TRUE(disk.sync_directory(destination.parent_path()));
  }

  void create_backup() {
    if (!is_output_portable()) return;
    note_step("backup", "");
    ASSERT_TRUE(remove_recursively(disk, kModelBackupPath));
    copy_entries(kOutputPath, kModelBackupPath);
    backup_ = model_;
  }

  /// The state directory stays.
  void restore_backup() {
    commit_versions();
    // Without the state directory, the backup would overwrite the only records of the other files.
    const bool is_copied_over = !lacks_state_ && sample_chance(2);
    note_step(is_copied_over ? "backup copied over" : "restore", "");
    if (is_copied_over) {
      model_.add_backup(*backup_);
    } else {
      ASSERT_TRUE(remove_recursively(disk, kOutputPath));
      model_ = *backup_;
    }
    copy_entries(kModelBackupPath, kOutputPath);
    has_unsaved_restore_ = true;
    for (const auto& [label, version] : model_.leftovers) {
      for (const auto& [path, entry] : version.files) leftover_entries_.emplace(path, entry.bytes);
    }
    player_files_ = list_player_files();
  }

  /// Gives the component the record that release 0.4.0 writes, which has only its names.
  void use_earlier_record(const ModelComponent& component) {
    commit_versions();
    const auto installed = model_.installed.find(component.label);
    if (installed == model_.installed.end() || !installed->second.priority || has_unsaved_restore_ ||
        !model_.leftovers.empty())
      return;
    const ModelVersion& version = installed->second;
    note_step("earlier record", version.manifest->name);
    const TreeIndex index = fetch_base(version.manifest).index;
    const StateDirectory state = StateDirectory::open(disk, kOutputPath).value();
    const Provenance earlier{.names = {version.manifest->name, "/channel/" + component.label},
                             .is_from_earlier_release = true};
    ASSERT_TRUE(write_version_record(state, find_record(version).value(), nullptr) &&
                write_version_record(state, earlier, &index));
    for (const auto& [path, entry] : version.files) model_.mark_damaged(path);
    backup_.reset();
    has_earlier_records_ = true;
  }

  std::optional<Provenance> find_record(const ModelVersion& version) {
    const auto records = read_version_records(file_system_, kOutputPath);
    for (const VersionRecord& record : records.value()) {
      const Provenance& provenance = record.provenance;
      if (provenance.version_name.empty() ? provenance.names.contains(version.manifest->name)
                                          : provenance.version_name == version.manifest->name)
        return provenance;
    }
    return std::nullopt;
  }

  /// It adds a save, or edits or deletes a file of the component.
  void write_player_file(const ModelComponent& component) {
    if (!model_.installed.contains(component.label)) return;
    const Snapshot& files = model_.installed.at(component.label).files;
    std::string path = std::next(files.begin(), random_.sample_below(files.size()))->first;
    const bool is_save = path.ends_with(".version") || sample_chance(3);
    const bool is_deletion = !is_save && sample_chance(3);
    if (is_save) path += fmt::format(".{}.sav", trace_.size());
    note_step(is_deletion ? "player deletion" : "player file", path);
    const std::filesystem::path full_path =
        file_system_.resolve_path(std::filesystem::path(kOutputPath) / path);
    ASSERT_TRUE(disk.remove_file(full_path));
    if (!is_deletion) {
      ASSERT_TRUE(
          disk.write_file(full_path, as_byte_span(fmt::format("{}{}", kPlayerPrefix, trace_.size()))));
    }
    std::ignore = disk.sync_directory(full_path.parent_path());
    player_files_ = list_player_files();
    model_.mark_damaged(path);
  }

  [[nodiscard]] std::set<std::string> list_player_files() {
    std::set<std::string> files;
    for (const auto& [path, entry] : read_snapshot(disk, "/games")) {
      if (entry.bytes.starts_with(kPlayerPrefix)) files.insert(entry.bytes);
    }
    return files;
  }

  void expect_model_files() {
    EXPECT_EQ(list_player_files(), player_files_) << trace_;
    for (const auto& [path, entry] : fold_paths(read_snapshot(disk, "/games/output.rankcast/displaced"))) {
      EXPECT_TRUE(entry.bytes.starts_with(kPlayerPrefix) || path.starts_with("unranked") ||
                  leftover_entries_.contains({path.substr(0, path.rfind('.')), entry.bytes}))
          << "a published file is displaced: " << path << trace_;
    }
    const Snapshot actual = fold_paths(read_snapshot(disk));
    for (const auto& [path, entry] : model_.list_expected_files())
      EXPECT_TRUE(actual.contains(path) && actual.at(path) == entry)
          << "missing or wrong: " << path << trace_;
    for (const auto& [path, entry] : actual)
      EXPECT_TRUE(entry.bytes.starts_with(kPlayerPrefix) || model_.lists_entry(path, entry))
          << "stale: " << path << trace_;
    step_counts["with overridden files"] +=
        read_snapshot(disk, "/games/output/.rankcast-overridden").size() > 1 ? 1 : 0;
  }

  void expect_model_records() {
    EXPECT_EQ(read_version_records(file_system_, kOutputPath).value().size(), model_.installed.size())
        << trace_;
    for (const auto& [label, version] : model_.installed)
      EXPECT_TRUE(find_record(version)) << "no record of " << version.manifest->name << trace_;
  }

  std::set<std::string> list_damaged_paths(const ModelVersion& version) {
    MemoryFetch fetch(contents);
    VerificationReport report;
    const auto output = make_verifying_output(file_system_, fetch.executor, kOutputPath, report);
    fetch.begin_content(*output, version.manifest);
    const Result<> result = fetch.run_fetch();
    EXPECT_TRUE(result) << result.error().message << trace_;
    std::set<std::string> paths;
    for (const DamagedEntry& entry : report.damaged_entries)
      paths.insert(testbed::fold_ascii_case(entry.path));
    return paths;
  }

  void expect_verification(const ModelVersion& version) {
    const std::set<std::string> damaged_paths = list_damaged_paths(version);
    const Snapshot actual = fold_paths(read_snapshot(disk));
    for (const auto& [path, entry] : version.files) {
      if (!actual.contains(path) || !model_.accepts_bytes(version, path, actual.at(path).bytes)) {
        EXPECT_TRUE(damaged_paths.contains(path)) << version.label << " passes with " << path << trace_;
      } else if (!model_.is_path_damaged(path)) {
        EXPECT_FALSE(damaged_paths.contains(path)) << version.label << " fails with " << path << trace_;
      }
    }
  }

  testbed::RestrictedFileSystem file_system_{disk};
  Random random_{0};
  std::vector<ModelComponent> components_;
  OutputModel model_;
  std::optional<OutputModel> backup_;
  bool lacks_state_ = false;
  bool has_earlier_records_ = false;
  bool has_unsaved_restore_ = false;
  std::set<std::pair<std::string, std::string>> leftover_entries_;  ///< Their paths and bytes.
  std::set<std::string> damaged_paths_;  ///< At any time since a version has been staged.
  std::set<std::string> player_files_;   ///< Their contents.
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
