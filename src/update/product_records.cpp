#include "update/product_records.hpp"

#include <utility>

#include "base/whole_files.hpp"
#include "client/staging_area.hpp"
#include "tree/ancestor.hpp"
#include "tree/preload_plan.hpp"
#include "update/commit_log.hpp"
#include "update/format1_leftovers.hpp"
#include "update/index_cache.hpp"
#include "update/state_file.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kProductsName = "products";
constexpr std::string_view kProductsCopyName = "products-copy";
constexpr std::string_view kMixedProductName = "mixed-product";

void add_directory_paths(PathList& paths, const FileTable& files) {
  for (const TreeEntry& entry : files.get_entries()) {
    if (entry.type == EntryType::kDirectory) paths.insert(entry.get_path());
  }
}

/// Turns `record` into that of the version with `index`, except for its keys and files. A directory that a
/// version drops stays while it has other files, so the player can move it at any later time.
void update_retired_paths(ProductRecord& record, const TreeIndex& index) {
  add_directory_paths(record.retired_directories, record.files);
  record.retired_files.clear();
  for (const TreeEntry& entry : index.retired_files.get_entries())
    (entry.type == EntryType::kDirectory ? record.retired_directories : record.retired_files)
        .insert(entry.get_path());
  std::erase_if(record.retired_directories,
                [&](const std::string& path) { return index.files.find_entry(path).has_value(); });
}

void write_record_fields(BlockWriter& blocks, const ProductRecord& record, const FileTable& files) {
  write_string_list(blocks, record.keys);
  write_file_table(blocks, files);
  write_string_list(blocks, record.retired_files);
  write_string_list(blocks, record.retired_directories);
}

/// Returns the versions that write_mixed_product() has noted.
Result<std::vector<ProductRecord>> read_interrupted_versions(FileSystem& file_system,
                                                             const std::filesystem::path& state_path) {
  return read_state_file(file_system, state_path / kMixedProductName).map([](const Bytes& fields) {
    ByteReader reader(fields);
    std::ignore = read_string_list<ProductKeys>(reader);
    return parse_product_records(ByteSpan(fields).last(reader.is_valid() ? reader.get_remaining_size() : 0));
  });
}

/// It ignores the path, of which a file system that ignores case has several spellings.
bool has_link_target(const FileTable& files, std::string_view target) {
  return std::ranges::any_of(files.get_entries(), [&](const TreeEntry& entry) {
    return entry.type == EntryType::kLink && entry.link_target == target;
  });
}

/// Rebuilds the records from the copy or else, without their names, from the cached indexes.
Result<std::vector<ProductRecord>> rebuild_records(FileSystem& file_system,
                                                   const std::filesystem::path& directory) {
  auto records = read_state_file(file_system, directory / kProductsCopyName).map(parse_product_records);
  if (!records || !records->empty()) return records;
  for (const std::filesystem::path& path : list_index_paths(file_system, directory)) {
    const Result<TreeIndex> index = parse_tree_index(read_whole_file(file_system, path).value_or(Bytes()));
    const std::string name = path.filename().string();
    if (index)
      records->push_back(make_product_record({name == kLatestIndexName ? kUnknownProductKey : name}, *index));
  }
  return records;
}

Result<std::vector<ProductRecord>> read_record_files(FileSystem& file_system,
                                                     const std::filesystem::path& directory) {
  auto records = read_state_file(file_system, directory / kProductsName).map(parse_product_records);
  RANKCAST_RETURN_IF_ERROR(records);
  const auto path_list = file_system.get_link_status(directory / kFormat1PathListName);
  RANKCAST_RETURN_IF_ERROR(path_list);
  if (!*path_list && records->empty()) return rebuild_records(file_system, directory);
  if (!*path_list) return records;
  const Result<Bytes> index_bytes = read_whole_file(file_system, directory / kLatestIndexName);
  if (!index_bytes && index_bytes.error().file_cause == FileErrorCause::kDamagedData) return records;
  RANKCAST_RETURN_IF_ERROR(index_bytes);
  if (Result<TreeIndex> index = parse_tree_index(*index_bytes)) {
    // The earlier release has run last, so its index replaces an existing record of the product.
    const std::optional<size_t> record_index =
        find_replaced_product(*records, {.adopted_key = kUnknownProductKey}, *index);
    ProductRecord& record = record_index ? (*records)[*record_index] : *records->emplace(records->begin());
    record.keys.insert(kUnknownProductKey);
    update_retired_paths(record, *index);
    record.files = std::move(index->files);
  }
  return records;
}

