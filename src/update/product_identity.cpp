#include "update/product_identity.hpp"

#include "update/entry_content.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

/// Separate products can share a license or a description, but those are a smaller part of their bytes than 1
/// in this.
constexpr uint64_t kIncidentalBytesDivisor = 100;

/// Products that are not released yet can have the same few paths.
constexpr size_t kMaxPlaceholderFileCount = 3;

/// Follows the size in the key of an Ancestry, where a confirmation has a name.
constexpr std::string_view kAncestryKeyTag = "#";

/// A build for Windows has no executable bits.
bool is_program_entry(const TreeEntry& entry) {
  return entry.type == EntryType::kExecutable ||
         (entry.type == EntryType::kFile && convert_to_lower_case(entry.get_path()).ends_with(".exe"));
}

/// The files and links of one tree, in relation to another tree.
struct TreeShare {
  size_t count = 0;
  uint64_t size_bytes = 0;
  size_t common_count = 0;  ///< Of the paths that the other tree lists, in any case.
  uint64_t common_bytes = 0;
  uint64_t unchanged_bytes = 0;
  size_t retired_count = 0;  ///< Of the paths that the other tree has recorded as dropped.
  bool has_own_program = false;
  bool has_common_program = false;
  bool has_changed_program = false;
  bool has_common_executable = false;  ///< Unlike a `.exe` file, which an installer of any product can be.
  bool has_file_at_directory = false;

  [[nodiscard]] bool is_contained() const { return count > 0 && common_count == count; }
  [[nodiscard]] bool is_mostly_retired() const { return 2 * retired_count > count - common_count; }
};

TreeShare measure_tree_share(const FileTable& files, const FileTable& other_files,
                             const std::function<bool(const std::string&)>& is_retired) {
  std::map<std::string, size_t> respelled_indexes;
  for (const TreeEntry& entry : other_files.get_entries()) {
    if (std::string path = entry.get_path(); !files.find_entry(path))
      respelled_indexes.emplace(convert_to_lower_case(std::move(path)), other_files.get_entry_index(entry));
  }
  TreeShare share{.size_bytes = files.get_stream_size()};
  for (const TreeEntry& entry : files.get_entries()) {
    if (entry.type == EntryType::kDirectory) continue;
    ++share.count;
    const std::string path = entry.get_path();
    std::optional<size_t> match = other_files.find_entry(path);
    if (const auto respelled = respelled_indexes.find(convert_to_lower_case(path));
        !match && respelled != respelled_indexes.end() && !is_retired(path))
      match = respelled->second;
    if (!match) {
      share.retired_count += is_retired(path) ? 1 : 0;
      share.has_own_program |= is_program_entry(entry);
      continue;
    }
    const TreeEntry& other_entry = other_files.get_entries()[*match];
    ++share.common_count;
    if (other_entry.type == EntryType::kDirectory) {
      share.has_file_at_directory |= other_entry.get_path() == path;
      continue;
    }
    share.common_bytes += entry.range.size_bytes;
    const bool is_changed = get_listed_content(files, entry) != get_listed_content(other_files, other_entry);
    share.unchanged_bytes += is_changed ? 0 : entry.range.size_bytes;
    share.has_common_executable |= entry.type == EntryType::kExecutable;
    share.has_common_program |= is_program_entry(entry);
    share.has_changed_program |= is_changed && is_program_entry(entry);
  }
  return share;
}

/// Compares an installed product with a new version. Each rule is symmetric, because a match gives the
/// version the product's names, so that a later fetch of the product deletes the version's files.
class FileOverlap {
 public:
  FileOverlap(const ProductRecord& record, const TreeIndex& index)
      : installed_(measure_tree_share(
            record.files, index.files,
            [&](const std::string& path) { return index.retired_files.find_entry(path).has_value(); })),
        version_(measure_tree_share(index.files, record.files, [&](const std::string& path) {
          return record.retired_files.contains(path);
        })) {}

