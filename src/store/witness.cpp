#include "store/witness.hpp"

#include <sys/sysmacros.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/log.hpp"
#include "store/store_paths.hpp"

namespace rankcast {
namespace {

std::string compute_hex_digest(const std::string& text) {
  return format_hex(compute_sha256(as_byte_span(text))).substr(0, kDigestBytes);
}

/// A target has the form DIRECTORY-FINGERPRINT-SERIAL_NUMBER-RUN-[MOUNT-]PROOF.
std::string make_directory_prefix(const MarkerPosition& position) {
  return compute_hex_digest(position.directory) + '-';
}

std::string make_fingerprint_field(const MarkerPosition& position) {
  return compute_hex_digest(format_hex(position.fingerprint)) + '-';
}

}  // namespace

std::string get_mount_identity(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto get_file_id = [&](const std::filesystem::path& path) {
    return file_system.get_status(path).value_or(std::nullopt).value_or(FileStatus{}).file_id;
  };
  const uint64_t device = get_file_id(directory / ".").first;
  const std::filesystem::path device_path =
      file_system.read_link(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device))).value_or("");
  std::string identity = std::to_string(device);
  if (device_path.empty()) return identity;
  // Each driver creates this directory, with a new inode number, when it reads the superblock.
  for (const char* driver_path : {"/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/f2fs"})
    identity += fmt::format("-{}", get_file_id(driver_path / device_path.filename()).second);
  return identity;
}

WitnessRemover::~WitnessRemover() {
  using std::filesystem::directory_iterator;
  std::error_code error;
  std::set<std::string> prefixes;
  for (directory_iterator store(parent_directory_, error); store != directory_iterator();
       store.increment(error))
    prefixes.insert(make_directory_prefix({get_fingerprint_directory(store->path()).lexically_normal()}));
  for (directory_iterator link(kWitnessDirectory, error); link != directory_iterator();
       link.increment(error)) {
    const std::string target = std::filesystem::read_symlink(*link, error);
    if (prefixes.contains(target.substr(0, target.find('-') + 1))) std::filesystem::remove(*link, error);
  }
}

Witness::Witness(FileSystem& file_system, std::string path_prefix, const Digest& run_id,
                 const std::string& mount_identity)
    : file_system_(&file_system),
      path_prefix_(std::move(path_prefix)),
      run_id_(compute_hex_digest("run " + format_hex(run_id))),
      mount_field_(compute_hex_digest(mount_identity) + '-') {
  for (size_t index = 0; index < kLinkCount; ++index)
    targets_.at(index) = file_system.read_link(get_link_path(index)).value_or("");
}

WitnessProof Witness::find_proof(const std::string& marker_file_name) const {
  for (size_t index = 0; index < kLinkCount; ++index) {
    const std::string proof = compute_proof(index, marker_file_name);
    if (targets_.at(index).ends_with(mount_field_ + proof)) return WitnessProof::kComplete;
    if (targets_.at(index).ends_with(proof)) return WitnessProof::kRemounted;
  }
  return WitnessProof::kNone;
}

bool Witness::has_later_marker(const MarkerPosition& position) const {
  const std::string field = make_fingerprint_field(position);
  bool has_own_fingerprint = false;
  bool has_own_directory = false;
  for (const std::string& target : targets_) {
    has_own_directory |= target.starts_with(make_directory_prefix(position));
    const size_t offset = target.find(field);
    if (offset == std::string::npos) continue;
    has_own_fingerprint = true;
    int64_t serial_number = 0;
    std::from_chars(target.data() + offset + field.size(), target.data() + target.size(), serial_number);
    if (serial_number > position.serial_number) return true;
  }
  return has_own_directory && !has_own_fingerprint;
}

void Witness::write_link(const MarkerPosition& position) {
  Result<> result;
  for (size_t index = 0; index < kLinkCount; ++index) {
    const std::string target =
        fmt::format("{}{}{}-{}-{}{}", make_directory_prefix(position), make_fingerprint_field(position),
                    position.serial_number, run_id_, proof_ == WitnessProof::kComplete ? mount_field_ : "",
                    proof_ != WitnessProof::kNone ? compute_proof(index, position.file_name) : "");
    result = replace_link(index, target);
    if (!result) continue;
    targets_.at(index) = target;
    has_failed_ = false;
    return;
  }
  for (size_t index = 0; index < kLinkCount; ++index) {
    if (file_system_->remove_file(get_link_path(index))) targets_.at(index).clear();
  }
  if (!std::exchange(has_failed_, true)) {
    log_message(LogLevel::kWarning,
                "cannot write the witness of the store, so a restart catches up like a reboot: {}",
                result.error().message);
  }
}

std::string Witness::get_link_path(size_t link_index) const {
  return link_index == 0 ? path_prefix_ : fmt::format("{}-{}", path_prefix_, link_index);
}

std::string Witness::compute_proof(size_t link_index, const std::string& marker_file_name) const {
  std::string text = marker_file_name;
  for (size_t index = 0; index < kLinkCount; ++index)
    text += '/' + (index == link_index ? "" : targets_.at(index));
  return compute_hex_digest(text);
}

Result<> Witness::replace_link(size_t link_index, const std::string& target) const {
  const std::string temporary_path = get_link_path(link_index) + ".new";
  RANKCAST_RETURN_IF_ERROR(file_system_->remove_file(temporary_path));
  RANKCAST_RETURN_IF_ERROR(file_system_->create_link(temporary_path, target));
  const Result<> result = file_system_->rename_file(temporary_path, get_link_path(link_index));
  if (!result) std::ignore = file_system_->remove_file(temporary_path);
  return result;
}

}  // namespace rankcast
