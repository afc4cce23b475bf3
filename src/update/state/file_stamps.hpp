// Records the modification time with which each installed file was verified. Every function blocks.
//
// A stamp is a hash of a path, its content and that time. An outdated stamp thus matches no file, and a
// missing one only makes a fetch read the file before its download, so errors are ignored.
#pragma once

#include "base/file_times.hpp"
#include "update/state/provenance.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {

using FileStamp = uint64_t;

/// Each list is in ascending order.
struct FileStamps {
  std::vector<FileStamp> installed;  ///< Of the last commit of each component.
  std::vector<FileStamp> recent;     ///< Of a PrereleaseCheck that has not expired.
};

FileStamp compute_file_stamp(const FileTable& files, const TreeEntry& entry, int64_t modification_time_ns);

/// For FileStamps::recent. It includes the change time, because no read follows that would find a restored
/// time.
FileStamp compute_recent_stamp(const FileTable& files, const TreeEntry& entry, const FileTimes& times);

/// It needs no lock.
FileStamps read_file_stamps(FileSystem& file_system, const std::filesystem::path& output_path);

/// Replaces FileStamps::recent, from now until `expiry_time_ns` of FileSystem::get_clock_time_ns(). It needs
/// no lock.
void write_recent_stamps(FileSystem& file_system, const std::filesystem::path& output_path,
                         int64_t expiry_time_ns, std::span<const FileStamp> stamps);

/// Replaces the stamps of the component of `provenance`.
void write_file_stamps(const StateDirectory& state, const Provenance& provenance,
                       std::span<const FileStamp> stamps);

void remove_file_stamps(const StateDirectory& state);

}  // namespace rankcast
