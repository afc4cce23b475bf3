#include "update/commit/partial_downloads.hpp"

#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

std::filesystem::path get_partial_download_path(const StateDirectory& state, const CommitPlan& plan) {
  return state.get_path() /
         (std::string(kPartialDownloadPrefix) + format_hex(compute_short_hash(as_byte_span(plan.name))));
}

bool has_staged_bytes(const CommitPlan& plan, const FileTable& files, const TreeEntry& entry) {
  return entry.range.size_bytes > 0 &&
         plan.entries[files.get_entry_index(entry)].action == EntryAction::kInstall;
}

}  // namespace

std::vector<PartialDownload> read_partial_downloads(const StateDirectory& state) {
  std::vector<PartialDownload> downloads;
  for (const std::filesystem::path& path : list_partial_download_paths(state)) {
    const Bytes fields = read_state_file(state.get_file_system(), path).value_or(Bytes());
    ByteReader reader(fields);
    PartialDownload download{path, read_provenance(reader)};
    while (reader.is_valid() && reader.get_remaining_size() > 0) {
      std::string entry_path = reader.read_string();
      const ShortHash name = reader.read_array<kShortHashBytes>();
      download.files.emplace_back(std::move(entry_path), format_hex(name));
    }
    if (reader.is_valid()) {
      downloads.push_back(std::move(download));
    } else {
      std::ignore = state.get_file_system().remove_file(path);
    }
  }
  return downloads;
}

void record_partial_download(const StateDirectory& state, const CommitPlan& plan, const FileTable& files) {
  const auto is_staged = [&](const TreeEntry& entry) { return has_staged_bytes(plan, files, entry); };
  if (std::ranges::none_of(files.get_entries(), is_staged)) return;
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    write_provenance(blocks, plan.provenance);
    for (const TreeEntry& entry : files.get_entries()) {
      if (!is_staged(entry)) continue;
      blocks.get_writer().write_string(entry.get_path());
      blocks.get_writer().write_bytes(compute_staged_name_hash(plan, entry));
    }
    blocks.flush_block();
  };
  if (!write_unsynced_state_file(state.get_file_system(), get_partial_download_path(state, plan),
                                 write_fields))
    remove_partial_download(state, plan);
}

void remove_partial_download(const StateDirectory& state, const CommitPlan& plan) {
  std::ignore = state.get_file_system().remove_file(get_partial_download_path(state, plan));
}

void rename_partial_files(FileSystem& file_system, const StagingLocations& locations,
                          const PartialDownload& download, const CommitPlan& plan, const FileTable& files,
                          const PathList& kept_names) {
  for (const auto& [path, old_name] : download.files) {
    const std::optional<size_t> index = files.find_entry(path);
    if (!index || !has_staged_bytes(plan, files, files.get_entries()[*index])) continue;
    const TreeEntry& entry = files.get_entries()[*index];
    const std::string new_name = get_staged_name(plan, entry);
    if (new_name == old_name || kept_names.contains(old_name) || kept_names.contains(new_name)) continue;
    const StagingLocation location = locations.get_location(plan, plan.entries[*index].location_index);
    const auto status = file_system.get_link_status(location.get_path(old_name)).value_or(std::nullopt);
    if (!status || !status->is_regular_file || status->link_count > 1) continue;
    // This also releases the space that was reserved for a larger file.
    const Result<> result =
        file_system.open_replacement_file(location.get_path(old_name), OpenMode::kReadWrite, {})
            .and_then([&](const auto& file) {
              return file->set_size(std::min(status->size_bytes, entry.range.size_bytes));
            });
    if (result)
      std::ignore =
          file_system.rename_without_replacing(location.get_path(old_name), location.get_path(new_name));
  }
}

Result<> remove_plan_entries(const StateDirectory& state, StagingLocations& locations,
                             const CommitPlan& plan) {
  remove_partial_download(state, plan);
  return remove_unlisted_entries(state, locations);
}

Result<> remove_unlisted_entries(const StateDirectory& state, StagingLocations& locations) {
  PathList kept_names;
  for (PartialDownload& download : read_partial_downloads(state)) {
    for (auto& [path, name] : download.files) kept_names.insert(std::move(name));
  }
  if (kept_names.empty()) return locations.remove_all_entries();
  return locations.remove_unused_entries(
      [&](const StagingLocation& /*location*/, std::string_view name) { return kept_names.contains(name); });
}

}  // namespace rankcast
