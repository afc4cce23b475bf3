#include "update/product_records.hpp"

#include <utility>

#include "base/whole_files.hpp"
#include "client/staging_area.hpp"
#include "update/entry_content.hpp"
#include "update/state_file.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kProductsName = "products";

/// State format 1 has this list of paths without hashes. Its cached index then serves as the record.
constexpr std::string_view kFormat1PathListName = "installed";

/// State format 1 does not record a name.
constexpr const char* kFormat1Key = "";

bool is_version_number(std::string_view component) {
  if (component.starts_with('v') || component.starts_with('V')) component.remove_prefix(1);
  return component.find_first_of("0123456789") == 0 &&
         component.find_first_not_of("0123456789.-_") == std::string_view::npos;
}

bool ends_with_version_number(std::string_view name) {
  return is_version_number(name.substr(name.rfind('/') + 1));
}

bool has_common_key(const ProductKeys& left, const ProductKeys& right) {
  return std::ranges::any_of(left, [&](const std::string& key) { return right.contains(key); });
}

/// Returns whether the paths show that `index` is another version of `record`, and not an addition to it.
bool has_related_paths(const ProductRecord& record, const TreeIndex& index) {
  const auto is_leaf = [](const TreeEntry& entry) { return entry.type != EntryType::kDirectory; };
  size_t installed_count = 0;
  size_t common_count = 0;
  size_t retired_count = 0;
  for (const TreeEntry& entry : record.files.get_entries()) {
    if (!is_leaf(entry)) continue;
    ++installed_count;
    common_count += index.files.find_entry(entry.get_path()).has_value() ? 1 : 0;
    retired_count += index.retired_files.find_entry(entry.get_path()).has_value() ? 1 : 0;
  }
  if (installed_count > 0 && common_count + retired_count == installed_count) return true;
  const size_t max_count =
      std::max<size_t>(installed_count, std::ranges::count_if(index.files.get_entries(), is_leaf));
  // Without a name, the paths are the only evidence for a rollback.
  return record.keys.contains(kFormat1Key) ? 3 * common_count >= max_count : 2 * common_count > max_count;
}

/// A number in a name can also identify an expansion. That adds files, and shares only equal ones that are
/// not programs, such as a license.
bool can_be_separate_product(const ProductRecord& record, const TreeIndex& index) {
  for (const TreeEntry& entry : record.files.get_entries()) {
    if (entry.type == EntryType::kDirectory) continue;
    if (index.retired_files.find_entry(entry.get_path())) return false;
    const std::optional<size_t> match = index.files.find_entry(entry.get_path());
    if (!match) continue;
    const EntryContent content = get_listed_content(index.files, index.files.get_entries()[*match]);
    if (entry.type == EntryType::kExecutable || content != get_listed_content(record.files, entry))
      return false;
  }
  return std::ranges::any_of(index.files.get_entries(), [&](const TreeEntry& entry) {
    return !record.files.find_entry(entry.get_path());
  });
}

bool has_common_pattern(const ProductKeys& left, const ProductKeys& right) {
  return std::ranges::any_of(left, [&](const std::string& key) {
    return std::ranges::count(right, make_name_pattern(key), make_name_pattern) > 0;
  });
}