Result<std::vector<ProductRecord>> read_product_records(FileSystem& file_system,
                                                        const std::filesystem::path& output_path) {
  auto records = read_record_files(file_system, StateDirectory::find_path(file_system, output_path));
  if (!records || !records->empty()) return records;
  // The state directory moves into the output when its parent becomes read-only.
  return read_record_files(file_system, make_staging_path(output_path, kReservedPathPrefix))
      .value_or(*records);
}

/// Returns the cached index that has the files of `record`, or no bytes.
Bytes read_record_index(FileSystem& file_system, const std::filesystem::path& output_path,
                        const ProductRecord& record) {
  for (const auto& path :
       list_index_paths(file_system, StateDirectory::find_path(file_system, output_path))) {
    Bytes bytes = read_whole_file(file_system, path).value_or(Bytes());
    const Result<TreeIndex> cached = parse_tree_index(bytes);
    if (cached && std::ranges::equal(cached->files.get_piece_hashes(), record.files.get_piece_hashes()))
      return bytes;
  }
  return {};
}

bool has_requested_record(std::span<const ProductRecord> records, const ProductRequest& request,
                          const TreeIndex& index) {
  return std::ranges::any_of(
      records, [&](const ProductRecord& record) { return is_requested_product(record, request, index); });
}

/// Earlier releases have stored no ancestry, but the cached index identifies the installed version.
void add_missing_ancestries(FileSystem& file_system, const std::filesystem::path& output_path,
                            std::span<ProductRecord> records) {
  for (ProductRecord& record : records) {
    if (find_ancestry(record)) continue;
    if (const Bytes bytes = read_record_index(file_system, output_path, record); !bytes.empty())
      record.keys.insert(make_ancestry_key({identify_directory_version(bytes).hash}, record.files));
  }
}

std::optional<ForeignBase> describe_foreign_base(const Ancestry& ancestry, const std::string& version_name) {
  size_t distance = ancestry.unnamed_base_distance.value_or(SIZE_MAX);
  if (const NamedBase* base = ancestry.find_foreign_base(version_name)) {
    return ForeignBase{std::min(distance, base->distance),
                       is_named_as_other_product(version_name, {&base->name, 1})};
  }
  // The names end at an unpublished base, whose own base can be a game.
  if (!ancestry.named_bases.empty() && ancestry.named_bases.size() < ancestry.base_hashes.size())
    distance = std::min(distance, ancestry.named_bases.back().distance + 1);
  return distance == SIZE_MAX ? std::nullopt : std::optional(ForeignBase{distance});
}

/// Adds the keys of `record` to those of the version with `index`, which replaces it.
void inherit_product_keys(ProductKeys& keys, const ProductRecord& record, const ProductRequest& request,
                          const TreeIndex& index) {
  const bool is_related = inherits_confirmations(record, request, index);
  const bool is_split = splits_merged_record(record, request, index);
  for (const std::string& key : record.keys) {
    if (!is_confirmation_key(key)) keys.insert(key);
    if (is_related && has_confirmed_name(record, key) &&
        (!is_split || are_numbered_alike(request.version_name, key)))
      keys.insert(make_confirmation_key(key, index.files));
  }
  // The name of a base confirms the record of an earlier release.
  if (const std::optional<std::string> name = find_base_name(record, request);
      name && is_related && (!is_split || are_numbered_alike(request.version_name, *name)) &&
      (record.keys.contains(*name) || std::ranges::none_of(record.keys, is_name_key)))
    keys.insert({*name, make_confirmation_key(*name, index.files)});
}

/// The repair deletes the files that an interrupted update of the own product has added.
Result<> add_interrupted_versions(FileSystem& file_system, const std::filesystem::path& output_path,
                                  InstalledProducts& products) {
  auto versions = read_interrupted_versions(file_system, StateDirectory::find_path(file_system, output_path));
  RANKCAST_RETURN_IF_ERROR(versions);
  for (ProductRecord& version : *versions) {
    add_directory_paths(products.interrupted_directories, version.files);
    if (products.own_product && inherits_product_keys(version.keys, *products.own_product))
      products.merged_products.push_back(std::move(version));
  }
  return {};
}