  [[nodiscard]] bool has_common_path() const { return installed_.common_count > 0; }
  [[nodiscard]] std::pair<size_t, uint64_t> get_common_size() const {
    return {installed_.common_count + installed_.retired_count, installed_.common_bytes};
  }
  [[nodiscard]] bool can_be_placeholders(bool is_linked) const {
    if (get_larger_count() <= kMaxPlaceholderFileCount) return !has_changed_program();
    return !has_common_program() && !is_linked;
  }
  [[nodiscard]] bool has_equal_paths() const { return installed_.is_contained() && version_.is_contained(); }
  [[nodiscard]] bool covers_product() const { return installed_.is_contained(); }

  /// An expansion lacks the program of its game, and leaves a common tool unchanged.
  [[nodiscard]] bool has_matching_programs() const {
    return has_changed_program() || (!installed_.has_own_program && !version_.has_own_program);
  }
  [[nodiscard]] bool has_common_program() const {
    return installed_.has_common_program || version_.has_common_program;
  }
  /// That holds for a game and a pack that overwrites its data, but not for a renamed program.
  [[nodiscard]] bool has_program_in_one_tree() const {
    return !has_common_program() && installed_.has_own_program != version_.has_own_program;
  }
  [[nodiscard]] bool has_common_executable() const {
    return installed_.has_common_executable || version_.has_common_executable;
  }
  [[nodiscard]] bool has_changed_program() const {
    return installed_.has_changed_program || version_.has_changed_program;
  }
  [[nodiscard]] bool has_common_majority() const { return 2 * installed_.common_count > get_larger_count(); }
  [[nodiscard]] bool has_half_of_bytes() const { return has_common_fraction(2); }
  [[nodiscard]] bool has_substantial_bytes() const { return has_common_fraction(kIncidentalBytesDivisor); }

  /// Only `--base` records the files that a version drops. This holds if it explains most of the paths that
  /// one of the two lacks.
  [[nodiscard]] bool has_lineage() const {
    return installed_.is_mostly_retired() || version_.is_mostly_retired();
  }

  [[nodiscard]] bool is_product_mostly_retired() const { return installed_.is_mostly_retired(); }

  /// Like has_matching_programs(), for a lineage, whose later version can add programs.
  [[nodiscard]] bool keeps_or_updates_programs() const {
    const auto loses_program = [](const TreeShare& tree) {
      return tree.is_mostly_retired() && tree.has_own_program;
    };
    return has_changed_program() || (!loses_program(installed_) && !loses_program(version_)) ||
           (has_common_program() && has_common_majority() && is_version_mostly_installed());
  }

  /// Returns whether the version would delete a program of the product, and shares little more than a tool.
  [[nodiscard]] bool discards_product() const {
    return installed_.has_own_program && !has_common_majority() && !has_common_fraction(3);
  }

  /// Returns whether either can be an expansion that has an earlier version of the other as `--base`.
  [[nodiscard]] bool resembles_game_and_expansion() const {
    return version_.is_mostly_retired() || !keeps_or_updates_programs();
  }

  /// Expansions can share most paths, in the small files of a template or an engine.
  [[nodiscard]] bool has_most_paths_and_bytes() const { return has_common_majority() && has_half_of_bytes(); }

  /// For two trees with a common base, which can also be the template of numbered expansions.
  [[nodiscard]] bool resembles_branches(bool has_dotted_pattern) const {
    return has_lineage() || resembles_versions(has_dotted_pattern);
  }

  /// Unlike resembles_branches(), it ignores the dropped paths.
  [[nodiscard]] bool resembles_versions(bool has_dotted_pattern) const {
    return has_most_paths_and_bytes() ||
           (has_dotted_pattern && has_changed_program() && has_substantial_bytes());
  }

  /// Returns whether the version changes no program, and lacks the paths of most bytes of the product.
  [[nodiscard]] bool abandons_product_paths() const {
    return !has_changed_program() && installed_.common_bytes < installed_.size_bytes / 2;
  }

  /// An index lists only the paths that the last few versions on its branch have dropped.
  [[nodiscard]] bool has_partial_lineage() const {
    return installed_.retired_count + version_.retired_count > 0 && has_common_majority();
  }

