#include "packer/source_listing.hpp"

#include "content/name.hpp"
#include "packer/glob.hpp"
#include "packer/portable_names.hpp"
#include "update/plan/overridden_files.hpp"

namespace rankcast {
namespace {

tl::unexpected<Error> make_path_error(const std::filesystem::path& path, std::string_view reason) {
  return make_error(ErrorCode::kInvalidArgument, "{} {}", path.string(), reason);
}

/// A pattern without a slash matches a name at any depth. One that ends with a slash matches only
/// directories.
Result<bool> matches_pattern(FileSystem& file_system, const std::filesystem::path& root,
                             const std::string& path, std::string pattern) {
  const bool needs_directory = pattern.ends_with('/');
  if (needs_directory) pattern.pop_back();
  const bool is_anchored = pattern.find('/') != std::string::npos;
  if (pattern.starts_with("./")) pattern.erase(0, 1);
  if (pattern.starts_with('/')) pattern.erase(0, 1);
  const std::string subject = is_anchored ? path : path.substr(path.rfind('/') + 1);
  if (!matches_glob(pattern, subject)) return false;
  if (!needs_directory) return true;
  return file_system.get_link_status(root / path).map([](const std::optional<FileStatus>& status) {
    return status && status->is_directory;
  });
}

/// A pattern that silently matches less than its author expects would publish the files.
Result<> check_pattern(const std::string& pattern) {
  const char* problem = nullptr;
  if (pattern.empty() || trim_text(pattern).size() != pattern.size()) {
    problem = "is empty, or starts or ends with white space";
  } else if (pattern.find("**") != std::string::npos) {
    problem = "has **; a pattern without a slash matches at any depth, and a directory includes its entries";
  } else if (pattern.find('\\') != std::string::npos) {
    problem = "has a backslash; separate names with /, and write [*] for a literal *";
  } else if (pattern.find("[:") != std::string::npos) {
    problem = "has a character class; write a range such as [0-9]";
  } else if (const std::string path = '/' + pattern + '/'; pattern.find("//") != std::string::npos ||
                                                           path.find("/../") != std::string::npos ||
                                                           path.find("/./", 1) != std::string::npos) {
    problem = "can match no path, because it has an empty name, . or ..; write it relative to the directory";
  }
  if (problem == nullptr) return {};
  return make_error(ErrorCode::kInvalidArgument, "--exclude \"{}\" {}", pattern, problem);
}

/// Moves the excluded ones of `names`, which are the entries of the directory `prefix`, to `listing`.
Result<> remove_excluded_names(FileSystem& file_system, const std::filesystem::path& root,
                               const std::string& prefix, std::span<const std::string> patterns,
                               std::vector<std::string>& names, SourceListing& listing) {
  for (std::string& name : std::exchange(names, {})) {
    const std::string path = prefix + name;
    // The source can be an installation.
    bool is_excluded = path.starts_with(kPortableRecordsName) || path == kOverriddenDirectoryName;
    for (const std::string& pattern : patterns) {
      const Result<bool> is_match = matches_pattern(file_system, root, path, pattern);
      RANKCAST_RETURN_IF_ERROR(is_match);
      is_excluded = is_excluded || *is_match;
      if (*is_match) std::erase(listing.unmatched_patterns, pattern);
    }
    if (is_excluded) {
      listing.excluded_paths.push_back(path);
    } else {
      names.push_back(std::move(name));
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

Result<SourceListing> list_source_directory(FileSystem& file_system, const std::filesystem::path& root,
                                            std::span<const std::string> excluded_patterns) {
  for (const std::string& pattern : excluded_patterns) RANKCAST_RETURN_IF_ERROR(check_pattern(pattern));
  SourceListing listing{.unmatched_patterns = {excluded_patterns.begin(), excluded_patterns.end()}};
  std::vector<EntryDescription> entries;
  std::vector<std::string> prefixes{""};
  while (!prefixes.empty()) {
    const std::string prefix = std::move(prefixes.back());
    prefixes.pop_back();
    auto names = file_system.list_directory(root / prefix);
    RANKCAST_RETURN_IF_ERROR(names);
    RANKCAST_RETURN_IF_ERROR(
        remove_excluded_names(file_system, root, prefix, excluded_patterns, *names, listing));
    RANKCAST_RETURN_IF_ERROR(check_portable_names(root / prefix, *names));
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
  std::ranges::sort(listing.excluded_paths);
  for (const EntryDescription& entry : entries) listing.files.add_entry(entry);
  return listing;
}

}  // namespace rankcast
