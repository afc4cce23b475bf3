// Which version a single file has, and which channels have led to it. The record is beside the channel
// records, and only LaterVersionSearch reads it, which compares the file with that version. Every function
// blocks.
#pragma once

#include <set>

#include "base/file_system.hpp"

namespace rankcast {

struct InstalledFile {
  std::string version_name;
  std::set<std::string> channels;
};

/// The name is empty if the record is missing or damaged.
Result<InstalledFile> read_installed_file(FileSystem& file_system,
                                          const std::filesystem::path& channel_directory,
                                          const std::filesystem::path& output_path);

/// It has no effect on a console that has never fetched a channel. After an error, the saved targets of the
/// channels stand for the record.
void record_installed_file(FileSystem& file_system, const std::filesystem::path& channel_directory,
                           const std::filesystem::path& output_path, const std::string& version_name,
                           const std::string& requested_name);

}  // namespace rankcast
