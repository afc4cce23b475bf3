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

/// By what a version is fetched.
struct ProductRequest {
  std::string version_name;
  std::string requested_name;           ///< The channel, if there is one.
  bool adopts_unnamed_product = false;  ///< See UnnamedProductCheck.
};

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

/// Returns whether the names differ only from the start of their last number on, as "build-7" and "build-8"
/// or "2.0" and "2.0-hotfix" do.
bool are_numbered_alike(std::string_view left, std::string_view right);

/// Returns likely names of the versions before `name`, with the nearest first.
std::vector<std::string> list_preceding_names(const std::string& name);

/// Returns whether the record has a channel of the requested version and one that differs only in a number,
/// as "440/stable" and "441/stable" do. Release 968c958 has merged such products, so only the files can show
/// that they are one.
bool has_sibling_channel(const ProductRecord& record, const ProductRequest& request);

/// Returns whether the two have one program, names that differ only in a number, and a common `--base`.
bool has_common_base(const ProductRecord& record, const std::string& version_name, const TreeIndex& index);

/// Returns whether `--base` connects the two.
bool has_common_lineage(const ProductRecord& record, const TreeIndex& index);

/// Returns the index of the record that the version with `index` replaces. Without a name in `request`, it is
/// a version that state format 1 has recorded.
std::optional<size_t> find_replaced_product(std::span<const ProductRecord> records,
                                            const ProductRequest& request, const TreeIndex& index);

/// Returns whether the version can be meant to replace `record`, which then keeps files that the version
/// lacks.
bool is_similar_product(const ProductRecord& record, const std::string& version_name, const TreeIndex& index);

}  // namespace rankcast
