#include "update/version_names.hpp"

#include <algorithm>
#include <charconv>

#include "tree/file_table.hpp"

namespace rankcast {
namespace {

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

std::vector<uint64_t> list_name_numbers(std::string_view name) {
  std::vector<uint64_t> numbers;
  for (size_t offset = name.find_first_of(kDigits); offset != std::string_view::npos;
       offset = name.find_first_of(kDigits, name.find_first_not_of(kDigits, offset)))
    std::from_chars(&name[offset], name.data() + name.size(), numbers.emplace_back(UINT64_MAX));
  return numbers;
}

bool lacks_number(std::string_view name) {
  const std::string loose_pattern = make_loose_name_pattern(name);
  return make_name_pattern(name) == name && loose_pattern.find("-*") == std::string::npos &&
         loose_pattern.find("_*") == std::string::npos;
}

std::string remove_numbers(std::string_view name) {
  std::string words(name);
  std::erase_if(words, [](char character) {
    return character == '.' || kDigits.find(character) != std::string_view::npos;
  });
  return words;
}

/// One run of digits in a version number.
struct NumberField {
  std::string prefix;
  uint64_t number = 0;
  size_t width = 1;
  std::string suffix;

  [[nodiscard]] std::string format_name(uint64_t other_number, std::string_view other_suffix) const {
    return fmt::format("{}{:0{}}{}", prefix, other_number, width, other_suffix);
  }
};

/// Returns the fields of the part of `name` that `pattern` replaces, with the last one first.
std::vector<NumberField> list_number_fields(const std::string& name, const std::string& pattern) {
  if (pattern == name) return {};
  const size_t begin = std::ranges::mismatch(name, pattern).in1 - name.begin();
  std::vector<NumberField> fields;
  for (size_t field_end = std::min(name.find('/', begin), name.size()); field_end > begin;) {
    const size_t last = name.find_last_of(kDigits, field_end - 1);
    if (last == std::string::npos || last < begin) break;
    const size_t first = name.find_last_not_of(kDigits, last) + 1;
    fields.push_back(
        {name.substr(0, first), 0, name[first] == '0' ? last + 1 - first : 1, name.substr(last + 1)});
    std::from_chars(&name[first], &name[last] + 1, fields.back().number);
    field_end = first;
  }
  return fields;
}

std::vector<std::string> list_lower_names(const std::string& name, const std::string& pattern) {
  std::vector<std::string> names;
  for (const NumberField& field : list_number_fields(name, pattern)) {
    if (names.size() >= kMaxPrecedingNameCount) break;
    for (uint64_t distance = 1; distance <= std::min(field.number, kMaxPrecedingDistance); ++distance) {
      names.push_back(field.format_name(field.number - distance, field.suffix));
      // 10 can follow 09 as well as 9.
      NumberField padded_field = field;
      padded_field.width = std::max(field.width, std::to_string(field.number).size());
      if (std::string padded_name = padded_field.format_name(field.number - distance, field.suffix);
          padded_name != names.back())
        names.push_back(std::move(padded_name));
    }
    // 2.0 can follow 1.1 to 1.9.
    for (char digit = '9'; field.number > 0 && field.suffix.starts_with(".0") && digit > '0'; --digit)
      names.push_back(
          field.format_name(field.number - 1, fmt::format(".{}{}", digit, field.suffix.substr(2))));
  }
  return names;
}

}  // namespace

std::string make_name_pattern(std::string_view name) {
  for (std::string_view prefix = name; !prefix.empty(); prefix = get_parent_path(prefix)) {
    const size_t offset = prefix.rfind('/') + 1;
    if (const std::optional<size_t> number_offset = find_version_number(prefix.substr(offset)))
      return fmt::format("{}*{}", name.substr(0, offset + *number_offset), name.substr(prefix.size()));
  }
  return std::string(name);
}

std::vector<std::string> list_preceding_names(const std::string& name) {
  return list_lower_names(name, make_name_pattern(name));
}

std::vector<std::string> list_succeeding_names(const std::string& name) {
  std::vector<std::string> names;
  std::string reset_name = name;  // The fields after the current one are 0, as 2.0 follows 1.9.
  for (const NumberField& field : list_number_fields(name, make_name_pattern(name))) {
    if (names.size() >= kMaxPrecedingNameCount) break;
    const std::string suffix = reset_name.substr(name.size() - field.suffix.size());
    for (uint64_t distance = 1; distance <= kMaxPrecedingDistance; ++distance)
      names.push_back(field.format_name(field.number + distance, suffix));
    reset_name = field.format_name(0, suffix);
  }
  return names;
}

std::vector<std::string> list_likely_base_names(const std::string& name) {
  const std::string loose_pattern = make_loose_name_pattern(name);
  if (loose_pattern == name) return list_preceding_names(name);
  const size_t begin = std::ranges::mismatch(name, loose_pattern).in1 - name.begin();
  const size_t end = std::min(name.find('/', begin), name.size());
  std::vector<std::string> names = list_lower_names(name, loose_pattern);
  const size_t separator_offset = std::string_view(name).substr(0, end).find_last_of(".-_+");
  if (separator_offset == std::string_view::npos || separator_offset < begin) return names;
  std::string shorter_name = name.substr(0, separator_offset) + name.substr(end);
  // A suffix such as "-rc1" can also follow a version that has none.
  if (!have_common_pattern(name, shorter_name))
    std::ranges::move(list_lower_names(shorter_name, loose_pattern), std::back_inserter(names));
  names.insert(names.begin() + (names.empty() ? 0 : 1), std::move(shorter_name));
  return names;
}

bool have_common_pattern(std::string_view left, std::string_view right) {
  return !left.empty() && make_name_pattern(left) == make_name_pattern(right);
}

bool has_dotted_number(std::string_view name) {
  const std::string pattern = make_name_pattern(name);
  const std::string_view rest = name.substr(std::ranges::mismatch(name, pattern).in1 - name.begin());
  return rest.find('.') < rest.find('/');
}

bool are_numbered_alike(std::string_view left, std::string_view right) {
  return have_common_pattern(left, right) ||
         (!left.empty() && make_loose_name_pattern(left) == make_loose_name_pattern(right));
}

bool differ_only_in_numbers(std::string_view left, std::string_view right) {
  return are_numbered_alike(left, right) && remove_numbers(left) == remove_numbers(right);
}

bool is_named_as_other_product(std::string_view name, std::span<const std::string> other_names) {
  if (other_names.empty() || (lacks_number(name) && std::ranges::all_of(other_names, lacks_number)))
    return false;
  return std::ranges::none_of(other_names, [&](std::string_view other) {
    return are_numbered_alike(name, other) || remove_numbers(name) == remove_numbers(other);
  });
}

bool has_lower_number(std::string_view left, std::string_view right) {
  return std::pair(list_name_numbers(left), left.size()) < std::pair(list_name_numbers(right), right.size());
}

std::string_view get_common_directory(std::string_view left, std::string_view right) {
  const std::string_view prefix = left.substr(0, std::ranges::mismatch(left, right).in1 - left.begin());
  return prefix.substr(0, prefix.rfind('/') + 1);
}

bool have_separate_series(std::vector<std::string_view> names) {
  std::erase_if(names, lacks_number);
  if (names.empty()) return false;
  const auto [first, last] = std::ranges::minmax(names);
  const size_t offset = get_common_directory(first, last).size();
  std::erase_if(names, [&](std::string_view name) { return lacks_number(name.substr(offset)); });
  return !std::ranges::all_of(names,
                              [&](std::string_view name) { return are_numbered_alike(names[0], name); });
}

}  // namespace rankcast
