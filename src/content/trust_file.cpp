#include "content/trust_file.hpp"

#include <algorithm>

#include "content/name.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kPemDashes = "-----";

/// A key has 43 or 59 base64 digits and one padding character. A line break can divide them.
constexpr size_t kMinKeyFragmentLength = 20;

bool is_ascii_alphanumeric(char character) {
  return (character >= '0' && character <= '9') || ((character | 0x20) >= 'a' && (character | 0x20) <= 'z');
}

bool is_base64_digit(char character) {
  return is_ascii_alphanumeric(character) || character == '+' || character == '/';
}

/// Recognizes a boundary line by its letters alone, which survive other spaces, dashes and encodings.
bool is_pem_boundary(std::string_view line) {
  std::string letters;
  std::ranges::copy_if(line, std::back_inserter(letters), is_ascii_alphanumeric);
  letters = to_lowercase(letters);
  for (const char* boundary : {"beginpublickey", "endpublickey", "beginrankcast", "endrankcast"}) {
    if (letters.find(boundary) != std::string::npos) return true;
  }
  return line.starts_with(kPemDashes) && kPublicKeyPemHeader.starts_with(line);  // A truncated header.
}

bool is_key_body(std::string_view line) {
  const bool has_padding = line.ends_with('=');
  if (has_padding) line.remove_suffix(1);
  const auto digit_count =
      static_cast<size_t>(std::find_if_not(line.rbegin(), line.rend(), is_base64_digit) - line.rbegin());
  return digit_count >= kMinKeyFragmentLength && (has_padding || digit_count == line.size());
}

/// Returns the PEM block with which `text` starts, up to the last dash of its footer.
std::string_view get_pem_block(std::string_view text) {
  const size_t footer_offset = text.find("-----END ");
  if (footer_offset == std::string_view::npos) return text;
  const size_t dashes_offset = text.find(kPemDashes, footer_offset + kPemDashes.size());
  return dashes_offset == std::string_view::npos ? text : text.substr(0, dashes_offset + kPemDashes.size());
}

Result<> add_pem_block(std::string_view block, std::string_view previous_item, TrustFile& file) {
  if (block.rfind("-----BEGIN") != 0)
    return make_error(ErrorCode::kInvalidArgument, "the key lacks its END line");
  if (block.starts_with(kPublicKeyPemHeader)) {
    if (file.publisher_key) {
      return make_error(ErrorCode::kInvalidArgument,
                        "found several public keys; give each key in its own file");
    }
    return parse_public_key_pem(block).map([&](const PublicKey& key) { file.publisher_key = key; });
  }
  if (block.starts_with(fmt::format("-----BEGIN {}", kRestrictionPemLabel))) {
    return parse_restriction_pem(block).map(
        [&](const Restriction& restriction) { file.restrictions.push_back(restriction); });
  }
  const Result<std::vector<PublicKey>> root_keys = parse_root_keys_pem(block);
  RANKCAST_RETURN_IF_ERROR(root_keys);
  if (root_keys->empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a PEM public key (BEGIN PUBLIC KEY), such as publisher.pub, or the output of "
                      "`rankcast export-key`");
  }
  (previous_item == kDefaultRootKeyLine ? file.default_root_keys : file.root_keys)
      .push_back(root_keys->front());
  return {};
}

/// Returns the length of the block or the comment line with which `text` starts.
Result<size_t> parse_trust_file_item(std::string_view text, std::string_view previous_item, TrustFile& file) {
  if (text.starts_with("-----BEGIN ")) {
    const std::string_view block = get_pem_block(text);
    return add_pem_block(block, previous_item, file).map([&] { return block.size(); });
  }
  const std::string_view line = text.substr(0, text.find('\n'));
  // A power loss during an append can leave zeros in place of a key.
  if (line.find('\0') != std::string_view::npos)
    return make_error(ErrorCode::kInvalidArgument,
                      "found a zero byte; copy the public key again as plain ASCII text");
  if (!is_pem_boundary(trim_text(line)) && !is_key_body(trim_text(line))) return line.size();
  return make_error(ErrorCode::kInvalidArgument,
                    "found a part of a key outside a valid PEM block; copy the public key again as plain "
                    "ASCII text, with its BEGIN and END lines");
}

}  // namespace

Result<TrustFile> parse_trust_file(std::string_view text) {
  TrustFile file;
  std::string_view previous_item;
  for (std::string_view rest = trim_text(text); !rest.empty(); rest = trim_text(rest)) {
    // Each of several concatenated files can have a byte order mark.
    rest = trim_text(rest);
    const Result<size_t> length = parse_trust_file_item(rest, previous_item, file);
    if (!length) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: {}",
                        1 + std::count(text.begin(), rest.begin(), '\n'), length.error().message);
    }
    previous_item = trim_text(rest.substr(0, *length));
    rest.remove_prefix(*length);
  }
  if (file.publisher_key || !file.root_keys.empty() || !file.default_root_keys.empty() ||
      !file.restrictions.empty())
    return file;
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a PEM public key (BEGIN PUBLIC KEY), such as publisher.pub");
}

}  // namespace rankcast
