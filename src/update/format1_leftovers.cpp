#include "update/format1_leftovers.hpp"

#include "base/whole_files.hpp"
#include "update/path_inspector.hpp"

namespace rankcast {
namespace {

/// The file has the version 1, the paths, and the SHA-256 of both.
PathList parse_format1_paths(ByteSpan bytes) {
  if (bytes.size() <= kDigestBytes || bytes.front() != 1) return {};
  const ByteSpan contents = bytes.first(bytes.size() - kDigestBytes);
  if (!std::ranges::equal(compute_sha256(contents), bytes.last(kDigestBytes))) return {};
  PathList paths;
  ByteReader reader(contents.subspan(1));
  while (reader.is_valid() && reader.get_remaining_size() > 0) paths.insert(reader.read_string());
  std::erase_if(paths, std::not_fn(is_valid_entry_path));
  return paths;
}

/// A file system can ignore case, so the paths are in lower case.
PathList list_recorded_paths(const InstalledProducts& products, const TreeIndex& index) {
  PathList paths;
  const auto add_paths = [&](const FileTable& files) {
    for (const TreeEntry& entry : files.get_entries()) paths.insert(convert_to_lower_case(entry.get_path()));
  };
  add_paths(index.files);
  add_paths(products.own_product->files);
  for (const ProductRecord& record : products.merged_products) add_paths(record.files);
  for (const ProductRecord& record : products.other_products) add_paths(record.files);
  return paths;
}

}  // namespace

Result<> plan_format1_leftovers(const StateDirectory& state, const InstalledProducts& products,
                                const TreeIndex& index, CommitPlan& plan) {
  if (!plan.has_mixed_versions || !products.own_product ||
      !products.own_product->keys.contains(kUnknownProductKey))
    return {};
  FileSystem& file_system = state.get_file_system();
  const Bytes bytes = read_whole_file(file_system, state.get_path() / kFormat1PathListName).value_or(Bytes());
  const PathList recorded_paths = list_recorded_paths(products, index);
  PathInspector inspector(file_system, plan.root);
  for (const std::string& path : parse_format1_paths(bytes)) {
    const bool is_ascii = std::ranges::all_of(path, [](unsigned char byte) { return byte < 0x80; });
    if (!is_ascii || recorded_paths.contains(convert_to_lower_case(path))) continue;
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || file_system.is_mount_point(plan.root.path / path)) continue;
    // Any other link can lead to a directory that the player has moved.
    if ((*status)->is_symbolic_link && !file_system.get_status(plan.root.path / path)
                                            .value_or(std::nullopt)
                                            .value_or(FileStatus())
                                            .is_regular_file)
      continue;
    const Result<EntryContent> content = read_entry_content(file_system, plan.root.path / path, **status);
    if (!content && content.error().file_cause == FileErrorCause::kTransient)
      return tl::unexpected(content.error());
    if (!content) continue;
    const FileTable& retired_files = index.retired_files;
    const std::optional<size_t> retired_index = retired_files.find_entry(path);
    const bool is_obsolete =
        (*status)->is_directory ||
        (retired_index &&
         *content == get_listed_content(retired_files, retired_files.get_entries()[*retired_index]));
    plan.removals.push_back(
        {.path = path,
         .reason = is_obsolete ? RemovalReason::kObsolete : RemovalReason::kDisplaced,
         .is_foreign = true,
         .content = *content,
         .verified_times = (*status)->is_directory ? std::optional(get_file_times(**status)) : std::nullopt});
  }
  return {};
}

}  // namespace rankcast
