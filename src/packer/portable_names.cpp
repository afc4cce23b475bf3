#include "packer/portable_names.hpp"

#include <utf8proc.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <regex>

#include "content/name.hpp"
#include "update/commit/staging_locations.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kWindowsReservedCharacters = R"(<>:"\|?*)";

/// Linux counts bytes. A name within this limit also has at most the 255 UTF-16 units of Windows and exFAT.
constexpr size_t kMaxNameBytes = 255;

/// Returns nullopt unless `name` is UTF-8. `map_code_point` is applied first, if it is not null.
std::optional<std::string> map_name(std::string_view name, int options, utf8proc_custom_func map_code_point) {
  uint8_t* mapped = nullptr;
  const auto size_bytes =
      utf8proc_map_custom(as_byte_span(name).data(), std::ssize(name), &mapped,
                          static_cast<utf8proc_option_t>(options), map_code_point, nullptr);
  const std::unique_ptr<uint8_t, void (*)(void*)> owner(mapped, std::free);
  if (size_bytes < 0) return std::nullopt;
  return std::string(as_string_view({mapped, static_cast<size_t>(size_bytes)}));
}

/// Returns a form that is equal for two names if any platform takes them for equal. NTFS and exFAT compare in
/// upper case. APFS and ext4 fold case and decompose, and ext4 and HFS+ skip the ignorable code points.
std::optional<std::string> fold_name(std::string_view name) {
  return map_name(name, UTF8PROC_CASEFOLD | UTF8PROC_DECOMPOSE | UTF8PROC_IGNORE,
                  [](utf8proc_int32_t code_point, void* /*data*/) { return utf8proc_toupper(code_point); });
}

/// Windows opens a device for these names in any directory, with any extension.
bool is_windows_device_name(const std::string& folded_name) {
  static const std::regex kPattern(R"((con|prn|aux|nul|conin\$|conout\$|(com|lpt)([0-9]|¹|²|³)) *(\..*)?)");
  return std::regex_match(folded_name, kPattern);
}

/// Returns the requirement that `name` violates, if there is one.
std::optional<std::string> find_name_violation(const std::string& name,
                                               const std::optional<std::string>& folded_name) {
  if (!folded_name || std::ranges::any_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; }))
    return "must have a name in UTF-8 without control characters";
  if (name.size() > kMaxNameBytes) return fmt::format("must have a name of at most {} bytes", kMaxNameBytes);
  if (const size_t offset = name.find_first_of(kWindowsReservedCharacters); offset != std::string::npos)
    return fmt::format("has the character {}, which Windows and exFAT refuse", name[offset]);
  if (name.ends_with('.') || name.ends_with(' '))
    return "ends with a period or a space, which Windows removes";
  if (folded_name->empty() || *folded_name == "." || *folded_name == "..")
    return "has only periods and code points that a case-folding file system ignores";
  if (is_windows_device_name(*folded_name)) return "has the name of a device on Windows";
  if (folded_name->starts_with(kOutputStagingPrefix))
    return fmt::format("starts with {}, as the temporary files of an update do", kOutputStagingPrefix);
  if (is_valid_entry_path(name) && !is_valid_entry_path(*folded_name))
    return fmt::format("starts with {} on a case-folding file system", kReservedPathPrefix);
  return std::nullopt;
}

/// Windows also gives each long name a short one, such as "levelo~1.dat" for "level one.data". Returns those
/// with the first four numbers; later ones contain a hash.
std::vector<std::string> list_short_names(const std::string& folded_name) {
  static const std::regex kShortPattern(R"([^. +,;=\[\]]{1,8}(\.[^. +,;=\[\]]{1,3})?)");
  if (std::regex_match(folded_name, kShortPattern)) return {};
  const auto shorten_part = [](std::string part, size_t max_size) {
    std::erase_if(part, [](char character) { return character == ' ' || character == '.'; });
    std::ranges::replace_if(
        part, [](char character) { return std::strchr("+,;=[]", character) != nullptr; }, '_');
    return part.substr(0, max_size);
  };
  const std::filesystem::path path(folded_name);
  const std::string extension = path.has_extension() ? '.' + shorten_part(path.extension(), 3) : "";
  std::vector<std::string> names;
  for (const int number : {1, 2, 3, 4})
    names.push_back(fmt::format("{}~{}{}", shorten_part(path.stem(), 6), number, extension));
  return names;
}

std::string make_printable_name(std::string name) {
  const bool is_utf8 = map_name(name, 0, nullptr).has_value();
  std::ranges::replace_if(
      name, [&](unsigned char byte) { return std::iscntrl(byte) != 0 || (byte > INT8_MAX && !is_utf8); },
      '?');
  return name;
}

}  // namespace

Result<> check_portable_names(const std::filesystem::path& directory, std::span<const std::string> names) {
  std::map<std::string, std::string_view> folded_names;
  for (const std::string& name : names) {
    const std::optional<std::string> folded_name = fold_name(name);
    if (const std::optional<std::string> violation = find_name_violation(name, folded_name)) {
      return make_error(ErrorCode::kInvalidArgument, "{} {}",
                        (directory / make_printable_name(name)).string(), *violation);
    }
    if (const auto [other, is_new] = folded_names.emplace(*folded_name, name); !is_new) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} and {} would collide on a case-insensitive file system",
                        (directory / name).string(), (directory / other->second).string());
    }
  }
  if (std::ranges::none_of(names,
                           [](const std::string& name) { return name.find('~') != std::string::npos; }))
    return {};
  for (const auto& [folded_name, name] : folded_names) {
    for (const std::string& short_name : list_short_names(folded_name)) {
      if (const auto other = folded_names.find(short_name); other != folded_names.end()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} would collide with the short name of {} on Windows",
                          (directory / other->second).string(), (directory / name).string());
      }
    }
  }
  return {};
}

std::optional<std::string> find_link_beside_windows_program(const FileTable& files) {
  const std::vector<TreeEntry>& entries = files.get_entries();
  const auto is_windows_program = [](const TreeEntry& entry) {
    return to_lowercase(entry.get_path()).ends_with(".exe");
  };
  const auto link = std::ranges::find(entries, EntryType::kLink, &TreeEntry::type);
  if (link == entries.end() || std::ranges::none_of(entries, is_windows_program)) return std::nullopt;
  return link->get_path();
}

}  // namespace rankcast
