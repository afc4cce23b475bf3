// Records the modification time with which each installed file was verified. Every function blocks.
//
// A stamp is a hash of a path, its content and that time. An outdated stamp thus matches no file, and a
// missing one only makes a fetch read the file before its download, so errors are ignored.
#pragma once

#include "update/state/provenance.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {

using FileStamp = uint64_t;

FileStamp compute_file_stamp(const FileTable& files, const TreeEntry& entry, int64_t modification_time_ns);

/// Returns the stamps of all components in ascending order. It needs no lock.
std::vector<FileStamp> read_file_stamps(FileSystem& file_system, const std::filesystem::path& output_path);

/// Replaces the stamps of the component of `provenance`.
void write_file_stamps(const StateDirectory& state, const Provenance& provenance,
                       std::span<const FileStamp> stamps);

void remove_file_stamps(const StateDirectory& state);

}  // namespace rankcast
