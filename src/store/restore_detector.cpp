#include "store/restore_detector.hpp"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "content/name.hpp"
#include "store/store_paths.hpp"

namespace rankcast {
namespace {

struct Marker {
  int64_t serial_number = 0;
  int64_t record_count = 0;
  auto operator<=>(const Marker&) const = default;
};

Marker find_newest_marker(const std::vector<std::string>& file_names) {
  Marker newest;
  for (const std::string& file_name : file_names) {
    Marker marker;
    if (std::sscanf(file_name.c_str(), "%*64[0-9a-f]-%18" SCNd64 "-%18" SCNd64, &marker.serial_number,
                    &marker.record_count) == 2)
      newest = std::max(newest, marker);
  }
  return newest;
}

}  // namespace

Result<int64_t> RestoreDetector::load_fingerprint(const Digest& new_fingerprint, size_t record_count) {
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
  const int64_t record_count_change =
      static_cast<int64_t>(record_count) - find_newest_marker(*file_names).record_count;
  is_intact_ = has_original && !has_copy && record_count_change >= 0 &&
               !has_restored_file(get_record_directory(directory_.parent_path())) &&
               !has_restored_file(get_mirror_directory(directory_.parent_path()));
  if (!is_intact_) fingerprint_ = new_fingerprint;
  return record_count_change;
}

bool RestoreDetector::has_restored_file(const std::filesystem::path& directory) const {
  const auto list_statuses = [this](const std::filesystem::path& path) {
    std::vector<FileStatus> statuses;
    for (const std::string& file_name :
         file_system_->list_directory(path).value_or(std::vector<std::string>())) {
      if (const auto status = file_system_->get_status(path / file_name).value_or(std::nullopt))
        statuses.push_back(*status);
    }
    return statuses;
  };
  int64_t marker_time_ns = 0;
  for (const FileStatus& status : list_statuses(directory_))
    marker_time_ns = std::max(marker_time_ns, status.change_time_ns);
  return std::ranges::any_of(list_statuses(directory), [&](const FileStatus& status) {
    return status.change_time_ns > marker_time_ns && status.modification_time_ns < marker_time_ns;
  });
}

Result<> RestoreDetector::replace_marker(int64_t record_count_change) const {
  const auto old_names = file_system_->list_directory(directory_);
  RANKCAST_RETURN_IF_ERROR(old_names);
  const Marker newest = find_newest_marker(*old_names);
  const std::string marker_name =
      fmt::format("{}-{}-{}", format_hex(fingerprint_), newest.serial_number + 1,
                  std::max<int64_t>(0, newest.record_count + record_count_change));
  if (const Result<> result = create_marker(marker_name); !result) {
    // A repeat must not add `record_count_change` to the count of this marker.
    std::ignore = file_system_->remove_file(directory_ / marker_name);
    return result;
  }
  // The previous marker stays until then, so a process that is killed in between still matches its witness.
  update_witness();
  return remove_files(*old_names);
}

WitnessProof RestoreDetector::load_witness(const std::filesystem::path& witness_path,
                                           const Digest& new_fingerprint) {
  witness_ = std::make_shared<Witness>(*file_system_, witness_path.string(), new_fingerprint,
                                       get_mount_identity(*file_system_, directory_));
  const auto file_names = file_system_->list_directory(directory_);
  if (is_intact_ && file_names && witness_->has_later_marker(get_position(*file_names))) {
    // The link stays until the new fingerprint is stored, so that a restart detects the same.
    is_intact_ = false;
    fingerprint_ = new_fingerprint;
    return WitnessProof::kNone;
  }
  WitnessProof proof = WitnessProof::kNone;
  if (is_intact_ && file_names) {
    for (const std::string& file_name : *file_names) proof = std::max(proof, witness_->find_proof(file_name));
  }
  witness_->set_proof(proof);
  update_witness();
  return proof;
}

void RestoreDetector::create_witness() const {
  if (witness_) witness_->set_proof(WitnessProof::kComplete);
  update_witness();
}

void RestoreDetector::update_witness() const {
  if (witness_)
    witness_->write_link(
        get_position(file_system_->list_directory(directory_).value_or(std::vector<std::string>())));
}

MarkerPosition RestoreDetector::get_position(const std::vector<std::string>& file_names) const {
  std::error_code error;
  const std::string directory = std::filesystem::absolute(directory_, error).lexically_normal().string();
  if (file_names.empty()) return {.directory = directory, .fingerprint = fingerprint_};
  const auto get_order = [](const std::string& file_name) {
    return std::pair(find_newest_marker({file_name}), file_name);
  };
  return {directory, fingerprint_, find_newest_marker(file_names).serial_number,
          std::ranges::max(file_names, {}, get_order)};
}

Result<> RestoreDetector::remove_markers() const {
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  return file_system_->list_directory(directory_).and_then([this](const auto& names) {
    return remove_files(names);
  });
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
