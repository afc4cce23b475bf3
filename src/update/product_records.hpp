// What each product has installed in an output. Only these records entitle an update to delete a path.
// Every function but the parser blocks.
#pragma once

#include "update/path_inspector.hpp"
#include "update/state_directory.hpp"

namespace rankcast {

/// The names and channels by which a product was fetched.
using ProductKeys = std::set<std::string>;

struct ProductRecord {
  ProductKeys keys;
  FileTable files;  ///< Of the installed version.
};

/// The records of an output, as an update to one version sees them.
struct InstalledProducts {
  ProductKeys keys;                    ///< For the record of the new version.
  std::optional<FileTable> own_files;  ///< Of the installed version of the same product.
  std::vector<ProductRecord> other_products;
};

/// Replaces the last component that is a version number, such as "1.2" or "v7", with "*".
std::string make_name_pattern(std::string_view name);

/// Returns no record if `fields` are malformed.
std::vector<ProductRecord> parse_product_records(ByteSpan fields);

/// `names` are the name of the version with `index`, and its channel. It needs no lock.
Result<InstalledProducts> read_installed_products(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  std::span<const std::string> names, const TreeIndex& index);

/// Returns `output_path` with the directories of `products.own_files` that are links now.
Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledProducts& products);

/// For a reader that does not lock the output. Without readable records, no link counts as a moved directory.
LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const TreeIndex& index);

/// Durably replaces the records that have one of `keys`. A repeated call has no further effect.
Result<> write_product_record(const StateDirectory& state, const ProductKeys& keys, const FileTable& files);

/// Removes all records, for an output that does not exist.
Result<> remove_product_records(const StateDirectory& state);

}  // namespace rankcast
