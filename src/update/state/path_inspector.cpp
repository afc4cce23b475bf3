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
  if (!listings_.contains(parent))
    listings_.emplace(parent, file_system_->list_directory(root_->path / parent));
  const auto& names = listings_.find(parent)->second;
  RANKCAST_RETURN_IF_ERROR(names);
  if (!std::ranges::binary_search(*names, path.substr(path.rfind('/') + 1))) return false;
  return has_exact_spelling(parent);
}

}  // namespace rankcast
