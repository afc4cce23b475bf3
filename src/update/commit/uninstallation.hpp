// Removes one component from an output, without the network.
#pragma once

#include "update/state/version_records.hpp"

namespace rankcast {

/// Returns the name by which uninstall_version() selects the version: PRODUCT/COMPONENT or, without a
/// statement, the name of the version. A record of an earlier release has each possible name.
std::string get_installed_name(const Provenance& provenance);

/// Deletes what only that version lists, and restores the files that it has overridden. Returns the displaced
/// paths. The error is ErrorCode::kNotFound if `name` is not installed. It blocks, and locks the output.
Result<std::vector<std::string>> uninstall_version(FileSystem& file_system,
                                                   const std::filesystem::path& output_path,
                                                   const std::string& name);

}  // namespace rankcast
