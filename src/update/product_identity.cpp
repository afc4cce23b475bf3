#include "update/product_identity.hpp"

#include <charconv>

#include "update/entry_content.hpp"

namespace rankcast {
namespace {

/// Separate products can share a license or a description, but those are a smaller part of their bytes than 1
/// in this.
constexpr uint64_t kIncidentalBytesDivisor = 100;

constexpr std::string_view kDigits = "0123456789";
constexpr uint64_t kMaxPrecedingDistance = 4;
constexpr size_t kMaxPrecedingNameCount = 20;

/// Returns the offset of the version number in `component`, which it extends to the end of.
std::optional<size_t> find_version_number(std::string_view component) {
  const size_t offset = component.find_first_of(kDigits);
  if (offset == std::string_view::npos) return std::nullopt;
  const std::string_view prefix = component.substr(0, offset);
  const std::string_view number = component.substr(offset);
  if (number.find_first_not_of("0123456789.-_") != std::string_view::npos) return std::nullopt;
  if (prefix.empty() || prefix == "v" || prefix == "V") return 0;
  return number.find('.') == std::string_view::npos ? std::nullopt : std::optional(offset);
}

// Only the name of the version is compared. In that of a channel, the last number identifies the product.
bool has_common_pattern(const std::string& version_name, const ProductKeys& keys) {
  return !version_name.empty() &&
         std::ranges::count(keys, make_name_pattern(version_name), make_name_pattern) > 0;
}

bool has_key_numbered_alike(const std::string& version_name, const ProductKeys& keys) {
  return std::ranges::any_of(keys,
                             [&](const std::string& key) { return are_numbered_alike(version_name, key); });
}

bool lacks_product_name(const ProductKeys& keys) {
  return std::ranges::any_of(keys, [](const std::string& key) { return !key.starts_with('/'); });
}

/// Replaces the rest of the last component that has a number, from that number on.
std::string make_loose_name_pattern(std::string_view name) {
  for (std::string_view prefix = name; !prefix.empty(); prefix = get_parent_path(prefix)) {
    const size_t offset = prefix.find_first_of(kDigits, prefix.rfind('/') + 1);
    if (offset == std::string_view::npos) continue;
    // A number that starts a word, as in "4k-textures", is no version number.
    const size_t end = prefix.find_first_not_of(kDigits, offset);
    if (end != std::string_view::npos && std::string_view(".-_+").find(prefix[end]) == std::string_view::npos)
      continue;
    return fmt::format("{}*{}", name.substr(0, offset), name.substr(prefix.size()));
  }
  return std::string(name);
}

/// Returns whether the names differ only in a number, which has equally many fields in both. That excludes
/// the channel "1.2/linux" and its version "1.2.0/linux".
bool are_sibling_names(const std::string& left, const std::string& right) {
  const auto count_separators = [](const std::string& name) {
    return std::ranges::count_if(
        name, [](char character) { return character == '.' || character == '-' || character == '_'; });
  };
  return left != right && make_name_pattern(left) == make_name_pattern(right) &&
         count_separators(left) == count_separators(right);
}

/// A build for Windows has no executable bits.
bool is_program_entry(const TreeEntry& entry) {
  return entry.type == EntryType::kExecutable || convert_to_lower_case(entry.get_path()).ends_with(".exe");
}

/// Such tables cannot be installed together, if `ignores_case` describes the file system.
bool has_file_at_directory_path(const FileTable& files, const FileTable& other_files, bool ignores_case) {
  const auto get_key = [ignores_case](const TreeEntry& entry) {
    return ignores_case ? convert_to_lower_case(entry.get_path()) : std::string(entry.get_path());
  };
  PathList directories;
  for (const TreeEntry& entry : other_files.get_entries()) {
    if (entry.type == EntryType::kDirectory) directories.insert(get_key(entry));
  }
  return std::ranges::any_of(files.get_entries(), [&](const TreeEntry& entry) {
    return entry.type != EntryType::kDirectory && directories.contains(get_key(entry));
  });
}

/// Compares the files and links of an installed product with those of a new version.
class FileOverlap {
 public:
  FileOverlap(const ProductRecord& record, const TreeIndex& index)
      : installed_bytes_(record.files.get_stream_size()), new_bytes_(index.files.get_stream_size()) {
    for (const TreeEntry& entry : record.files.get_entries()) {
      if (entry.type == EntryType::kDirectory) continue;
      ++installed_count_;
      if (const std::optional<size_t> match = index.files.find_entry(entry.get_path())) {
        const TreeEntry& new_entry = index.files.get_entries()[*match];
        add_common_path(
            entry, new_entry,
            get_listed_content(record.files, entry) != get_listed_content(index.files, new_entry));
      } else {
        retired_count_ += index.retired_files.find_entry(entry.get_path()) ? 1 : 0;
        drops_executable_ |= is_program_entry(entry);
      }
    }
    for (const TreeEntry& entry : index.files.get_entries()) {
      if (entry.type == EntryType::kDirectory) continue;
      ++new_count_;
      restored_count_ += record.retired_files.contains(entry.get_path()) ? 1 : 0;
    }
  }

