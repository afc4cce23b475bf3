#include "store/restore_detector.hpp"

#include <algorithm>

#include "content/name.hpp"

namespace rankcast {

Result<> RestoreDetector::load_fingerprint(const Digest& new_fingerprint) {
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  const auto file_names = file_system_->list_directory(directory_);
  RANKCAST_RETURN_IF_ERROR(file_names);
  bool has_original = false;
  bool has_copy = false;
  for (const std::string& file_name : *file_names) {
    // A power loss can leave either file of a pair.
    const std::string marker_name = std::filesystem::path(file_name).stem();
    if (marker_name == file_name || !std::ranges::binary_search(*file_names, marker_name)) continue;
    const Result<ContentId> digest = parse_content_id(marker_name.substr(0, 2 * kDigestBytes));
    const bool is_original = digest && (!has_original || digest->bytes == fingerprint_) &&
                             get_status_file_name(marker_name) == file_name;
    (is_original ? has_original : has_copy) = true;
    if (is_original) fingerprint_ = digest->bytes;
  }
  if (has_original && !has_copy) return {};
  fingerprint_ = new_fingerprint;
  return replace_marker();
}

Result<> RestoreDetector::replace_marker() const {
  const auto old_names = file_system_->list_directory(directory_);
  RANKCAST_RETURN_IF_ERROR(old_names);
  uint64_t serial_number = 0;
  for (const std::string& name : *old_names)
    serial_number = std::max<uint64_t>(serial_number,
                                       std::strtoull(name.substr(name.find('-') + 1).c_str(), nullptr, 10));
  const std::string marker_name = fmt::format("{}-{}", format_hex(fingerprint_), serial_number + 1);
  if (create_marker(marker_name)) return remove_files(*old_names);
  // The disk may have no free inode. A crash before the second attempt only makes the store look restored.
  RANKCAST_RETURN_IF_ERROR(remove_files(*old_names));
  return create_marker(marker_name);
}

Result<std::string> RestoreDetector::get_status_file_name(const std::string& marker_name) const {
  return file_system_->open_file(directory_ / marker_name, OpenMode::kRead)
      .and_then([](const std::shared_ptr<File>& file) { return file->get_status(); })
      .map([&](const FileStatus& status) {
        // The device number is left out, because it can change at a reboot.
        return fmt::format("{}.{}-{}", marker_name, status.file_id.second, status.change_time_ns);
      });
}

Result<> RestoreDetector::create_marker(const std::string& marker_name) const {
  RANKCAST_RETURN_IF_ERROR(file_system_->open_file(directory_ / marker_name, OpenMode::kReadWriteOrCreate));
  const Result<std::string> status_file_name = get_status_file_name(marker_name);
  RANKCAST_RETURN_IF_ERROR(status_file_name);
  RANKCAST_RETURN_IF_ERROR(
      file_system_->open_file(directory_ / *status_file_name, OpenMode::kReadWriteOrCreate));
  return file_system_->sync_directory(directory_);
}

Result<> RestoreDetector::remove_files(const std::vector<std::string>& file_names) const {
  for (const std::string& file_name : file_names)
    RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(directory_ / file_name));
  return {};
}

}  // namespace rankcast
