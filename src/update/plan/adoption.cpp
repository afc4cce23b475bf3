#include "update/plan/adoption.hpp"

namespace rankcast {
namespace {

/// Returns whether the root or a directory of `tables` has an entry that none of them lists.
Result<bool> has_unlisted_entry(FileSystem& file_system, const LocalRoot& root,
                                std::span<const FileTable* const> tables) {
  PathList directories{""};
  for (const FileTable* files : tables) add_directory_paths(directories, *files);
  PathInspector inspector(file_system, root);
  for (const std::string& directory : directories) {
    const Result<bool> exists = inspector.is_directory(directory);
    RANKCAST_RETURN_IF_ERROR(exists);
    if (!*exists) continue;
    const auto names = file_system.list_directory(root.path / directory);
    RANKCAST_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      const std::string path = directory.empty() ? name : fmt::format("{}/{}", directory, name);
      if (!name.starts_with(kReservedPathPrefix) && std::ranges::none_of(tables, [&](const FileTable* files) {
            return files->find_entry(path).has_value();
          }))
        return true;
    }
  }
  return false;
}

}  // namespace

Result<> adopt_versions(const StateDirectory& state, const LocalRoot& root,
                        std::span<const AdoptedVersion> versions, const FileTable& files,
                        InstalledVersions& installed) {
  if (versions.empty()) return {};
  std::vector tables{&files};
  for (const AdoptedVersion& version : versions) tables.push_back(&version.index.files);
  for (const VersionRecord& record : installed.others) tables.push_back(&record.files);
  const Result<bool> may_share_files = has_unlisted_entry(state.get_file_system(), root, tables);
  RANKCAST_RETURN_IF_ERROR(may_share_files);
  ComponentStatement statement = installed.provenance.statement.value();
  statement.predecessors.clear();
  std::vector<VersionRecord> records;
  for (const auto& [name, index] : versions) {
    records.push_back({make_provenance(name, {}, statement, index.files), index.files});
    records.back().provenance.may_share_files = *may_share_files;
  }
  const std::span leftovers = std::span(records).subspan(1);
  RANKCAST_RETURN_IF_ERROR(write_version_record(state, records.front().provenance, &versions.front().index));
  if (!leftovers.empty()) RANKCAST_RETURN_IF_ERROR(add_leftover_records(state, leftovers));
  installed.interrupted.insert(installed.interrupted.end(), leftovers.begin(), leftovers.end());
  installed.replaced.push_back(std::move(records.front()));
  return {};
}

}  // namespace rankcast
