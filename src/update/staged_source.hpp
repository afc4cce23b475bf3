// Which publication is staged for an output, so that an offline commit can refuse one that the console knows
// to be withdrawn or replaced. Every function blocks.
#pragma once

#include "content/name.hpp"
#include "update/state_directory.hpp"

namespace rankcast {

struct StagedSource {
  ContentReference version;
  std::string requested_name;               ///< It differs from the name of the version if it is a channel.
  std::filesystem::path channel_directory;  ///< See save_channel_record().
};

/// Call it once the version is staged.
Result<> record_staged_source(FileSystem& file_system, const std::filesystem::path& output_path,
                              const StagedSource& source);

/// Returns no value if no version is staged.
std::optional<ContentReference> read_staged_version(FileSystem& file_system,
                                                    const std::filesystem::path& output_path);

/// Fails with ErrorCode::kNotFound if the console has since saved a record that moves the channel elsewhere.
Result<> check_staged_source(const StateDirectory& state);
Result<> remove_staged_source(const StateDirectory& state);

}  // namespace rankcast
