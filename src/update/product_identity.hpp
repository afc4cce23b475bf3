// Decides whether a version replaces an installed product, or is installed beside it. A wrong "replaces"
// deletes that product and a wrong "beside" only leaves obsolete files, so a name alone never suffices. See
// docs/updates.md.
#pragma once

#include "tree/tree_index.hpp"
#include "update/ancestry.hpp"
#include "update/path_inspector.hpp"

namespace rankcast {

/// The names and channels by which a product was fetched, and their confirmations.
using ProductKeys = std::set<std::string>;

/// The key of a record from state format 1, which has no name.
inline constexpr const char* kUnknownProductKey = "";

/// By what a version is fetched.
struct ProductRequest {
  std::string version_name;
  std::string requested_name;              ///< The channel, if there is one.
  std::optional<std::string> adopted_key;  ///< Of a record that it replaces; see UnnamedProductCheck.

  /// The record with the unconfirmed channel has other files than the channel's earlier target.
  bool is_channel_refuted = false;
  std::optional<Ancestry> ancestry;  ///< See AncestryResolver.
};

struct ProductRecord {
  ProductKeys keys;
  FileTable files;  ///< Of the installed version.

  PathList retired_files;  ///< The files and links of its TreeIndex::retired_files.

  /// The directories of that table, and all that only an earlier installed version has listed.
  PathList retired_directories;
};

bool has_common_key(const ProductKeys& left, const ProductKeys& right);

inline bool is_name_key(std::string_view key) { return key.starts_with('/'); }
inline bool is_confirmation_key(std::string_view key) { return key.starts_with('='); }

/// Returns the key which states that `files` are a version of the product `name`. A name without it comes
/// from release 968c958, which has also put the names of separate products into one record. That release
/// keeps the key, but invalidates it when it installs other files.
std::string make_confirmation_key(std::string_view name, const FileTable& files);

bool has_confirmed_name(const ProductRecord& record, std::string_view name);

/// Like a confirmation, the key holds only for `files`, and no later version inherits it.
std::string make_ancestry_key(const Ancestry& ancestry, const FileTable& files);
std::optional<Ancestry> find_ancestry(const ProductRecord& record);

/// Returns the name under which the files of `record` are a base of the requested version.
std::optional<std::string> find_base_name(const ProductRecord& record, const ProductRequest& request);

/// Returns whether the version replaces `record` because one is a base of the other, whatever the names of
/// the bases are.
bool is_direct_version(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index);

/// Returns whether the names of the version's bases can change the decision about `record`.
bool depends_on_base_names(const ProductRecord& record, const ProductRequest& request);

/// Returns whether the requested name or channel identifies the files of `record`.
bool is_requested_product(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index);

/// For a version that replaces `record`. Returns false if only the equal paths of placeholders or packs
/// connect them, which the later versions of two products do not have.
bool inherits_confirmations(const ProductRecord& record, const ProductRequest& request,
                            const TreeIndex& index);

/// For a version that replaces `record`. Returns whether the names of the record suggest several products,
/// and the version gives up the paths that have connected them. It then inherits only names numbered like its
/// own.
bool splits_merged_record(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index);

/// For a record with some of the `keys` of a version that is installed beside it. It keeps the other
/// products' names.
void remove_product_names(ProductRecord& record, const ProductKeys& keys, const std::string& version_name);

/// Returns whether the two have one program, names that differ only in a number, and a common `--base`.
bool has_common_base(const ProductRecord& record, const std::string& version_name, const TreeIndex& index);

bool has_retired_program(const TreeIndex& index);

using EntryPredicate = std::function<bool(const TreeEntry&)>;

/// For an output without a record of the version's base. Returns whether the version drops a program that is
/// present and changes none, as an expansion does that has its game as `--base`.
bool is_possible_expansion(const TreeIndex& index, const EntryPredicate& is_present,
                           const EntryPredicate& is_changed);

/// See Ancestry::find_foreign_base().
struct ForeignBase {
  size_t distance = 1;
  bool is_other_product = false;  ///< See is_named_as_other_product().
};

/// For the same output. Returns whether the version drops present files of `base`. Unless that is named as
/// another product, they must hold a third of the bytes of all present files, listed or dropped.
bool drops_much_of_base(const TreeIndex& index, const EntryPredicate& is_present, const ForeignBase& base);

/// Returns whether one of the two has recorded most of the other's paths that it lacks as dropped.
bool has_common_lineage(const ProductRecord& record, const TreeIndex& index);

/// Returns the index of the record that the version with `index` replaces. Without a name in `request`, it is
/// a version that state format 1 has recorded.
std::optional<size_t> find_replaced_product(std::span<const ProductRecord> records,
                                            const ProductRequest& request, const TreeIndex& index);

/// Returns whether the version can be meant to replace `record`, which then keeps files that the version
/// lacks.
bool is_similar_product(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index);

}  // namespace rankcast
