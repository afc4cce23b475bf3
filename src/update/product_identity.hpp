// Decides whether a version replaces an installed product, or is installed beside it. A wrong "replaces"
// deletes that product and a wrong "beside" only leaves obsolete files, so a name alone never suffices. See
// docs/updates.md.
#pragma once

#include "tree/tree_index.hpp"
#include "update/path_inspector.hpp"

namespace rankcast {

/// The names and channels by which a product was fetched.
using ProductKeys = std::set<std::string>;

/// The key of a record from state format 1, which has no name.
inline constexpr const char* kUnknownProductKey = "";

struct ProductRecord {
  ProductKeys keys;
  FileTable files;  ///< Of the installed version.

  PathList retired_files;  ///< The files and links of its TreeIndex::retired_files.

  /// The directories of that table, and all that only an earlier installed version has listed.
  PathList retired_directories;
};

bool has_common_key(const ProductKeys& left, const ProductKeys& right);

/// Replaces the last version number with "*". That is a whole component such as "7" or "v7", or a number with
/// a period in one.
std::string make_name_pattern(std::string_view name);

/// Returns the index of the record that the version with `keys` and `index` replaces.
std::optional<size_t> find_replaced_product(std::span<const ProductRecord> records, const ProductKeys& keys,
                                            const TreeIndex& index);

}  // namespace rankcast