/// Returns the last name, or else the last key that is no confirmation.
std::string describe_product(const ProductKeys& keys) {
  auto key = std::ranges::find_if(keys.rbegin(), keys.rend(), is_name_key);
  if (key == keys.rend()) key = std::ranges::find_if_not(keys.rbegin(), keys.rend(), is_confirmation_key);
  return key == keys.rend() ? "" : *key;
}

}  // namespace

std::vector<ProductRecord> parse_product_records(ByteSpan fields) {
  std::vector<ProductRecord> records;
  ByteReader reader(fields);
  while (reader.get_remaining_size() > 0)
    records.push_back({read_string_list<ProductKeys>(reader), read_file_table(reader),
                       read_string_list<PathList>(reader), read_string_list<PathList>(reader)});
  if (!reader.is_valid()) records.clear();
  return records;
}

ProductRecord make_product_record(ProductKeys keys, const TreeIndex& index) {
  ProductRecord record{std::move(keys), index.files};
  update_retired_paths(record, index);
  return record;
}

Bytes read_unnamed_index(FileSystem& file_system, const std::filesystem::path& output_path) {
  const std::filesystem::path directory = StateDirectory::find_path(file_system, output_path);
  const bool is_latest =
      file_system.get_link_status(directory / kFormat1PathListName).value_or(std::nullopt).has_value();
  return read_whole_file(file_system, is_latest ? directory / kLatestIndexName
                                                : directory / get_archived_index_name(kUnknownProductKey))
      .value_or(Bytes());
}

std::optional<UnconfirmedRecord> read_unconfirmed_record(FileSystem& file_system,
                                                         const std::filesystem::path& output_path,
                                                         const ProductRequest& request,
                                                         const TreeIndex& index) {
  const auto records = read_product_records(file_system, output_path).value_or(std::vector<ProductRecord>());
  const auto record = std::ranges::find_if(records, [&](const ProductRecord& other) {
    return is_name_key(request.requested_name) && other.keys.contains(request.requested_name);
  });
  if (record == records.end() || has_confirmed_name(*record, request.requested_name)) return std::nullopt;
  return UnconfirmedRecord{record->keys, read_record_index(file_system, output_path, *record),
                           is_requested_product(*record, request, index)};
}

bool needs_base_names(FileSystem& file_system, const std::filesystem::path& output_path,
                      const ProductRequest& request, const TreeIndex& index) {
  auto records = read_product_records(file_system, output_path).value_or(std::vector<ProductRecord>());
  auto own_record = std::ranges::find_if(
      records, [&](const ProductRecord& record) { return is_requested_product(record, request, index); });
  if (own_record == records.end()) {
    add_missing_ancestries(file_system, output_path, records);
    own_record = std::ranges::find_if(
        records, [&](const ProductRecord& record) { return is_direct_version(record, request, index); });
  }
  if (own_record != records.end()) return splits_merged_record(*own_record, request, index);
  if (std::ranges::any_of(
          records, [&](const ProductRecord& record) { return depends_on_base_names(record, request); }))
    return true;
  const auto is_unrecorded_file = [&](const TreeEntry& entry) {
    const std::string path = entry.get_path();
    return std::ranges::none_of(
               records,
               [&](const ProductRecord& record) { return record.files.find_entry(path).has_value(); }) &&
           file_system.get_link_status(output_path / path).value_or(std::nullopt).has_value();
  };
  return std::ranges::any_of(index.retired_files.get_entries(), is_unrecorded_file);
}

size_t compute_base_search_depth(FileSystem& file_system, const std::filesystem::path& output_path,
                                 const ProductRequest& request, const TreeIndex& index) {
  auto records = read_product_records(file_system, output_path).value_or(std::vector<ProductRecord>());
  add_missing_ancestries(file_system, output_path, records);
  if (find_replaced_product(records, request, index)) return 0;
  const auto has_like_name = [&](const ProductRecord& record) {
    return std::ranges::any_of(record.keys, std::bind_front(are_numbered_alike, request.version_name));
  };
  if (std::ranges::any_of(records, has_like_name)) return kMaxAncestorCount + 1;
  std::set<const TreeEntry*> present_entries;
  size_t depth = 0;
  for (size_t path_index = 0; path_index < index.get_path_count(); ++path_index) {
    const TreeEntry& entry = index.get_path_entry(path_index);
    const auto status = file_system.get_link_status(output_path / entry.get_path());
    if (status && (!*status || (*status)->is_directory)) continue;
    present_entries.insert(&entry);
    depth = std::max<size_t>(depth, entry.retired_version_count);
  }
  const auto is_present = [&](const TreeEntry& entry) { return present_entries.contains(&entry); };
  while (depth > 0 && !drops_much_of_base(index, is_present, {depth})) --depth;
  return depth;
}

