#include "update/state/index_cache.hpp"

#include "base/whole_files.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

std::filesystem::path get_archive_path(const StateDirectory& state, std::string_view product_key) {
  return state.get_path() / get_archived_index_name(product_key);
}

}  // namespace

std::string get_archived_index_name(std::string_view product_key) {
  // A record that was rebuilt from an archived index has that file's name as its key.
  if (product_key.starts_with(kLatestIndexName)) return std::string(product_key);
  return fmt::format("{}-{}", kLatestIndexName, format_hex(compute_short_hash(as_byte_span(product_key))));
}

std::vector<std::filesystem::path> list_index_paths(FileSystem& file_system,
                                                    const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const std::string& name : file_system.list_directory(directory).value_or(std::vector<std::string>())) {
    if (name == kLatestIndexName || name.starts_with(fmt::format("{}-", kLatestIndexName)))
      paths.push_back(directory / name);
  }
  return paths;
}

Bytes read_cached_index(FileSystem& file_system, const std::filesystem::path& output_path,
                        const IndexRating& rate_index) {
  const auto paths = list_index_paths(file_system, StateDirectory::find_path(file_system, output_path));
  std::pair<uint64_t, Bytes> best;
  for (const std::filesystem::path& path : paths) {
    Bytes index = read_whole_file(file_system, path).value_or(Bytes());
    const uint64_t rating = paths.size() > 1 ? rate_index(index) : 0;
    if (rating >= best.first) best = {rating, std::move(index)};
  }
  return std::move(best.second);
}

void write_latest_index(const StateDirectory& state, const TreeIndex& index) {
  std::ignore = write_block_file(state.get_file_system(), state.get_path() / kLatestIndexName,
                                 std::bind_front(write_tree_index, std::cref(index)))
                    .and_then([](const auto& file) { return file->sync_data(); })
                    .and_then([&] { return state.get_file_system().sync_directory(state.get_path()); });
}

void archive_latest_index(const StateDirectory& state, std::string_view product_key) {
  std::ignore = state.get_file_system().rename_file(state.get_path() / kLatestIndexName,
                                                    get_archive_path(state, product_key));
}

void remove_archived_index(const StateDirectory& state, std::string_view product_key) {
  std::ignore = state.get_file_system().remove_file(get_archive_path(state, product_key));
}

void remove_cached_indexes(const StateDirectory& state) {
  for (const std::filesystem::path& path : list_index_paths(state.get_file_system(), state.get_path()))
    std::ignore = state.get_file_system().remove_file(path);
}

}  // namespace rankcast
