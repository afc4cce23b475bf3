#include "daemon/default_state_directory.hpp"

#include <cstdlib>

#include "forwarder/revoked_node_files.hpp"
#include "io/posix_file_system.hpp"

namespace rankcast {
namespace {

/// A directory that has become read-only still has the revocations. For a missing one, the nearest existing
/// ancestor decides.
bool is_directory_usable(std::filesystem::path path) {
  std::error_code error;
  if (std::filesystem::is_directory(path / kRevokedNodesDirectory, error)) return true;
  while (!std::filesystem::exists(path, error) && path.has_relative_path()) path = path.parent_path();
  return std::filesystem::is_directory(path, error) && PosixFileSystem().is_directory_writable(path);
}

}  // namespace

std::optional<std::filesystem::path> find_default_state_directory() {
  for (const auto& [variable, suffix] :
       {std::pair("STATE_DIRECTORY", ""), std::pair("XDG_STATE_HOME", "/rankcast-router"),
        std::pair("HOME", "/.local/state/rankcast-router")}) {
    const char* value = ::secure_getenv(variable);
    if (value == nullptr || *value != '/') continue;
    std::string directory = value;
    if (*suffix == '\0')
      directory.resize(std::min(directory.find(':'), directory.size()));  // systemd gives a list.
    if (is_directory_usable(directory + suffix)) return directory + suffix;
  }
  return std::nullopt;
}

}  // namespace rankcast
