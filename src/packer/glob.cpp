#include "packer/glob.hpp"

#include <utf8proc.h>

#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace rankcast {
namespace {

using CodePoints = std::span<const utf8proc_int32_t>;

/// Returns the bytes of a `text` that is not UTF-8.
std::vector<utf8proc_int32_t> decode_nfc(std::string_view text) {
  const ByteSpan bytes = as_byte_span(text);
  const auto decompose = [&](std::span<utf8proc_int32_t> output) {
    return utf8proc_decompose(bytes.data(), std::ssize(bytes), output.data(), std::ssize(output),
                              UTF8PROC_COMPOSE);
  };
  const utf8proc_ssize_t count = decompose({});
  if (count <= 0) return {bytes.begin(), bytes.end()};
  std::vector<utf8proc_int32_t> code_points(count);
  code_points.resize(utf8proc_normalize_utf32(code_points.data(), decompose(code_points), UTF8PROC_COMPOSE));
  return code_points;
}

/// Returns the length of the first element of `pattern`, which is not `*`, if that matches `code_point`.
std::optional<size_t> match_element(CodePoints pattern, utf8proc_int32_t code_point) {
  if (pattern[0] == '[' && pattern.size() > 2 && code_point != '/') {
    const bool is_negated = pattern[1] == '!' || pattern[1] == '^';
    const size_t first_index = is_negated ? 2 : 1;
    bool is_listed = false;
    for (size_t index = first_index; index < pattern.size(); ++index) {
      if (pattern[index] == ']' && index > first_index)
        return is_listed != is_negated ? std::optional(index + 1) : std::nullopt;
      const utf8proc_int32_t lowest = pattern[index];
      if (index + 2 < pattern.size() && pattern[index + 1] == '-' && pattern[index + 2] != ']') index += 2;
      is_listed = is_listed || (lowest <= code_point && code_point <= pattern[index]);
    }
  }
  const bool is_match = pattern[0] == code_point || (pattern[0] == '?' && code_point != '/');
  return is_match ? std::optional<size_t>(1) : std::nullopt;
}

bool match_code_points(CodePoints pattern, CodePoints path) {
  std::optional<CodePoints> star_pattern;  // What follows the last `*`.
  CodePoints star_path;                    // What that `*` has not consumed.
  while (!pattern.empty() || !path.empty()) {
    if (!pattern.empty() && pattern[0] == '*') {
      star_pattern = pattern = pattern.subspan(1);
      star_path = path;
    } else if (const auto length =
                   pattern.empty() || path.empty() ? std::nullopt : match_element(pattern, path[0])) {
      pattern = pattern.subspan(*length);
      path = path.subspan(1);
    } else if (star_pattern && !star_path.empty() && star_path[0] != '/') {
      pattern = *star_pattern;
      path = star_path = star_path.subspan(1);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace

bool matches_glob(std::string_view pattern, std::string_view path) {
  return match_code_points(decode_nfc(pattern), decode_nfc(path));
}

}  // namespace rankcast
