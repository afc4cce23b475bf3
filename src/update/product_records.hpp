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

  /// They were installed beside `own_product`, and a common name or channel now shows them to be its
  /// versions.
  std::vector<ProductRecord> merged_products;
  std::vector<ProductRecord> other_products;

  /// Without `own_product`: a name of another product that the version may have been meant to replace.
  std::optional<std::string> similar_product;

  std::optional<ForeignBase> foreign_base;

  /// These two are empty unless the output has the update marker.
  PathList format1_links;            ///< See find_format1_links().
  PathList interrupted_directories;  ///< Those of the versions that write_mixed_product() has noted.
};

/// Returns no record if `fields` are malformed.
std::vector<ProductRecord> parse_product_records(ByteSpan fields);

ProductRecord make_product_record(ProductKeys keys, const TreeIndex& index);

/// Returns the encoded index of the product that state format 1 has recorded without a name, or no bytes.
Bytes read_unnamed_index(FileSystem& file_system, const std::filesystem::path& output_path);

/// A record that has the requested channel without a confirmation.
struct UnconfirmedRecord {
  ProductKeys keys;
  Bytes encoded_index;      ///< Empty if it is not cached.
  bool is_trusted = false;  ///< The channel identifies the record, unless it is refuted.
};

/// `index` is that of the requested version.
std::optional<UnconfirmedRecord> read_unconfirmed_record(FileSystem& file_system,
                                                         const std::filesystem::path& output_path,
                                                         const ProductRequest& request,
                                                         const TreeIndex& index);

/// Returns whether the names of the bases in `request` can decide which files the version deletes.
bool needs_base_names(FileSystem& file_system, const std::filesystem::path& output_path,
                      const ProductRequest& request, const TreeIndex& index);

/// For bases that no `bases` record names. Returns the largest distance at which one of them can decide which
/// files the version deletes, or 0.
size_t compute_base_search_depth(FileSystem& file_system, const std::filesystem::path& output_path,
                                 const ProductRequest& request, const TreeIndex& index);

/// Returns whether `keys`, from InstalledProducts, are those of a version that replaces `record`.
bool inherits_product_keys(const ProductKeys& keys, const ProductRecord& record);

/// `index` is that of the requested version. It needs no lock.
Result<InstalledProducts> read_installed_products(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  const ProductRequest& request, const TreeIndex& index);

/// Returns `output_path` with the installed directories that are links now. A retired directory counts if
/// `index` lists it again.
Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledProducts& products, const TreeIndex& index);

/// For a reader that does not lock the output. Without readable records, no link counts as a moved directory.
LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const TreeIndex& index);

/// Durably replaces the records whose keys are among `keys`, and caches `index`. A repeated call has no
/// further effect.
Result<> write_product_record(const StateDirectory& state, const std::string& version_name,
                              const ProductKeys& keys, const TreeIndex& index);

/// Durably notes the product whose interrupted commit neither completes nor rolls back. `index` is that of
/// its version if the output can have entries of it, and null otherwise.
Result<> write_mixed_product(const StateDirectory& state, const ProductKeys& keys, const TreeIndex* index);

/// For an output with the update marker. Fails with ErrorCode::kConflict if the noted product is one of the
/// other `products` and `index` lacks one of its paths, because the installation would remove the marker
/// without a repair.
Result<> check_mixed_product(const StateDirectory& state, const InstalledProducts& products,
                             const TreeIndex& index);

/// Removes all records, for an output that does not exist.
Result<> remove_product_records(const StateDirectory& state);

}  // namespace rankcast