  /// For versions on different branches, whose bases explain only some of the missing paths. An expansion
  /// with its game as `--base` retires more bytes than it shares.
  [[nodiscard]] bool has_common_history(const ProductRecord& record, const FileTable& retired_files) const {
    if (!has_changed_program() || retired_files.get_stream_size() >= version_.common_bytes) return false;
    const bool has_retired_path =
        installed_.retired_count + version_.retired_count > 0 ||
        std::ranges::any_of(retired_files.get_entries(), [&](const TreeEntry& entry) {
          return record.retired_files.contains(entry.get_path());
        });
    const bool have_both_retired = !record.retired_files.empty() && !retired_files.get_entries().empty();
    return has_retired_path && has_common_fraction(have_both_retired ? 3 : 2);
  }

  /// Returns whether the later of two versions only adds paths. `--base` then records nothing.
  [[nodiscard]] bool only_adds_paths(bool is_version_later) const {
    // A pack that overwrites a game's files has no program.
    if (!has_common_program() && (installed_.has_own_program || version_.has_own_program)) return false;
    return (is_version_later ? installed_ : version_).is_contained() &&
           (has_common_program() || has_substantial_bytes());
  }

  /// An expansion that adds no path changes its files.
  [[nodiscard]] bool is_version_mostly_installed() const {
    return has_substantial_bytes() && 2 * version_.unchanged_bytes >= version_.size_bytes;
  }

  /// Returns whether each tree overwrites so much of the other that the two cannot work in one directory.
  [[nodiscard]] bool overwrites_product(bool has_common_pattern, bool has_other_name) const {
    if (!has_matching_programs() || !has_common_fraction(2)) return false;
    const bool has_type_conflict = installed_.has_file_at_directory || version_.has_file_at_directory;
    if (has_common_pattern && has_type_conflict && has_changed_program()) return true;
    if (4 * installed_.common_count > 3 * get_larger_count()) {
      return has_common_pattern || has_common_executable() ||
             (has_common_program() && (has_lineage() || covers_product()));
    }
    if (has_other_name || !has_common_executable()) return false;
    if (has_common_pattern && (installed_.is_contained() || version_.is_contained())) return true;
    return has_changed_program() && has_common_majority();
  }

 private:
  [[nodiscard]] size_t get_larger_count() const { return std::max(installed_.count, version_.count); }
  [[nodiscard]] bool has_common_fraction(uint64_t divisor) const {
    return installed_.common_bytes >= installed_.size_bytes / divisor &&
           version_.common_bytes >= version_.size_bytes / divisor;
  }

  TreeShare installed_;
  TreeShare version_;
};

bool lacks_product_name(const ProductKeys& keys) {
  return std::ranges::any_of(
      keys, [](const std::string& key) { return !is_name_key(key) && !is_confirmation_key(key); });
}

/// Returns whether the names of `record`, other than `channel`, form several series of versions.
bool has_separate_series(const ProductRecord& record, const std::string& channel) {
  std::vector<std::string_view> names(record.keys.begin(), record.keys.end());
  std::erase_if(names, [&](std::string_view key) { return !is_name_key(key) || key == channel; });
  return have_separate_series(std::move(names));
}

/// Returns whether the names of `record` suggest that release 968c958 has merged several products in it.
bool is_merged_record(const ProductRecord& record, const ProductRequest& request) {
  const std::string channel = request.requested_name == request.version_name ? "" : request.requested_name;
  if (has_separate_series(record, channel)) return true;
  const std::string_view directory = get_common_directory(channel, request.version_name);
  return record.keys.contains(channel) && std::ranges::any_of(record.keys, [&](const std::string& key) {
           return is_name_key(key) && !key.starts_with(directory);
         });
}

