// A link outside the store that names the store's latest marker, and does not survive a reboot. It shows
// after a restart of the process whether the store has returned to a snapshot.
//
// A run cannot replace the link of another user, so a store has several link paths. Each run writes the first
// one that it can, and its proof covers the targets of all others. Any later run thus invalidates it.
// A run of release 968c958 or on another host writes no link, so a link also names the mount of the
// store's file system, which the restore of a device must interrupt.
#pragma once

#include "base/digest.hpp"
#include "base/file_system.hpp"

namespace rankcast {

inline constexpr const char* kWitnessDirectory = "/dev/shm";

struct MarkerPosition {
  std::string directory;  ///< Copies of a store share their links, and have different absolute paths.
  Digest fingerprint{};
  int64_t serial_number = 0;
  std::string file_name;
};

/// Returns a text that changes when the ext4, XFS or F2FS file system of `directory` is unmounted and mounted
/// again, but not in a new mount namespace. For other file systems, it has only the device number.
std::string get_mount_identity(FileSystem& file_system, const std::filesystem::path& directory);

/// Removes the links of a temporary network, whose stores are the subdirectories of `parent_directory`. It
/// must outlive the origins. It ignores errors, because a reboot removes the links too.
class WitnessRemover {
 public:
  explicit WitnessRemover(const std::filesystem::path& parent_directory)
      : parent_directory_(std::filesystem::absolute(parent_directory)) {}
  WitnessRemover(const WitnessRemover&) = delete;
  WitnessRemover& operator=(const WitnessRemover&) = delete;
  ~WitnessRemover();

 private:
  std::filesystem::path parent_directory_;
};

enum class WitnessProof : uint8_t {
  kNone,
  kRemounted,  ///< It holds unless a run that writes no link has used the store.
  kComplete,
};

class Witness {
 public:
  /// Reads the links whose paths start with `path_prefix`. `run_id` must differ for each run.
  Witness(FileSystem& file_system, std::string path_prefix, const Digest& run_id,
          const std::string& mount_identity);

  /// Returns whether the last run had caught up, and left the store at `marker_file_name`.
  [[nodiscard]] WitnessProof find_proof(const std::string& marker_file_name) const;

  /// Returns whether an earlier run has written a later marker than `position`, or all runs in its directory
  /// have had another fingerprint.
  [[nodiscard]] bool has_later_marker(const MarkerPosition& position) const;

  /// Makes later writes include `proof`.
  void set_proof(WitnessProof proof) { proof_ = proof; }

  /// Replaces a link atomically. After a failure, the next start only needs more origins to catch up.
  void write_link(const MarkerPosition& position);

 private:
  /// Each user that runs the origin between two reboots occupies one.
  static constexpr size_t kLinkCount = 8;

  [[nodiscard]] std::string get_link_path(size_t link_index) const;
  [[nodiscard]] std::string compute_proof(size_t link_index, const std::string& marker_file_name) const;
  [[nodiscard]] Result<> replace_link(size_t link_index, const std::string& target) const;

  FileSystem* file_system_;
  std::string path_prefix_;
  std::string run_id_;
  std::string mount_field_;
  std::array<std::string, kLinkCount> targets_;  ///< Empty for a missing link.
  WitnessProof proof_ = WitnessProof::kNone;
  bool has_failed_ = false;
};

}  // namespace rankcast