bool inherits_product_keys(const ProductKeys& keys, const ProductRecord& record) {
  return has_common_key(keys, record.keys) && std::ranges::all_of(record.keys, [&](const std::string& key) {
           return is_confirmation_key(key) || keys.contains(key);
         });
}

Result<InstalledProducts> read_installed_products(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  const ProductRequest& request, const TreeIndex& index) {
  auto records = read_product_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  InstalledProducts products;
  const bool has_marker =
      file_system.get_link_status(output_path / kUpdateMarkerName).value_or(std::nullopt).has_value();
  if (has_marker) {
    auto links = find_format1_links(file_system, output_path, *records, index);
    RANKCAST_RETURN_IF_ERROR(links);
    products.format1_links = std::move(*links);
  }
  for (const std::string& name : {request.version_name, request.requested_name}) {
    if (!name.empty()) products.keys.insert({name, make_confirmation_key(name, index.files)});
  }
  if (request.ancestry) {
    products.keys.insert(make_ancestry_key(*request.ancestry, index.files));
    products.foreign_base = describe_foreign_base(*request.ancestry, request.version_name);
    if (!has_requested_record(*records, request, index))
      add_missing_ancestries(file_system, output_path, *records);
  }
  if (const std::optional<size_t> own_index = find_replaced_product(*records, request, index)) {
    products.own_product = std::move((*records)[*own_index]);
    inherit_product_keys(products.keys, *products.own_product, request, index);
    records->erase(records->begin() + static_cast<ptrdiff_t>(*own_index));
    const auto merged = std::ranges::stable_partition(
        *records, [&](const ProductRecord& record) { return !is_requested_product(record, request, index); });
    std::ranges::move(merged, std::back_inserter(products.merged_products));
    records->erase(merged.begin(), merged.end());
    for (const ProductRecord& record : products.merged_products)
      inherit_product_keys(products.keys, record, request, index);
  } else if (const auto similar = std::ranges::find_if(
                 *records,
                 [&](const ProductRecord& record) { return is_similar_product(record, request, index); });
             similar != records->end()) {
    products.similar_product = describe_product(similar->keys);
  }
  products.other_products = std::move(*records);
  if (has_marker) RANKCAST_RETURN_IF_ERROR(add_interrupted_versions(file_system, output_path, products));
  return products;
}

Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledProducts& products, const TreeIndex& index) {
  std::vector<const ProductRecord*> records;
  if (products.own_product) records.push_back(&*products.own_product);
  for (const ProductRecord& record : products.merged_products) records.push_back(&record);
  for (const ProductRecord& record : products.other_products) records.push_back(&record);
  PathList directories;
  for (const std::string& path : products.interrupted_directories) {
    if (index.files.find_entry(path)) directories.insert(path);
  }
  for (const ProductRecord* record : records) {
    add_directory_paths(directories, record->files);
    for (const std::string& path : record->retired_directories) {
      if (index.files.find_entry(path)) directories.insert(path);
    }
  }
  LocalRoot root{output_path};
  PathInspector inspector(file_system, root);
  for (const std::string& path : directories) {
    const auto status = inspector.get_status(path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status || !(*status)->is_symbolic_link || products.format1_links.contains(path)) continue;
    // A link that a version has listed is not the user's.
    const Result<std::string> target = file_system.read_link(output_path / path);
    RANKCAST_RETURN_IF_ERROR(target);
    const auto lists_link = [&](const ProductRecord* record) {
      return has_link_target(record->files, *target);
    };
    if (!has_link_target(index.files, *target) && std::ranges::none_of(records, lists_link))
      root.relocated_directories.insert(path);
  }
  return root;
}

LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const TreeIndex& index) {
  if (index.file_hash) return {output_path};
  return read_installed_products(file_system, output_path, {}, index)
      .and_then(
          [&](const auto& products) { return find_local_root(file_system, output_path, products, index); })
      .value_or(LocalRoot{output_path});
}