/// Returns the names that are known to belong to the files of `record`, or to other versions of them.
std::vector<std::string> list_trusted_names(const ProductRecord& record, const ProductRequest& request) {
  const bool is_merged = is_merged_record(record, request);
  std::vector<std::string> names;
  std::ranges::copy_if(record.keys, std::back_inserter(names), [&](const std::string& key) {
    return is_name_key(key) && (!is_merged || has_confirmed_name(record, key));
  });
  return names;
}

/// Returns whether the requested name is numbered like another trusted one, for which `is_confirmed` holds.
/// Its arguments are that name, and whether the two differ only in their last version number.
bool has_numbered_name(const ProductRecord& record, const ProductRequest& request,
                       const std::function<bool(const std::string&, bool)>& is_confirmed) {
  const std::string& name = request.version_name;
  return std::ranges::any_of(list_trusted_names(record, request), [&](const std::string& other_name) {
    return other_name != name && are_numbered_alike(name, other_name) &&
           is_confirmed(other_name, have_common_pattern(name, other_name));
  });
}

/// Returns the base of the requested version that has the files of `record`, or nullptr.
const NamedBase* find_installed_base(const ProductRecord& record, const ProductRequest& request) {
  const std::optional<Ancestry> installed = find_ancestry(record);
  return installed && request.ancestry ? request.ancestry->find_named_base(installed->version_hash) : nullptr;
}

/// How `--base` connects an installed version with the requested one.
enum class BaseLink : uint8_t {
  kNone,       ///< A chain also ends at a name that was published again, and where too little is recorded.
  kBranch,     ///< They have a common base that is numbered like the requested version.
  kDirect,     ///< One is a direct or indirect base of the other.
  kSecondary,  ///< Without such a common base; see Ancestry::secondary_hashes.
};

/// For BaseLink::kBranch, `accepts_base` must hold for the name of the common base.
BaseLink find_base_link(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index,
                        const std::function<bool(const std::string&)>& accepts_base) {
  const std::optional<Ancestry> installed = find_ancestry(record);
  if (!installed || !request.ancestry) return BaseLink::kNone;
  const Ancestry& version = *request.ancestry;
  // Two versions of a game share a program, and need not have dropped one.
  const bool is_secondary = version.is_secondary_relative(*installed) &&
                            (version.has_dropped_program || installed->has_dropped_program ||
                             !FileOverlap(record, index).has_common_program());
  if (version.is_direct_relative(*installed) && !is_secondary) return BaseLink::kDirect;
  if (std::ranges::any_of(version.named_bases, [&](const NamedBase& base) {
        return installed->contains_version(base.version_hash) && accepts_base(base.name);
      }))
    return BaseLink::kBranch;
  return is_secondary ? BaseLink::kSecondary : BaseLink::kNone;
}

/// Returns whether one of `records` has more of the paths that `record` or the version has dropped than the
/// other of these two has. That is the game of an expansion, if the other one overwrites some of its files.
bool has_other_base(std::span<const ProductRecord> records, const ProductRecord& record,
                    const TreeIndex& index) {
  const auto count_retired_paths = [&](const FileTable& files, bool is_retired_by_version) {
    return std::ranges::count_if(files.get_entries(), [&](const TreeEntry& entry) {
      return entry.type != EntryType::kDirectory &&
             (is_retired_by_version ? index.retired_files.find_entry(entry.get_path()).has_value()
                                    : record.retired_files.contains(entry.get_path()));
    });
  };
  const bool is_retired_by_version = FileOverlap(record, index).is_product_mostly_retired();
  const auto count =
      count_retired_paths(is_retired_by_version ? record.files : index.files, is_retired_by_version);
  // A dropped path that only `record` has cannot come from the other product.
  const auto has_own_retired_path = [&](const ProductRecord& other) {
    return is_retired_by_version &&
           std::ranges::any_of(record.files.get_entries(), [&](const TreeEntry& entry) {
             const std::optional<size_t> retired_index = index.retired_files.find_entry(entry.get_path());
             return entry.type != EntryType::kDirectory && retired_index &&
                    !other.files.find_entry(entry.get_path()) &&
                    get_listed_content(record.files, entry) ==
                        get_listed_content(index.retired_files,
                                           index.retired_files.get_entries()[*retired_index]);
           });
  };
  return std::ranges::any_of(records, [&](const ProductRecord& other) {
    return count_retired_paths(other.files, is_retired_by_version) > count && !has_own_retired_path(other);
  });
}

