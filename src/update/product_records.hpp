// What each product has installed in an output. Only these records entitle an update to delete a path.
// Every function but the parser blocks.
#pragma once

#include "update/product_identity.hpp"
#include "update/state_directory.hpp"

namespace rankcast {

/// The records of an output, as an update to one version sees them.
struct InstalledProducts {
  ProductKeys keys;  ///< For the record of the new version.
  std::optional<ProductRecord> own_product;
  std::vector<ProductRecord> other_products;
};

/// Returns no record if `fields` are malformed.
std::vector<ProductRecord> parse_product_records(ByteSpan fields);

/// `names` are the name of the version with `index`, and its channel. It needs no lock.
Result<InstalledProducts> read_installed_products(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  std::span<const std::string> names, const TreeIndex& index);

/// Returns `output_path` with the installed directories that are links now. A retired directory counts if
/// `index` lists it again.
Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledProducts& products, const TreeIndex& index);

/// For a reader that does not lock the output. Without readable records, no link counts as a moved directory.
LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const TreeIndex& index);

/// Durably replaces the records that have one of `keys`, and caches `index`. A repeated call has no further
/// effect.
Result<> write_product_record(const StateDirectory& state, const ProductKeys& keys, const TreeIndex& index);

/// Removes all records, for an output that does not exist.
Result<> remove_product_records(const StateDirectory& state);

}  // namespace rankcast