Result<> write_product_record(const StateDirectory& state, const std::string& version_name,
                              const ProductKeys& keys, const TreeIndex& index) {
  FileSystem& file_system = state.get_file_system();
  auto records = read_product_records(file_system, state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(records);
  const auto is_replaced = [&](const ProductRecord& record) { return inherits_product_keys(keys, record); };
  for (ProductRecord& record : *records) {
    if (has_common_key(keys, record.keys) && !is_replaced(record))
      remove_product_names(record, keys, version_name);
  }
  const auto previous_record = std::ranges::find_if(*records, is_replaced);
  const ProductKeys archived_keys =
      previous_record == records->begin() ? ProductKeys() : records->front().keys;
  ProductRecord own_record =
      previous_record == records->end() ? ProductRecord() : std::move(*previous_record);
  if (previous_record != records->end()) records->erase(previous_record);
  std::erase_if(*records, is_replaced);
  if (!own_record.keys.empty()) remove_archived_index(state, *own_record.keys.begin());
  own_record.keys = keys;
  std::erase_if(own_record.keys,
                [](const std::string& key) { return !is_name_key(key) && !is_confirmation_key(key); });
  const auto interrupted_versions = read_interrupted_versions(file_system, state.get_path());
  RANKCAST_RETURN_IF_ERROR(interrupted_versions);
  for (const ProductRecord& version : *interrupted_versions)
    add_directory_paths(own_record.retired_directories, version.files);
  update_retired_paths(own_record, index);
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    // If several records match a later version, the newest one does.
    write_record_fields(blocks, own_record, index.files);
    for (const ProductRecord& record : *records) write_record_fields(blocks, record, record.files);
    blocks.flush_block();
  };
  RANKCAST_RETURN_IF_ERROR(write_copied_state_file(file_system, state.get_path() / kProductsName,
                                                   state.get_path() / kProductsCopyName, write_fields));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kMixedProductName));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kFormat1PathListName));
  RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(state.get_path()));
  if (!archived_keys.empty()) archive_latest_index(state, *archived_keys.begin());
  write_latest_index(state, index);
  return {};
}

Result<> write_mixed_product(const StateDirectory& state, const ProductKeys& keys, const TreeIndex* index) {
  // The interrupted commit can have been the repair of another one.
  const auto earlier_versions = read_interrupted_versions(state.get_file_system(), state.get_path());
  RANKCAST_RETURN_IF_ERROR(earlier_versions);
  return write_state_file(state.get_file_system(), state.get_path() / kMixedProductName,
                          [&](const BlockHandler& handle_block) {
                            BlockWriter blocks(handle_block);
                            write_string_list(blocks, keys);
                            for (const ProductRecord& version : *earlier_versions)
                              write_record_fields(blocks, version, version.files);
                            if (index != nullptr) write_record_fields(blocks, {keys}, index->files);
                            blocks.flush_block();
                          });
}

Result<> check_mixed_product(const StateDirectory& state, const InstalledProducts& products,
                             const TreeIndex& index) {
  const Result<Bytes> fields = read_state_file(state.get_file_system(), state.get_path() / kMixedProductName);
  RANKCAST_RETURN_IF_ERROR(fields);
  ByteReader reader(*fields);
  const auto keys = read_string_list<ProductKeys>(reader);
  const auto is_fetched = [&](const TreeEntry& entry) {
    return index.find_path(entry.get_path()).has_value();
  };
  for (const ProductRecord& record : products.other_products) {
    const std::vector<TreeEntry>& entries = record.files.get_entries();
    if (!has_common_key(keys, record.keys) || std::ranges::all_of(entries, is_fetched)) continue;
    return make_error(ErrorCode::kConflict, "{} has parts of two versions of another product; fetch {} first",
                      state.get_output_path().string(), describe_product(keys));
  }
  return {};
}

Result<> remove_product_records(const StateDirectory& state) {
  for (const std::string_view name :
       {kProductsName, kProductsCopyName, kMixedProductName, kFormat1PathListName})
    RANKCAST_RETURN_IF_ERROR(state.get_file_system().remove_file(state.get_path() / name));
  remove_cached_indexes(state);
  return {};
}

}  // namespace rankcast
