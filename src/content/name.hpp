// Content names, such as /cilverne/starfall/patch-1.2, and the text form of content IDs.
#pragma once

#include "base/identifiers.hpp"
#include "base/result.hpp"

namespace rankcast {

inline constexpr size_t kMaxNameBytes = 512;

/// A name, optionally pinned to one content: NAME or NAME@CONTENT_ID.
struct ContentReference {
  std::string name;
  std::optional<ContentId> content_id;

  auto operator<=>(const ContentReference&) const = default;
};

/// Accepts one or more components, each after a '/'. A component is UTF-8 without control characters, '@' or
/// a space at either end, and is not "." or "..". All errors of this file are kInvalidArgument.
Result<> validate_name(std::string_view name);

/// Returns whether `text` is "/" or a valid name.
inline bool is_name_prefix(std::string_view text) { return text == "/" || validate_name(text); }

/// The parse functions take user input: they ignore a byte order mark and surrounding whitespace.
Result<std::string> parse_name(std::string_view text);

/// Like parse_name(), for a name to publish or a channel to set. It refuses the component .rankcast.
Result<std::string> parse_publishable_name(std::string_view text);

/// Accepts "/" or a name, with or without a trailing '/'. Returns "/" or a name.
Result<std::string> parse_name_prefix(std::string_view text);
Result<ContentId> parse_content_id(std::string_view text);
Result<ContentReference> parse_content_reference(std::string_view text);

/// Compares whole components: "/a" is a prefix of "/a" and "/a/b", but not of "/ab".
bool has_name_prefix(std::string_view name, std::string_view prefix);

/// Returns NAME/.rankcast/CONTENT_ID, under which a version keeps the earlier contents that it refers to.
std::string get_alias_prefix(std::string_view name, const ContentId& content_id);

/// Returns `prefix` and the hexadecimal `digest`, which form an internal name. It drops the digits beyond
/// kMaxNameBytes. The result is an invalid name if fewer than 8 digits fit.
std::string append_name_digest(std::string_view prefix, ByteSpan digest);

/// Returns the version that has the alias, rollback delta or waypoint record `alias_name`. Fails for a name
/// of any other form, which an earlier release can have published with the component .rankcast.
Result<ContentReference> parse_alias_owner(std::string_view alias_name);

/// Returns whether `name` has the component .rankcast. Only a prefix with that component lists such a name.
bool is_internal_name(std::string_view name);

/// Returns whether the last component is hexadecimal, as that of an alias or a rollback delta is. Any other
/// internal name is that of a waypoint record; see docs/tree-format.md.
bool is_data_name(std::string_view internal_name);

/// Returns 64 hexadecimal digits.
std::string to_string(const ContentId& content_id);
std::string to_string(const ContentReference& reference);

/// Returns `text` without a leading UTF-8 byte order mark and surrounding whitespace.
std::string_view trim_text(std::string_view text);

std::string to_lowercase(std::string_view text);

}  // namespace rankcast
