#include "update/product_identity.hpp"

#include "update/entry_content.hpp"

namespace rankcast {
namespace {

/// Separate products can share a license or a description, but those are a smaller part of their bytes than 1
/// in this.
constexpr uint64_t kIncidentalBytesDivisor = 100;

constexpr std::string_view kDigits = "0123456789";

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

bool has_common_pattern(const ProductKeys& left, const ProductKeys& right) {
  return std::ranges::any_of(left, [&](const std::string& key) {
    return std::ranges::count(right, make_name_pattern(key), make_name_pattern) > 0;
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
        has_retired_path_ |= index.retired_files.find_entry(entry.get_path()).has_value();
      }
    }
    for (const TreeEntry& entry : index.files.get_entries()) {
      if (entry.type == EntryType::kDirectory) continue;
      ++new_count_;
      has_retired_path_ |= record.retired_files.contains(entry.get_path());
    }
  }

  /// For names that differ only in a number, which can also identify an expansion.
  [[nodiscard]] bool confirms_similar_name() const {
    if (has_retired_path_) return true;
    const bool shares_product_file = has_changed_file_ || has_common_executable_;
    if (common_count_ == installed_count_ && shares_product_file) return true;
    return has_substantial_bytes() && (shares_product_file || has_common_majority() ||
                                       common_count_ == std::min(installed_count_, new_count_));
  }

  /// An expansion can override the program or most files of its game, but not both and most of its bytes too.
  [[nodiscard]] bool confirms_any_name() const {
    if (has_retired_path_) return has_common_executable_ || has_common_majority();
    return has_common_majority() &&
           (common_count_ == installed_count_ || (has_common_executable_ && has_most_installed_bytes()));
  }

  [[nodiscard]] bool confirms_unknown_name() const {
    return has_retired_path_
               ? common_count_ > 0
               : has_most_installed_bytes() && (has_common_executable_ || has_common_majority());
  }

 private:
  void add_common_path(const TreeEntry& installed_entry, const TreeEntry& new_entry, bool is_changed) {
    ++common_count_;
    common_installed_bytes_ += installed_entry.range.size_bytes;
    common_new_bytes_ += new_entry.range.size_bytes;
    has_changed_file_ |= is_changed;
    has_common_executable_ |= installed_entry.type == EntryType::kExecutable;
  }

  [[nodiscard]] bool has_common_majority() const {
    return 2 * common_count_ > std::max(installed_count_, new_count_);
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
  bool has_retired_path_ =
      false;  ///< One of the two has dropped a file of the other, which only `--base` records.
  bool has_changed_file_ = false;
  bool has_common_executable_ = false;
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

std::optional<size_t> find_replaced_product(std::span<const ProductRecord> records, const ProductKeys& keys,
                                            const TreeIndex& index) {
  const std::array<std::function<bool(const ProductRecord&)>, 3> rules{
      [&](const ProductRecord& record) { return has_common_key(keys, record.keys); },
      [&](const ProductRecord& record) {
        return has_common_pattern(keys, record.keys) && FileOverlap(record, index).confirms_similar_name();
      },
      [&](const ProductRecord& record) {
        const FileOverlap overlap(record, index);
        const bool lacks_name = keys.contains(kUnknownProductKey) || record.keys.contains(kUnknownProductKey);
        return overlap.confirms_any_name() || (lacks_name && overlap.confirms_unknown_name());
      }};
  for (const auto& is_replaced : rules) {
    if (const auto record = std::ranges::find_if(records, is_replaced); record != records.end())
      return record - records.begin();
  }
  return std::nullopt;
}

}  // namespace rankcast