/// Returns whether the version has inherited all paths of `record` that it drops from a base of another name.
bool inherits_dropped_paths(const ProductRecord& record, const ProductRequest& request,
                            const TreeIndex& index) {
  const NamedBase* base =
      request.ancestry ? request.ancestry->find_foreign_base(request.version_name) : nullptr;
  return base != nullptr &&
         std::ranges::none_of(index.retired_files.get_entries(), [&](const TreeEntry& entry) {
           return entry.retired_version_count < base->distance && record.files.find_entry(entry.get_path());
         });
}

/// Returns whether the dropped paths can connect the two, and are not those of another product.
bool has_own_dropped_paths(std::span<const ProductRecord> records, const ProductRecord& record,
                           const ProductRequest& request, const TreeIndex& index) {
  const FileOverlap overlap(record, index);
  if (overlap.has_common_majority() || overlap.has_changed_program()) return true;
  if (overlap.is_product_mostly_retired() && !overlap.has_common_program() &&
      inherits_dropped_paths(record, request, index))
    return false;
  return !has_other_base(records, record, index);
}

/// For linked versions whose names are only numbered alike. `has_common_suffix` holds if they differ only in
/// numbers.
bool resembles_suffixed_versions(const FileOverlap& overlap, BaseLink link, bool has_common_suffix) {
  const bool has_common_files = overlap.has_common_executable() || overlap.has_common_majority();
  const bool keeps_product =
      has_common_files && overlap.keeps_or_updates_programs() && !overlap.discards_product();
  if (has_common_suffix) {
    return keeps_product || (link != BaseLink::kNone && overlap.has_most_paths_and_bytes() &&
                             !overlap.has_program_in_one_tree());
  }
  return keeps_product &&
         (overlap.has_lineage() || (link == BaseLink::kDirect && overlap.has_common_majority()));
}

/// The publisher has numbered `name` of `record` and the request as versions, and connected them with
/// `--base`. The more the names differ, the more the files must agree.
bool is_derived_from_name(std::span<const ProductRecord> records, const ProductRecord& record,
                          const std::string& name, const ProductRequest& request, const TreeIndex& index) {
  const std::string& version_name = request.version_name;
  const FileOverlap overlap(record, index);
  const bool has_common_pattern = have_common_pattern(version_name, name);
  const bool has_common_suffix = !has_common_pattern && differ_only_in_numbers(version_name, name);
  BaseLink link = find_base_link(record, request, index, [&](const std::string& base_name) {
    return has_common_suffix ? differ_only_in_numbers(version_name, base_name)
                             : are_numbered_alike(version_name, base_name);
  });
  const bool has_dotted_pattern = has_common_pattern && has_dotted_number(name);
  if (link == BaseLink::kSecondary) {
    // The dropped paths are no evidence either, because they have come through the same base.
    if (!overlap.resembles_versions(has_dotted_pattern)) return false;
    link = BaseLink::kDirect;
  }
  // An earlier version cannot have dropped the paths of a later one, so such files are an expansion's.
  const bool is_reversed = (!has_common_pattern || !has_confirmed_name(record, name)) &&
                           has_lower_number(name, version_name) && overlap.has_lineage() &&
                           !overlap.is_product_mostly_retired();
  const bool is_linked =
      link == BaseLink::kDirect ||
      (link == BaseLink::kBranch && overlap.resembles_branches(has_dotted_pattern)) ||
      (!is_reversed && ((overlap.has_lineage() && has_own_dropped_paths(records, record, request, index)) ||
                        (has_common_pattern && overlap.has_common_history(record, index.retired_files))));
  if (has_common_pattern) return is_linked || (!is_reversed && overlap.has_partial_lineage());
  return is_linked && (has_common_suffix || !is_reversed) &&
         resembles_suffixed_versions(overlap, link, has_common_suffix);
}

