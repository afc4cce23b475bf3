#include "update/scan/file_system_probes.hpp"

#include <cctype>

namespace rankcast {
namespace {

constexpr std::string_view kProbeName = "probe";

/// eCryptfs has the lowest limit, 143 bytes.
constexpr size_t kMaxPortableNameBytes = 128;

Result<> create_probe_file(FileSystem& file_system, const std::filesystem::path& path) {
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, path));
  return file_system.open_replacement_file(path, OpenMode::kReadWriteOrCreate, {}).map([](const auto&) {});
}

/// Calls `probe` while `directory` exists.
Result<> run_in_probe_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                const std::function<Result<>()>& probe) {
  RANKCAST_RETURN_IF_ERROR(remove_recursively(file_system, directory));
  RANKCAST_RETURN_IF_ERROR(file_system.create_directories(directory));
  Result<> result = probe();
  std::ignore = remove_recursively(file_system, directory);
  return result;
}

Result<bool> toggle_executable_bit(File& file) {
  for (const bool is_executable : {true, false}) {
    const auto status = file.set_executable(is_executable).and_then([&] { return file.get_status(); });
    RANKCAST_RETURN_IF_ERROR(status);
    if (status->is_executable != is_executable) return false;
  }
  return true;
}

}  // namespace

Result<bool> probe_file_modes(FileSystem& file_system, const StagingLocation& location) {
  const std::filesystem::path path = location.get_path("mode-probe");
  // The mode of another user's earlier probe could not be changed.
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(path));
  Result<bool> has_modes = file_system.open_replacement_file(path, OpenMode::kReadWriteOrCreate, {})
                               .and_then([](const auto& file) { return toggle_executable_bit(*file); });
  std::ignore = file_system.remove_file(path);
  return has_modes;
}

Result<> probe_rename(FileSystem& file_system, const StagingLocation& source,
                      const StagingLocation& destination) {
  const std::filesystem::path source_path = source.get_path(kProbeName);
  const std::filesystem::path destination_path = destination.get_path("renamed-probe");
  RANKCAST_RETURN_IF_ERROR(create_probe_file(file_system, source_path));
  Result<> result = file_system.rename_file(source_path, destination_path).and_then([&] {
    return file_system.rename_file(destination_path, source_path);
  });
  if (!result) std::ignore = file_system.remove_file(destination_path);
  std::ignore = file_system.remove_file(source_path);
  return result;
}

Result<> probe_rename_to_subdirectory(FileSystem& file_system, const StagingLocation& location) {
  const StagingLocation subdirectory{location.get_path("directory-probe")};
  return run_in_probe_directory(file_system, subdirectory.directory,
                                [&] { return probe_rename(file_system, location, subdirectory); });
}

Result<> probe_link(FileSystem& file_system, const StagingLocation& location, const TreeEntry& link) {
  const std::filesystem::path path = location.get_path("link-probe");
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(path));
  if (const Result<> result = file_system.create_link(path, link.link_target); !result) {
    return make_error(ErrorCode::kIo,
                      "the file system of the output does not accept the symbolic link {}: {}",
                      link.get_path(), result.error().message);
  }
  return file_system.remove_file(path);
}

bool needs_name_probe(std::string_view name) {
  const auto is_portable = [](char character) {
    return character >= ' ' && character <= '~' &&
           std::string_view(R"("*:<>?\|)").find(character) == std::string_view::npos;
  };
  std::string stem(name.substr(0, name.find('.')));
  std::ranges::transform(stem, stem.begin(), [](unsigned char byte) { return std::tolower(byte); });
  constexpr std::array kDevicePrefixes{"aux", "com", "con", "lpt", "nul", "prn"};
  return name.size() > kMaxPortableNameBytes || !std::ranges::all_of(name, is_portable) ||
         name.ends_with('.') || name.ends_with(' ') ||
         (stem.size() <= 4 && std::ranges::count(kDevicePrefixes, stem.substr(0, 3)) > 0);
}

Result<> probe_names(FileSystem& file_system, const StagingLocation& location,
                     std::span<const std::string> paths) {
  const std::filesystem::path directory = location.get_path("name-probe");
  return run_in_probe_directory(file_system, directory, [&]() -> Result<> {
    for (const std::string& path : paths) {
      const std::filesystem::path probe_path = directory / path.substr(path.rfind('/') + 1);
      if (const Result<> result = create_probe_file(file_system, probe_path); !result) {
        return make_error(ErrorCode::kIo, "the file system of the output does not accept the name of {}: {}",
                          path, result.error().message);
      }
      RANKCAST_RETURN_IF_ERROR(file_system.remove_file(probe_path));
    }
    return {};
  });
}

}  // namespace rankcast
