#include "store/restore_detector.hpp"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "base/serialization.hpp"
#include "content/name.hpp"
#include "store/store_paths.hpp"

namespace rankcast {
namespace {

/// The status file has the change time of a marker that was just created.
constexpr int64_t kMaxMarkerCreationTimeNs = 1'000'000'000;

struct Marker {
  int64_t serial_number = 0;
  int64_t record_count = 0;
  uint64_t record_digest = 0;  ///< 0 before release 0.6.0.
  auto operator<=>(const Marker&) const = default;
};

Marker find_newest_marker(const std::vector<std::string>& file_names) {
  Marker newest;
  for (const std::string& file_name : file_names) {
    Marker marker;
    if (std::sscanf(file_name.c_str(), "%*64[0-9a-f]-%18" SCNd64 "-%18" SCNd64 "-%16" SCNx64,
                    &marker.serial_number, &marker.record_count, &marker.record_digest) >= 2)
      newest = std::max(newest, marker);
  }
  return newest;
}

}  // namespace

Result<int64_t> RestoreDetector::load_fingerprint(const Digest& new_fingerprint, size_t record_count,
                                                  uint64_t record_digest) {
  RANKCAST_RETURN_IF_ERROR(file_system_->create_directories(directory_));
  const auto file_names = file_system_->list_directory(directory_);
  RANKCAST_RETURN_IF_ERROR(file_names);
  bool has_original = false;
  bool has_copy = false;
  is_untouched_ = true;
  for (const std::string& file_name : *file_names) {
    // A power loss can leave either file of a pair.
    const std::string marker_name = std::filesystem::path(file_name).stem();
    if (marker_name == file_name || !std::ranges::binary_search(*file_names, marker_name)) continue;
    const Result<ContentId> digest = parse_content_id(marker_name.substr(0, 2 * kDigestBytes));
    is_untouched_ &= get_status_file_name(marker_name) == file_name;
    const bool is_original = digest && (!has_original || digest->bytes == fingerprint_) &&
                             (is_untouched_ || is_original_inode(file_name));
    (is_original ? has_original : has_copy) = true;
    if (is_original) fingerprint_ = digest->bytes;
  }
  const Marker newest = find_newest_marker(*file_names);
  const int64_t record_count_change = static_cast<int64_t>(record_count) - newest.record_count;
  has_current_digest_ = newest.record_digest == record_digest;
  is_untouched_ = is_untouched_ && !has_restored_file(get_record_directory(directory_.parent_path())) &&
                  !has_restored_file(get_mirror_directory(directory_.parent_path()));
  is_intact_ =
      has_original && !has_copy && record_count_change >= 0 && (is_untouched_ || has_current_digest_);
  if (!is_intact_) fingerprint_ = new_fingerprint;
  return record_count_change;
}

bool RestoreDetector::is_original_inode(const std::string& status_file_name) const {
  const std::filesystem::path path = directory_ / std::filesystem::path(status_file_name).stem();
  uint64_t inode_number = 0;
  int64_t creation_time_ns = 0;
  if (std::sscanf(status_file_name.c_str(), "%*[^.].%20" SCNu64 "-%19" SCNd64, &inode_number,
                  &creation_time_ns) != 2)
    return false;
  const auto status = file_system_->get_status(path).value_or(std::nullopt);
  const std::optional<int64_t> birth_time_ns = file_system_->get_birth_time_ns(path);
  // A backup of hard links has the original inodes, but in a later directory. See also remove_files().
  return status && status->file_id.second == inode_number && status->size_bytes == 0 && birth_time_ns &&
         *birth_time_ns <= creation_time_ns &&
         creation_time_ns <= *birth_time_ns + kMaxMarkerCreationTimeNs &&
         file_system_->get_birth_time_ns(directory_).value_or(INT64_MAX) <= *birth_time_ns;
}

uint64_t RestoreDetector::compute_record_digest(const std::string& file_name) const {
  uint64_t digest = 0;
  for (const std::filesystem::path& directory :
       {get_record_directory(directory_.parent_path()), get_mirror_directory(directory_.parent_path())}) {
    if (const auto status = file_system_->get_status(directory / file_name).value_or(std::nullopt)) {
      const std::string version = fmt::format("{} {}", file_name, status->modification_time_ns);
      digest += load_big_endian(compute_sha256(as_byte_span(version)).data(), sizeof(digest));
    }
  }
  return digest;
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

Result<> RestoreDetector::replace_marker(int64_t record_count_change, uint64_t record_digest) const {
  const auto old_names = file_system_->list_directory(directory_);
  RANKCAST_RETURN_IF_ERROR(old_names);
  const Marker newest = find_newest_marker(*old_names);
  const std::string marker_name =
      fmt::format("{}-{}-{}-{:016x}", format_hex(fingerprint_), newest.serial_number + 1,
                  std::max<int64_t>(0, newest.record_count + record_count_change), record_digest);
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
  for (const std::string& file_name : file_names) {
    const std::filesystem::path path = directory_ / file_name;
    const auto status = file_system_->get_status(path).value_or(std::nullopt);
    const auto linked_file = status && status->link_count > 1
                                 ? file_system_->open_file(path, OpenMode::kReadWrite).value_or(nullptr)
                                 : nullptr;
    RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(path));
    // The size shows that the marker is outdated if its other link is restored.
    if (linked_file) std::ignore = linked_file->set_size(1);
  }
  return {};
}

}  // namespace rankcast