  /// For names that differ only in a number, which can also identify an expansion. Expansions overwrite each
  /// other's files and ship the same tools, so neither suffices.
  [[nodiscard]] bool confirms_similar_name() const {
    if (has_lineage() || (has_retired_path() && has_common_majority())) return true;
    if (common_count_ == installed_count_ &&
        (has_changed_file_ || has_common_executable_ || has_substantial_bytes()))
      return true;
    if (!has_substantial_bytes()) return false;
    if (common_count_ == new_count_ && (has_common_executable_ || 2 * unchanged_bytes_ >= new_bytes_))
      return true;
    return (has_common_majority() && has_common_executable_) || has_large_overlap();
  }

  /// For names that are numbered alike.
  [[nodiscard]] bool confirms_numbered_name() const {
    return has_lineage() && (has_common_executable_ || has_common_majority());
  }

  /// An expansion can override the program or most files of its game, but not both and most of its bytes too.
  /// It can have its game as `--base`.
  [[nodiscard]] bool confirms_any_name() const {
    if (has_lineage() && has_large_overlap() && !drops_executable_) return true;
    return has_common_majority() &&
           (common_count_ == installed_count_ || (has_common_executable_ && has_most_installed_bytes()));
  }

  [[nodiscard]] bool confirms_unknown_name() const {
    return has_lineage() && has_common_majority() && !drops_executable_;
  }

  [[nodiscard]] bool drops_executable() const { return drops_executable_; }
  [[nodiscard]] bool has_common_executable() const { return has_common_executable_; }
  [[nodiscard]] bool has_common_path() const { return common_count_ > 0; }
  [[nodiscard]] bool has_common_program() const { return has_common_program_ && has_substantial_bytes(); }

  /// Only `--base` records the files that a version drops. This holds if it explains most of the paths that
  /// one of the two lacks.
  [[nodiscard]] bool has_lineage() const {
    return 2 * retired_count_ > installed_count_ - common_count_ ||
           2 * restored_count_ > new_count_ - common_count_;
  }

 private:
  void add_common_path(const TreeEntry& installed_entry, const TreeEntry& new_entry, bool is_changed) {
    ++common_count_;
    common_installed_bytes_ += installed_entry.range.size_bytes;
    common_new_bytes_ += new_entry.range.size_bytes;
    has_changed_file_ |= is_changed;
    unchanged_bytes_ += is_changed ? 0 : new_entry.range.size_bytes;
    has_common_executable_ |= installed_entry.type == EntryType::kExecutable;
    has_common_program_ |= is_program_entry(installed_entry);
  }

  [[nodiscard]] bool has_common_majority() const {
    return 2 * common_count_ > std::max(installed_count_, new_count_);
  }
  [[nodiscard]] bool has_retired_path() const { return retired_count_ + restored_count_ > 0; }
  [[nodiscard]] bool has_large_overlap() const {
    return 4 * common_count_ > 3 * std::max(installed_count_, new_count_) && has_most_installed_bytes() &&
           2 * common_new_bytes_ >= new_bytes_;
  }
  [[nodiscard]] bool has_most_installed_bytes() const {
    return 2 * common_installed_bytes_ >= installed_bytes_;
  }
  [[nodiscard]] bool has_substantial_bytes() const {
    return common_installed_bytes_ >= installed_bytes_ / kIncidentalBytesDivisor &&
           common_new_bytes_ >= new_bytes_ / kIncidentalBytesDivisor;
  }

  uint64_t installed_bytes_;
  uint64_t new_bytes_;
  uint64_t common_installed_bytes_ = 0;
  uint64_t common_new_bytes_ = 0;
  size_t installed_count_ = 0;
  size_t new_count_ = 0;
  size_t common_count_ = 0;
  uint64_t unchanged_bytes_ = 0;
  size_t retired_count_ = 0;   ///< Installed paths that the version has dropped.
  size_t restored_count_ = 0;  ///< Paths of the version that the installed one has dropped.
  bool drops_executable_ = false;