Result<std::vector<ProductRecord>> read_record_files(FileSystem& file_system,
                                                     const std::filesystem::path& directory) {
  auto records = read_state_file(file_system, directory / kProductsName).map(parse_product_records);
  RANKCAST_RETURN_IF_ERROR(records);
  const auto path_list = file_system.get_link_status(directory / kFormat1PathListName);
  RANKCAST_RETURN_IF_ERROR(path_list);
  if (!*path_list) return records;
  const Result<Bytes> index_bytes = read_whole_file(file_system, directory / "index");
  RANKCAST_RETURN_IF_ERROR(index_bytes);
  if (Result<TreeIndex> index = parse_tree_index(*index_bytes)) {
    // The earlier release has run last, so its index replaces an existing record of the product.
    const auto is_same_product = [&](const ProductRecord& record) {
      return record.keys.contains(kFormat1Key) || has_related_paths(record, *index);
    };
    auto record = std::ranges::find_if(*records, is_same_product);
    if (record == records->end()) record = records->emplace(records->begin());
    record->keys.insert(kFormat1Key);
    record->files = std::move(index->files);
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

}  // namespace

std::string make_name_pattern(std::string_view name) {
  for (std::string_view prefix = name; !prefix.empty(); prefix = get_parent_path(prefix)) {
    const size_t offset = prefix.rfind('/') + 1;
    if (is_version_number(prefix.substr(offset)))
      return fmt::format("{}*{}", name.substr(0, offset), name.substr(prefix.size()));
  }
  return std::string(name);
}

std::vector<ProductRecord> parse_product_records(ByteSpan fields) {
  std::vector<ProductRecord> records;
  ByteReader reader(fields);
  while (reader.get_remaining_size() > 0)
    records.push_back({read_string_list<ProductKeys>(reader), read_file_table(reader)});
  if (!reader.is_valid()) records.clear();
  return records;
}

Result<InstalledProducts> read_installed_products(FileSystem& file_system,
                                                  const std::filesystem::path& output_path,
                                                  std::span<const std::string> names,
                                                  const TreeIndex& index) {
  auto records = read_product_records(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(records);
  InstalledProducts products;
  for (const std::string& name : names) {
    if (!name.empty()) products.keys.insert(name);
  }
  auto own_record = std::ranges::find_if(
      *records, [&](const ProductRecord& record) { return has_common_key(products.keys, record.keys); });
  if (own_record == records->end()) {
    own_record = std::ranges::find_if(*records, [&](const ProductRecord& record) {
      // The first product of an output is the program, whose next version can rename every file.
      const bool trusts_name =
          &record == &records->front() && std::ranges::any_of(products.keys, ends_with_version_number);
      return has_common_pattern(products.keys, record.keys) &&
             (trusts_name || !can_be_separate_product(record, index));
    });
  }
  if (own_record == records->end()) {
    own_record = std::ranges::find_if(
        *records, [&](const ProductRecord& record) { return has_related_paths(record, index); });
  }
  if (own_record != records->end()) {
    products.keys.merge(own_record->keys);
    products.own_files = std::move(own_record->files);
    records->erase(own_record);
  }
  products.other_products = std::move(*records);
  return products;
}

Result<LocalRoot> find_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                                  const InstalledProducts& products) {
  LocalRoot root{output_path};
  PathInspector inspector(file_system, root);
  const auto add_links = [&](const FileTable& files) -> Result<> {
    for (const TreeEntry& entry : files.get_entries()) {
      if (entry.type != EntryType::kDirectory) continue;
      const auto status = inspector.get_status(entry.get_path());
      RANKCAST_RETURN_IF_ERROR(status);
      if (*status && (*status)->is_symbolic_link) root.relocated_directories.insert(entry.get_path());
    }
    return {};
  };
  if (products.own_files) RANKCAST_RETURN_IF_ERROR(add_links(*products.own_files));
  for (const ProductRecord& record : products.other_products)
    RANKCAST_RETURN_IF_ERROR(add_links(record.files));
  // A link that a version has listed is not the user's.
  const auto remove_listed_links = [&](const FileTable& files) {
    std::erase_if(root.relocated_directories, [&](const std::string& path) {
      const std::optional<size_t> index = files.find_entry(path);
      return index && files.get_entries()[*index].type == EntryType::kLink;
    });
  };
  if (products.own_files) remove_listed_links(*products.own_files);
  for (const ProductRecord& record : products.other_products) remove_listed_links(record.files);
  return root;
}

LocalRoot read_local_root(FileSystem& file_system, const std::filesystem::path& output_path,
                          const TreeIndex& index) {
  if (index.file_hash) return {output_path};
  return read_installed_products(file_system, output_path, {}, index)
      .and_then(std::bind_front(find_local_root, std::ref(file_system), output_path))
      .value_or(LocalRoot{output_path});
}

Result<> write_product_record(const StateDirectory& state, const ProductKeys& keys, const FileTable& files) {
  FileSystem& file_system = state.get_file_system();
  const auto records = read_product_records(file_system, state.get_output_path());
  RANKCAST_RETURN_IF_ERROR(records);
  ProductKeys named_keys = keys;
  named_keys.erase(kFormat1Key);
  const auto write_fields = [&](const BlockHandler& handle_block) {
    BlockWriter blocks(handle_block);
    const auto write_record = [&](const ProductKeys& record_keys, const FileTable& record_files) {
      write_string_list(blocks, record_keys);
      write_file_table(blocks, record_files);
    };
    bool is_written = false;  // The records stay in the order of their first installation.
    for (const ProductRecord& record : *records) {
      if (!has_common_key(keys, record.keys)) {
        write_record(record.keys, record.files);
      } else if (!std::exchange(is_written, true)) {
        write_record(named_keys, files);
      }
    }
    if (!is_written) write_record(named_keys, files);
    blocks.flush_block();
  };
  RANKCAST_RETURN_IF_ERROR(write_state_file(file_system, state.get_path() / kProductsName, write_fields));
  RANKCAST_RETURN_IF_ERROR(file_system.remove_file(state.get_path() / kFormat1PathListName));
  return file_system.sync_directory(state.get_path());
}

Result<> remove_product_records(const StateDirectory& state) {
  RANKCAST_RETURN_IF_ERROR(state.get_file_system().remove_file(state.get_path() / kProductsName));
  return state.get_file_system().remove_file(state.get_path() / kFormat1PathListName);
}

}  // namespace rankcast