bool is_derived_version(std::span<const ProductRecord> records, const ProductRecord& record,
                        const ProductRequest& request, const TreeIndex& index) {
  const auto is_derived = [&](const std::string& name) {
    return is_derived_from_name(records, record, name, request, index);
  };
  // The name of the base is exact, whereas an unconfirmed one can be that of a merged product.
  const std::optional<std::string> base_name = find_base_name(record, request);
  if (base_name && are_numbered_alike(request.version_name, *base_name) && is_derived(*base_name))
    return true;
  return has_numbered_name(record, request, [&](const std::string& name, bool /*has_common_pattern*/) {
    return (!base_name || has_confirmed_name(record, name) ||
            FileOverlap(record, index).has_common_majority()) &&
           is_derived(name);
  });
}

/// The publisher has numbered the two as versions, and the later one only adds paths.
bool is_nested_version(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index) {
  const FileOverlap overlap(record, index);
  return has_numbered_name(record, request, [&](const std::string& other_name, bool has_common_pattern) {
    // The number in "1.0-german" is that of the game whose files the pack overwrites.
    if (!has_common_pattern && !overlap.has_common_majority()) return false;
    const bool is_later = has_lower_number(other_name, request.version_name);
    return overlap.only_adds_paths(is_later) &&
           (is_later || record.keys.contains(request.version_name) || overlap.is_version_mostly_installed() ||
            (overlap.has_changed_program() && overlap.has_common_majority() && overlap.has_half_of_bytes()));
  });
}

bool has_key_with_pattern(const ProductRecord& record, const std::string& name) {
  return std::ranges::any_of(record.keys, std::bind_front(have_common_pattern, name));
}

bool is_overwritten_product(const ProductRecord& record, const ProductRequest& request,
                            const TreeIndex& index) {
  const std::string& name = request.version_name;
  std::vector<std::string> record_names;
  std::ranges::copy_if(record.keys, std::back_inserter(record_names), is_name_key);
  if (const std::optional<std::string> base_name = find_base_name(record, request))
    record_names.push_back(*base_name);
  const FileOverlap overlap(record, index);
  if (overlap.has_equal_paths() ||
      overlap.overwrites_product(has_key_with_pattern(record, name),
                                 !name.empty() && is_named_as_other_product(name, record_names)))
    return true;
  // Release 3e2d03f has itself deleted the files that its version has dropped.
  if (name.empty()) return overlap.has_lineage();
  // No later fetch can name a covered product that has no name, so that match need not be symmetric.
  if (overlap.covers_product() && std::ranges::none_of(record.keys, is_name_key)) return true;
  return lacks_product_name(record.keys) && overlap.has_lineage() && overlap.has_common_majority() &&
         overlap.has_matching_programs();
}

/// Returns whether an unconfirmed channel of `record` is that of its files.
bool is_trusted_channel(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index) {
  const std::string& name = request.version_name;
  if (request.is_channel_refuted || is_merged_record(record, request)) return false;
  // If the version was installed before, the channel has gone back, or another product has replaced it.
  if (!record.keys.contains(name) && !FileOverlap(record, index).resembles_game_and_expansion()) return true;
  return std::ranges::all_of(record.keys, [&](const std::string& key) {
    return !is_name_key(key) || key == request.requested_name || are_numbered_alike(key, name);
  });
}

}  // namespace

bool has_common_key(const ProductKeys& left, const ProductKeys& right) {
  return std::ranges::any_of(left, [&](const std::string& key) { return right.contains(key); });
}

std::string make_confirmation_key(std::string_view name, const FileTable& files) {
  return fmt::format("={}{}", files.get_stream_size(), name);
}

bool has_confirmed_name(const ProductRecord& record, std::string_view name) {
  return record.keys.contains(make_confirmation_key(name, record.files));
}

std::string make_ancestry_key(const Ancestry& ancestry, const FileTable& files) {
  return make_confirmation_key(kAncestryKeyTag, files) + format_ancestry(ancestry);
}

