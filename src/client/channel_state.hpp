// Keeps the newest record of a channel between runs, so that no later fetch accepts an older one.
// The functions block. Several processes can use one directory at once.
#pragma once

#include "base/file_system.hpp"
#include "content/name_record.hpp"

namespace rankcast {

/// Returns the saved records of `name`, whose keys need not be trusted. It skips damaged and unreadable
/// files.
Result<std::vector<NameRecord>> load_channel_records(FileSystem& file_system,
                                                     const std::filesystem::path& directory,
                                                     const std::string& name);

/// Returns those of all `directories`. An empty `name` selects every name.
Result<std::vector<NameRecord>> load_all_channel_records(FileSystem& file_system,
                                                         std::span<const std::filesystem::path> directories,
                                                         const std::string& name);

/// Like load_all_channel_records(), but fails if the newest record is damaged or unreadable.
Result<std::vector<NameRecord>> load_intact_channel_records(
    FileSystem& file_system, std::span<const std::filesystem::path> directories, const std::string& name);

/// Returns the targets that `name` had when this release, or an earlier one, first replaced its record.
std::vector<ContentReference> load_earlier_channel_targets(FileSystem& file_system,
                                                           const std::filesystem::path& directory,
                                                           const std::string& name);

/// Makes `record` durable, and removes the earlier records that the same key has signed. Those of other keys
/// can belong to another network. The error is ErrorCode::kUnavailable if a damaged record is newer.
Result<> save_channel_record(FileSystem& file_system, const std::filesystem::path& directory,
                             const NameRecord& record);

}  // namespace rankcast
