#include "tests/update/component_model.hpp"

namespace rankcast {

void OutputModel::install_version(const ModelVersion& version) {
  installed.insert_or_assign(version.label, version);
  leftovers.erase(version.label);
  mark_displaced_entries(version);
}

void OutputModel::uninstall_component(const std::string& label) {
  installed.erase(label);
  leftovers.erase(label);
  mark_repaired(label);
}

void OutputModel::add_backup(const OutputModel& backup) {
  for (const auto& [label, version] : backup.installed) {
    if (installed.contains(label) && installed.at(label).manifest != version.manifest)
      leftovers.emplace(label, installed.at(label));
    installed.insert_or_assign(label, version);
  }
  for (const auto& [label, version] : installed) {
    for (const auto& [path, entry] : version.files) mark_damaged(path);
  }
}

void OutputModel::mark_displaced_entries(const ModelVersion& version) {
  for (const auto& [label, other] : installed) {
    if (label == version.label || (version.priority && other.priority)) continue;
    for (const auto& [path, entry] : other.files) {
      if (!version.files.contains(path) || version.files.at(path) == entry) continue;
      damage_.emplace(path, label);
    }
  }
}

void OutputModel::mark_damaged(const std::string& path) {
  for (const auto& [label, version] : installed) {
    if (version.files.contains(path)) damage_.emplace(path, label);
  }
}

void OutputModel::mark_repaired(const std::string& label) {
  std::erase_if(damage_, [&](const auto& item) { return item.second == label; });
}

bool OutputModel::is_path_damaged(const std::string& path) const {
  return std::ranges::any_of(damage_, [&](const auto& item) { return item.first == path; });
}

bool OutputModel::is_component_damaged(const std::string& label) const {
  return std::ranges::any_of(damage_, [&](const auto& item) { return item.second == label; });
}

std::set<std::string> OutputModel::list_damaged_paths() const {
  std::set<std::string> paths;
  for (const auto& [path, label] : damage_) paths.insert(path);
  return paths;
}

Snapshot OutputModel::list_expected_files() const {
  Snapshot expected;
  for (const auto& [label, version] : installed) {
    for (const auto& [path, entry] : version.files) {
      const auto is_overriding = [&, &listed_path = path, &listing_version = version](const auto& item) {
        return item.second.files.contains(listed_path) && item.second.overrides_version(listing_version);
      };
      if (!is_path_damaged(path) && std::ranges::none_of(installed, is_overriding)) expected[path] = entry;
    }
  }
  return expected;
}

bool OutputModel::lists_entry(const std::string& path, const EntryData& entry) const {
  const auto has_entry = [&](const auto& item) {
    const auto file = item.second.files.find(path);
    return file != item.second.files.end() && file->second.bytes == entry.bytes &&
           (file->second.type == entry.type || is_path_damaged(path));
  };
  return std::ranges::any_of(installed, has_entry) || std::ranges::any_of(leftovers, has_entry);
}

bool OutputModel::accepts_bytes(const ModelVersion& version, const std::string& path,
                                const std::string& bytes) const {
  return std::ranges::any_of(installed, [&](const auto& item) {
    const auto& [label, other] = item;
    return (label == version.label || other.overrides_version(version)) && other.files.contains(path) &&
           other.files.at(path).bytes == bytes;
  });
}

}  // namespace rankcast
