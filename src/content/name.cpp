#include "content/name.hpp"

#include <fmt/format.h>
#include <openssl/asn1.h>

#include <algorithm>
#include <locale>

namespace rankcast {
namespace {

constexpr std::string_view kAliasSeparator = "/.rankcast/";

/// Fewer digits would let anyone find a rollback delta by trying all names.
constexpr size_t kMinDigestDigitCount = 8;

bool is_printable_utf8(std::string_view text) {
  for (ByteSpan bytes = as_byte_span(text); !bytes.empty();) {
    unsigned long code_point = 0;  // NOLINT(google-runtime-int): the type that OpenSSL requires
    const int size_bytes = UTF8_getc(bytes.data(), static_cast<int>(bytes.size()), &code_point);
    const bool is_control = code_point < 0x20 || (code_point >= 0x7F && code_point <= 0x9F);
    if (size_bytes <= 0 || is_control || code_point > 0x10FFFF) return false;
    bytes = bytes.subspan(static_cast<size_t>(size_bytes));
  }
  return true;
}

std::optional<std::string_view> find_name_error(std::string_view name) {
  if (!name.starts_with('/')) return "it must start with '/', as in /studio/game/patch-1.2";
  if (name.find('@') != std::string_view::npos) return "'@' is reserved for NAME@CONTENT_ID";
  while (!name.empty()) {
    name.remove_prefix(1);
    const std::string_view component = name.substr(0, name.find('/'));
    if (component.empty()) return "a component is empty";
    if (component == "." || component == "..") return "a component is '.' or '..'";
    if (component.starts_with(' ') || component.ends_with(' '))
      return "a component starts or ends with a space";
    name.remove_prefix(component.size());
  }
  return std::nullopt;
}

/// Returns whether `text` is the CONTENT_ID/COMPONENT of an internal name; see docs/tree-format.md.
bool is_internal_suffix(std::string_view text, bool may_be_truncated) {
  constexpr size_t kIdDigitCount = 2 * kDigestBytes;
  constexpr size_t kDeltaDigitCount = 32;
  constexpr size_t kMaxIndexDigitCount = 6;
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  if (text.find_first_not_of(kHexDigits) != kIdDigitCount || text[kIdDigitCount] != '/') return false;
  text.remove_prefix(kIdDigitCount + 1);
  if (text == "bases" || text == "successors") return true;
  if (text.size() <= kMaxIndexDigitCount)
    return text.find_first_not_of("0123456789") == std::string_view::npos;
  if (text.starts_with("route-") || text.starts_with("files-")) text.remove_prefix(text.find('-') + 1);
  return text.size() >= (may_be_truncated ? kMinDigestDigitCount : kDeltaDigitCount) &&
         text.size() <= kDeltaDigitCount && text.find_first_not_of(kHexDigits) == std::string_view::npos;
}

}  // namespace

Result<> validate_name(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "invalid name: it has {} bytes, and the limit is {}",
                      name.size(), kMaxNameBytes);
  }
  if (!is_printable_utf8(name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid name: it must be UTF-8 without control characters");
  }
  if (const auto error = find_name_error(name)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid name '{}': {}", name, *error);
  }
  return {};
}

Result<std::string> parse_name(std::string_view text) {
  text = trim_text(text);
  RANKCAST_RETURN_IF_ERROR(validate_name(text));
  return std::string(text);
}

Result<std::string> parse_publishable_name(std::string_view text) {
  Result<std::string> name = parse_name(text);
  if (name && is_internal_name(*name))
    return make_error(ErrorCode::kInvalidArgument, "invalid name '{}': the component .rankcast is reserved",
                      *name);
  return name;
}

Result<std::string> parse_name_prefix(std::string_view text) {
  text = trim_text(text);
  if (text == "/") return "/";
  if (text.ends_with('/')) text.remove_suffix(1);
  return parse_name(text);
}

Result<ContentId> parse_content_id(std::string_view text) {
  const std::optional<Bytes> bytes = parse_hex(trim_text(text));
  if (!bytes || bytes->size() != kDigestBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid content ID of {} characters: expected {} hexadecimal digits", text.size(),
                      2 * kDigestBytes);
  }
  ContentId content_id;
  std::ranges::copy(*bytes, content_id.bytes.begin());
  return content_id;
}

Result<ContentReference> parse_content_reference(std::string_view text) {
  const size_t separator_index = text.find('@');
  const Result<std::string> name = parse_name(text.substr(0, separator_index));
  RANKCAST_RETURN_IF_ERROR(name);
  if (separator_index == std::string_view::npos) return ContentReference{.name = *name};
  const Result<ContentId> content_id = parse_content_id(text.substr(separator_index + 1));
  RANKCAST_RETURN_IF_ERROR(content_id);
  return ContentReference{.name = *name, .content_id = *content_id};
}

bool has_name_prefix(std::string_view name, std::string_view prefix) {
  return name.starts_with(prefix) &&
         (prefix.ends_with('/') || name.size() == prefix.size() || name[prefix.size()] == '/');
}

std::string get_alias_prefix(std::string_view name, const ContentId& content_id) {
  return fmt::format("{}{}{}", name, kAliasSeparator, to_string(content_id));
}

std::string append_name_digest(std::string_view prefix, ByteSpan digest) {
  const std::string name = fmt::format("{}{}", prefix, format_hex(digest));
  return name.substr(0, std::max(kMaxNameBytes, prefix.size() + kMinDigestDigitCount));
}

Result<ContentReference> parse_alias_owner(std::string_view alias_name) {
  const size_t offset = alias_name.rfind(kAliasSeparator);
  if (offset == std::string_view::npos ||
      !is_internal_suffix(alias_name.substr(offset + kAliasSeparator.size()),
                          alias_name.size() == kMaxNameBytes))
    return make_error(ErrorCode::kInvalidArgument, "{} is not the name of an alias", alias_name);
  return parse_content_reference(
      fmt::format("{}@{}", alias_name.substr(0, offset),
                  alias_name.substr(offset + kAliasSeparator.size(), 2 * kDigestBytes)));
}

bool is_internal_name(std::string_view name) {
  return (std::string(name) + '/').find(kAliasSeparator) != std::string::npos;
}

bool is_data_name(std::string_view internal_name) {
  return internal_name.find_last_not_of("0123456789abcdef") == internal_name.rfind('/');
}

std::string to_string(const ContentId& content_id) { return format_hex(content_id.bytes); }

std::string to_string(const ContentReference& reference) {
  return reference.content_id ? fmt::format("{}@{}", reference.name, to_string(*reference.content_id))
                              : reference.name;
}

std::string to_lowercase(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(),
                         [](char character) { return std::tolower(character, std::locale::classic()); });
  return result;
}

std::string_view trim_text(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhitespace = " \t\r\n";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const size_t begin = text.find_first_not_of(kWhitespace);
  if (begin == std::string_view::npos) return {};
  return text.substr(begin, text.find_last_not_of(kWhitespace) + 1 - begin);
}

}  // namespace rankcast
