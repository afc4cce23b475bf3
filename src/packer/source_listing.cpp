#include "packer/source_listing.hpp"

#include <utf8proc.h>

#include <map>

namespace rankcast {
namespace {

/// Returns the form in which a file system that ignores case and Unicode normalization compares `name`, or
/// nullopt unless `name` is UTF-8 without control characters.
std::optional<std::string> fold_file_name(const std::string& name) {
  if (std::ranges::any_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; }))
    return std::nullopt;
  uint8_t* folded = nullptr;
  const auto options = static_cast<utf8proc_option_t>(UTF8PROC_CASEFOLD | UTF8PROC_DECOMPOSE);
  const auto size_bytes = utf8proc_map(as_byte_span(name).data(), std::ssize(name), &folded, options);
  const std::unique_ptr<uint8_t, void (*)(void*)> owner(folded, std::free);
  if (size_bytes < 0) return std::nullopt;
  return std::string(as_string_view({folded, static_cast<size_t>(size_bytes)}));
}

tl::unexpected<Error> make_path_error(const std::filesystem::path& path, std::string_view reason) {
  return make_error(ErrorCode::kInvalidArgument, "{} {}", path.string(), reason);
}

Result<> check_file_names(const std::filesystem::path& directory, const std::vector<std::string>& names) {
  std::map<std::string, std::string_view> folded_names;
  for (const std::string& name : names) {
    const std::optional<std::string> folded_name = fold_file_name(name);
    if (!folded_name) {
      std::string printable_name = name;
      std::ranges::replace_if(
          printable_name, [](unsigned char byte) { return std::isprint(byte) == 0; }, '?');
      return make_path_error(directory / printable_name,
                             "must have a name in UTF-8 without control characters");
    }
    if (const auto [other, is_new] = folded_names.emplace(*folded_name, name); !is_new) {
      return make_path_error(directory / name,
                             fmt::format("and {} would collide on a case-insensitive file system",
                                         (directory / other->second).string()));
    }
  }
  return {};
}

Result<EntryDescription> read_source_entry(FileSystem& file_system, const std::filesystem::path& root,
                                           std::string path) {
  const std::filesystem::path full_path = root / path;
  if (!is_valid_entry_path(path)) {
    return make_path_error(
        full_path, fmt::format("must have a relative path of at most {} bytes that does not start with {}",
                               kMaxEntryPathBytes, kReservedPathPrefix));
  }
  const auto status = file_system.get_link_status(full_path);
  RANKCAST_RETURN_IF_ERROR(status);
  EntryDescription entry{.path = std::move(path), .type = get_entry_type(status->value_or(FileStatus()))};
  if (entry.type == EntryType::kSpecial) {
    return make_error(ErrorCode::kIo, "{} is not a regular file, a directory or a symbolic link",
                      full_path.string());
  }
  if (is_file_type(entry.type)) entry.size_bytes = (*status)->size_bytes;
  if (entry.type == EntryType::kLink) {
    const Result<std::string> target = file_system.read_link(full_path);
    RANKCAST_RETURN_IF_ERROR(target);
    entry.link_target = *target;
  }
  return entry;
}

}  // namespace

Result<FileTable> list_source_directory(FileSystem& file_system, const std::filesystem::path& root) {
  std::vector<EntryDescription> entries;
  std::vector<std::string> prefixes{""};
  while (!prefixes.empty()) {
    const std::string prefix = std::move(prefixes.back());
    prefixes.pop_back();
    const auto names = file_system.list_directory(root / prefix);
    RANKCAST_RETURN_IF_ERROR(names);
    RANKCAST_RETURN_IF_ERROR(check_file_names(root / prefix, *names));
    for (const std::string& name : *names) {
      Result<EntryDescription> entry = read_source_entry(file_system, root, prefix + name);
      RANKCAST_RETURN_IF_ERROR(entry);
      if (entry->type == EntryType::kDirectory) prefixes.push_back(entry->path + '/');
      entries.push_back(std::move(*entry));
    }
    if (entries.size() > kMaxEntryCount) {
      return make_path_error(root, fmt::format("has more than {} entries", kMaxEntryCount));
    }
  }
  std::ranges::sort(entries, {}, &EntryDescription::path);
  FileTable table;
  for (const EntryDescription& entry : entries) table.add_entry(entry);
  return table;
}

}  // namespace rankcast
