// The encoded index of each product in an output. It identifies the installed version, and is the source of
// an index patch. A missing one only enlarges a download, so errors are ignored. Every function blocks.
#pragma once

#include "update/state/state_directory.hpp"

namespace rankcast {

/// It holds the index of the product that was installed last.
inline constexpr std::string_view kLatestIndexName = "index";

using IndexRating = std::function<uint64_t(ByteSpan encoded_index)>;

std::string get_archived_index_name(std::string_view product_key);

/// Returns the paths of the indexes in the state directory `directory`, with the latest one first.
std::vector<std::filesystem::path> list_index_paths(FileSystem& file_system,
                                                    const std::filesystem::path& directory);

/// Returns the index with the highest rating, or no bytes. It needs no lock.
Bytes read_cached_index(FileSystem& file_system, const std::filesystem::path& output_path,
                        const IndexRating& rate_index);

void write_latest_index(const StateDirectory& state, const TreeIndex& index);

/// Keeps the latest index under a key of its product, before another product replaces it.
void archive_latest_index(const StateDirectory& state, std::string_view product_key);
void remove_archived_index(const StateDirectory& state, std::string_view product_key);

void remove_cached_indexes(const StateDirectory& state);

}  // namespace rankcast