std::optional<Ancestry> find_ancestry(const ProductRecord& record) {
  const std::string prefix = make_confirmation_key(kAncestryKeyTag, record.files);
  const auto key = record.keys.lower_bound(prefix);
  if (key == record.keys.end() || !key->starts_with(prefix)) return std::nullopt;
  return parse_ancestry(std::string_view(*key).substr(prefix.size()));
}

std::optional<std::string> find_base_name(const ProductRecord& record, const ProductRequest& request) {
  const NamedBase* base = find_installed_base(record, request);
  return base != nullptr ? std::optional(base->name) : std::nullopt;
}

bool is_direct_version(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index) {
  const auto is_alike = [&](const std::string& key) { return are_numbered_alike(request.version_name, key); };
  const bool has_exact_name =
      std::ranges::any_of(
          record.keys,
          [&](const std::string& key) { return is_alike(key) && has_confirmed_name(record, key); }) ||
      std::ranges::all_of(record.keys,
                          [&](const std::string& key) { return is_alike(key) || is_confirmation_key(key); });
  const std::optional<Ancestry> installed = find_ancestry(record);
  return has_exact_name && installed && request.ancestry &&
         installed->is_direct_relative(*request.ancestry) &&
         is_derived_version({&record, 1}, record, request, index);
}

bool depends_on_base_names(const ProductRecord& record, const ProductRequest& request) {
  if (std::ranges::any_of(record.keys, std::bind_front(are_numbered_alike, request.version_name)))
    return true;
  const std::optional<Ancestry> installed = find_ancestry(record);
  if (!installed || !request.ancestry) return false;
  return installed->has_common_version(*request.ancestry) &&
         (!installed->has_indirect_bases || !installed->is_direct_relative(*request.ancestry));
}

bool is_requested_product(const ProductRecord& record, const ProductRequest& request,
                          const TreeIndex& index) {
  const std::string& name = request.version_name;
  const std::string& channel = request.requested_name;
  if (has_confirmed_name(record, name) || has_confirmed_name(record, channel)) return true;
  if (is_name_key(channel) && channel != name && record.keys.contains(channel) &&
      is_trusted_channel(record, request, index))
    return true;
  // Release 968c958 has also merged "dlc/1001" and "dlc/1002", whose names look like those of versions.
  const auto is_requested = [&](const std::string& key) { return key == name || key == channel; };
  return is_name_key(name) && record.keys.contains(name) &&
         (std::ranges::all_of(record.keys, is_requested) || FileOverlap(record, index).has_equal_paths());
}

bool inherits_confirmations(const ProductRecord& record, const ProductRequest& request,
                            const TreeIndex& index) {
  const BaseLink link = find_base_link(record, request, index,
                                       [&](const std::string& name) { return record.keys.contains(name); });
  return !FileOverlap(record, index).can_be_placeholders(link != BaseLink::kNone) ||
         std::ranges::any_of(record.keys, [&](const std::string& key) {
           return has_confirmed_name(record, key) &&
                  (key == request.requested_name || are_numbered_alike(request.version_name, key));
         });
}

bool splits_merged_record(const ProductRecord& record, const ProductRequest& request,
                          const TreeIndex& index) {
  // A release that has the installed beta as its `--base` connects the two series again.
  const NamedBase* base = find_installed_base(record, request);
  if (base != nullptr && base->distance == 1 && !are_numbered_alike(request.version_name, base->name))
    return false;
  return is_merged_record(record, request) && FileOverlap(record, index).abandons_product_paths();
}

void remove_product_names(ProductRecord& record, const ProductKeys& keys, const std::string& version_name) {
  const bool is_merged = has_separate_series(record, {});
  ProductKeys other_keys = record.keys;
  std::erase_if(other_keys, [&](const std::string& key) {
    return is_merged && are_numbered_alike(key, version_name) && !has_confirmed_name(record, key);
  });
  std::erase_if(other_keys, [&](const std::string& key) { return keys.contains(key); });
  // A record without a name could never be replaced.
  if (std::ranges::all_of(other_keys, is_confirmation_key))
    other_keys = {fmt::format("a product merged with {}", version_name)};
  record.keys = std::move(other_keys);
}

