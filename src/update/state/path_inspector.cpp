#include "update/state/path_inspector.hpp"

namespace rankcast {

Result<std::optional<FileStatus>> PathInspector::get_status(std::string_view path) {
  const Result<bool> has_parent = is_directory(get_parent_path(path));
  RANKCAST_RETURN_IF_ERROR(has_parent);
  if (!*has_parent) return std::nullopt;
  if (root_->relocated_directories.contains(path)) return file_system_->get_status(root_->path / path);
  return file_system_->get_uncached_link_status(root_->path / path);
}

Result<bool> PathInspector::is_directory(std::string_view path) {
  const bool is_checked = checked_directory_.starts_with(path) && (checked_directory_.size() == path.size() ||
                                                                   checked_directory_[path.size()] == '/');
  if (path.empty() || is_checked) return true;
  const auto status = get_status(path);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status || !(*status)->is_directory) return false;
  checked_directory_ = path;
  return true;
}

Result<bool> PathInspector::has_exact_spelling(std::string_view path) {
  if (path.empty()) return true;
  const std::string_view parent = get_parent_path(path);
  const auto& names = list_names(parent);
  RANKCAST_RETURN_IF_ERROR(names);
  if (!std::ranges::binary_search(*names, path.substr(path.rfind('/') + 1))) return false;
  return has_exact_spelling(parent);
}

const Result<std::vector<std::string>>& PathInspector::list_names(std::string_view directory) {
  if (!listings_.contains(directory))
    listings_.emplace(directory, file_system_->list_directory(root_->path / directory));
  return listings_.find(directory)->second;
}

Result<std::string> PathInspector::find_stored_path(std::string_view path) {
  const std::string parent(get_parent_path(path));
  if (!parent.empty() && !stored_directories_.contains(parent)) {
    const Result<std::string> stored_parent = find_stored_path(parent);
    RANKCAST_RETURN_IF_ERROR(stored_parent);
    stored_directories_[parent] = *stored_parent + '/';
  }
  return find_stored_name(parent, std::string(path.substr(path.rfind('/') + 1)))
      .map([&](const std::string& name) { return stored_directories_[parent] + name; });
}

Result<std::string> PathInspector::find_stored_name(const std::string& directory, const std::string& name) {
  const std::string prefix = directory.empty() ? "" : directory + '/';
  const Result<bool> has_directory = is_directory(directory);
  RANKCAST_RETURN_IF_ERROR(has_directory);
  if (!*has_directory) return name;
  const auto& names = list_names(directory);
  RANKCAST_RETURN_IF_ERROR(names);
  if (std::ranges::binary_search(*names, name)) return name;
  const auto status = get_status(prefix + name);
  RANKCAST_RETURN_IF_ERROR(status);
  if (!*status) return name;
  const auto make_key = [](const std::string& entry_name, const FileStatus& entry_status) {
    // Only an ASCII name is certain to be the one entry with its reduced spelling.
    const std::string spelling = reduce_spelling(entry_name);
    return spelling.size() == entry_name.size()
               ? NameKey{spelling, 0, 0}
               : NameKey{spelling + '/', entry_status.size_bytes, entry_status.modification_time_ns};
  };
  auto& stored_names = names_by_directory_[directory];
  for (const std::string& stored_name : std::span(*names).first(stored_names.empty() ? names->size() : 0)) {
    const auto stored_status = get_status(prefix + stored_name);
    RANKCAST_RETURN_IF_ERROR(stored_status);
    if (*stored_status) stored_names.emplace(make_key(stored_name, **stored_status), stored_name);
  }
  const auto match = stored_names.find(make_key(name, **status));
  return match == stored_names.end() ? name : match->second;
}

}  // namespace rankcast