  bool has_changed_file_ = false;
  bool has_common_executable_ = false;
  bool has_common_program_ = false;
};

}  // namespace

bool has_common_key(const ProductKeys& left, const ProductKeys& right) {
  return std::ranges::any_of(left, [&](const std::string& key) { return right.contains(key); });
}

std::string make_name_pattern(std::string_view name) {
  for (std::string_view prefix = name; !prefix.empty(); prefix = get_parent_path(prefix)) {
    const size_t offset = prefix.rfind('/') + 1;
    if (const std::optional<size_t> number_offset = find_version_number(prefix.substr(offset)))
      return fmt::format("{}*{}", name.substr(0, offset + *number_offset), name.substr(prefix.size()));
  }
  return std::string(name);
}

std::vector<std::string> list_preceding_names(const std::string& name) {
  const std::string pattern = make_name_pattern(name);
  if (pattern == name) return {};
  const size_t begin = std::ranges::mismatch(name, pattern).in1 - name.begin();
  const size_t end = std::min(name.find('/', begin), name.size());
  std::vector<std::string> names;
  for (size_t field_end = end; field_end > begin && names.size() < kMaxPrecedingNameCount;) {
    const size_t last = name.find_last_of(kDigits, field_end - 1);
    if (last == std::string::npos || last < begin) break;
    const size_t first = name.find_last_not_of(kDigits, last) + 1;
    uint64_t number = 0;
    std::from_chars(&name[first], &name[last] + 1, number);
    const size_t width = name[first] == '0' ? last + 1 - first : 0;
    const auto add_name = [&](uint64_t distance, std::string_view suffix) {
      names.push_back(fmt::format("{}{:0{}}{}", name.substr(0, first), number - distance,
                                  std::max<size_t>(width, 1), suffix));
    };
    const std::string suffix = name.substr(last + 1);
    for (uint64_t distance = 1; distance <= std::min(number, kMaxPrecedingDistance); ++distance)
      add_name(distance, suffix);
    // 2.0 can follow 1.1 to 1.9.
    for (char digit = '9'; number > 0 && suffix.starts_with(".0") && digit > '0'; --digit)
      add_name(1, fmt::format(".{}{}", digit, suffix.substr(2)));
    field_end = first;
  }
  return names;
}

bool has_sibling_channel(const ProductRecord& record, const ProductRequest& request) {
  const std::string version_pattern = make_name_pattern(request.version_name);
  const bool has_requested_channel = !request.requested_name.empty() &&
                                     request.requested_name != request.version_name &&
                                     record.keys.contains(request.requested_name);
  const auto is_channel_of_version = [&](const std::string& key) {
    if (has_requested_channel) return key == request.requested_name;
    if (key == request.version_name) return false;
    // "440/stable" is a channel of "440/1.0", also if the request does not name it.
    return version_pattern.starts_with(fmt::format("{}/", get_parent_path(key)));
  };
  return std::ranges::any_of(record.keys, [&](const std::string& channel) {
    // A channel whose name ends with its number, such as "game/1.2", belongs to a series of versions.
    return is_channel_of_version(channel) && !make_name_pattern(channel).ends_with('*') &&
           std::ranges::any_of(record.keys,
                               [&](const std::string& key) { return are_sibling_names(channel, key); });
  });
}

bool has_common_base(const ProductRecord& record, const std::string& version_name, const TreeIndex& index) {
  bool has_common_retired_file = false;
  for (const TreeEntry& entry : index.retired_files.get_entries()) {
    if (!record.retired_files.contains(entry.get_path())) continue;
    // Two expansions that have their game as `--base` both drop its program.
    if (is_program_entry(entry)) return false;
    has_common_retired_file = true;
  }
  return has_common_retired_file && has_common_pattern(version_name, record.keys) &&
         FileOverlap(record, index).has_common_program();
}

bool has_common_lineage(const ProductRecord& record, const TreeIndex& index) {
  return FileOverlap(record, index).has_lineage();
}

bool are_numbered_alike(std::string_view left, std::string_view right) {
  return !left.empty() && make_loose_name_pattern(left) == make_loose_name_pattern(right);
}

bool is_similar_product(const ProductRecord& record, const std::string& version_name,
                        const TreeIndex& index) {
  const FileOverlap overlap(record, index);
  return overlap.has_lineage() ||
         (overlap.has_common_path() &&
          (has_common_pattern(version_name, record.keys) || lacks_product_name(record.keys)));
}

std::optional<size_t> find_replaced_product(std::span<const ProductRecord> records,
                                            const ProductRequest& request, const TreeIndex& index) {
  const std::string& name = request.version_name;
  const auto has_key = [](const std::string& key, const ProductRecord& record) {
    return !key.empty() && record.keys.contains(key);
  };
  const std::array<std::function<bool(const ProductRecord&)>, 4> rules{
      [&](const ProductRecord& record) {
        return (has_key(name, record) || has_key(request.requested_name, record)) &&
               !has_sibling_channel(record, request);
      },
      [&](const ProductRecord& record) {
        return request.adopts_unnamed_product && record.keys.contains(kUnknownProductKey);
      },
      [&](const ProductRecord& record) {
        if (!has_common_pattern(name, record.keys)) return false;
        const FileOverlap overlap(record, index);
        // A merged record can have the names of an expansion, and the files of its `--base`.
        if (overlap.drops_executable() && has_sibling_channel(record, request)) return false;
        const bool ignores_case = overlap.has_common_executable();
        return overlap.confirms_similar_name() ||
               (overlap.has_common_program() &&
                (has_file_at_directory_path(record.files, index.files, ignores_case) ||
                 has_file_at_directory_path(index.files, record.files, ignores_case)));
      },
      [&](const ProductRecord& record) {
        const FileOverlap overlap(record, index);
        return overlap.confirms_any_name() ||
               (has_key_numbered_alike(name, record.keys) && overlap.confirms_numbered_name()) ||
               (name.empty() && overlap.has_lineage()) ||
               (lacks_product_name(record.keys) && overlap.confirms_unknown_name());
      }};
  for (const auto& is_replaced : rules) {
    if (const auto record = std::ranges::find_if(records, is_replaced); record != records.end())
      return record - records.begin();
  }
  return std::nullopt;
}

}  // namespace rankcast