bool has_common_base(const ProductRecord& record, const std::string& version_name, const TreeIndex& index) {
  const FileOverlap overlap(record, index);
  bool has_common_retired_file = false;
  for (const TreeEntry& entry : index.retired_files.get_entries()) {
    if (!record.retired_files.contains(entry.get_path())) continue;
    // Two expansions that have their game as `--base` both drop its program, and can ship the same tool.
    if (is_program_entry(entry) && !overlap.has_changed_program()) return false;
    has_common_retired_file = true;
  }
  return has_common_retired_file && has_key_with_pattern(record, version_name) &&
         overlap.has_common_program() && overlap.has_substantial_bytes();
}

bool has_retired_program(const TreeIndex& index) {
  return std::ranges::any_of(index.retired_files.get_entries(), is_program_entry);
}

bool is_possible_expansion(const TreeIndex& index, const EntryPredicate& is_present,
                           const EntryPredicate& is_changed) {
  const auto has_program = [](const FileTable& files, const EntryPredicate& predicate) {
    return std::ranges::any_of(files.get_entries(), [&](const TreeEntry& entry) {
      return is_program_entry(entry) && predicate(entry);
    });
  };
  return has_program(index.retired_files, is_present) && !has_program(index.files, is_changed);
}

bool drops_much_of_base(const TreeIndex& index, const EntryPredicate& is_present, const ForeignBase& base) {
  uint64_t present_bytes = 0;
  uint64_t dropped_bytes = 0;
  for (size_t path_index = 0; path_index < index.get_path_count(); ++path_index) {
    const TreeEntry& entry = index.get_path_entry(path_index);
    if (!is_present(entry)) continue;
    present_bytes += entry.range.size_bytes;
    dropped_bytes += entry.retired_version_count >= base.distance ? entry.range.size_bytes : 0;
  }
  return dropped_bytes > (base.is_other_product ? 0 : present_bytes / 3);
}

bool has_common_lineage(const ProductRecord& record, const TreeIndex& index) {
  return FileOverlap(record, index).has_lineage();
}

bool is_similar_product(const ProductRecord& record, const ProductRequest& request, const TreeIndex& index) {
  const FileOverlap overlap(record, index);
  return overlap.has_lineage() || overlap.has_common_majority() ||
         (is_name_key(request.requested_name) && record.keys.contains(request.requested_name)) ||
         (overlap.has_common_path() &&
          (has_key_with_pattern(record, request.version_name) || lacks_product_name(record.keys)));
}

std::optional<size_t> find_replaced_product(std::span<const ProductRecord> records,
                                            const ProductRequest& request, const TreeIndex& index) {
  auto match = std::ranges::find_if(
      records, [&](const ProductRecord& record) { return is_requested_product(record, request, index); });
  if (match == records.end() && request.adopted_key) {
    match = std::ranges::find_if(
        records, [&](const ProductRecord& record) { return record.keys.contains(*request.adopted_key); });
  }
  if (match != records.end()) return match - records.begin();
  // A patch or a pack can match as well as its game. The pattern of the name or equal paths decide, then
  // `--base`, and then the number of paths.
  std::optional<size_t> best_index;
  std::tuple<bool, bool, std::pair<size_t, uint64_t>> best_rank;
  for (const ProductRecord& record : records) {
    const bool is_derived = is_derived_version(records, record, request, index);
    if (!is_derived && !is_overwritten_product(record, request, index) &&
        !is_nested_version(record, request, index))
      continue;
    const FileOverlap overlap(record, index);
    if (const std::tuple rank(has_key_with_pattern(record, request.version_name) || overlap.has_equal_paths(),
                              is_derived, overlap.get_common_size());
        !best_index || rank > best_rank) {
      best_index = &record - records.data();
      best_rank = rank;
    }
  }
  return best_index;
}

}  // namespace rankcast
