#include "mirror/generation_keys.hpp"

#include <bit>

#include "base/message_fields.hpp"
#include "mirror/mirror_format.hpp"

namespace rankcast {
namespace {

/// Covers all generations of the largest content.
constexpr uint8_t kMaxSubtreeHeight = 31;
constexpr size_t kMaxSubtreeBytes = 5 + 1 + kDigestBytes;
constexpr size_t kMaxKeyFileHeaderBytes = kFrameTagBytes + kDigestBytes + 5;

/// The content ID would not do, because errors and logs show it.
ReleaseKey derive_content_key(const Manifest& content, const Digest& secret) {
  return {compute_hmac(compute_hmac(secret, content.tree_root), content.content_hash)};
}

}  // namespace

GenerationKeys GenerationKeys::derive_keys(const Manifest& content, const Digest& content_secret) {
  const ReleaseKey root_key = derive_content_key(content, content_secret);
  const auto height =
      static_cast<uint8_t>(std::bit_width(ContentLayout(content.size_bytes).get_generation_count()));
  GenerationKeys keys;
  keys.directory_id_ = derive_path_digest(root_key);
  keys.subtrees_ = {{0, height, root_key}};
  return keys;
}

GenerationKeys GenerationKeys::derive_single_key(const Manifest& content, const Digest& content_secret) {
  GenerationKeys keys = derive_keys(content, content_secret);
  keys.has_single_key_ = true;
  return keys;
}

std::optional<GenerationKeys> GenerationKeys::parse_keys(ByteSpan bytes) {
  ByteReader reader(bytes);
  GenerationKeys keys;
  keys.directory_id_ = reader.read_array<kDigestBytes>();
  uint64_t previous_end = 0;
  keys.subtrees_ = read_list(reader, bytes.size(), [&](ByteReader& input) {
    const Subtree subtree{input.read_varint<GenerationIndex>(),
                          input.read_varint<uint8_t>(kMaxSubtreeHeight),
                          {input.read_array<kDigestBytes>()}};
    if (subtree.begin < previous_end || std::countr_zero(subtree.begin) < subtree.height ||
        subtree.get_end() > uint64_t{1} << kMaxSubtreeHeight)
      input.set_invalid();
    previous_end = subtree.get_end();
    return subtree;
  });
  return reader.accept_if_complete(std::move(keys));
}

Bytes GenerationKeys::encode_keys() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(directory_id_);
  write_list(writer, subtrees_, [](ByteWriter& output, const Subtree& subtree) {
    output.write_varint(subtree.begin);
    output.write_varint(subtree.height);
    output.write_bytes(subtree.key.bytes);
  });
  return bytes;
}

GenerationKeys GenerationKeys::select_keys(const GenerationSet& generations) const {
  GenerationKeys keys;
  keys.directory_id_ = directory_id_;
  for (auto [begin, end] : generations.get_ranges()) {
    while (begin < end) {
      const auto height = static_cast<uint8_t>(
          std::min<int>(std::countr_zero(begin), static_cast<int>(std::bit_width(end - begin)) - 1));
      keys.subtrees_.push_back({begin, height, find_node_key(begin, height).value()});
      begin += GenerationIndex{1} << height;
    }
  }
  return keys;
}

std::optional<ReleaseKey> GenerationKeys::find_key(GenerationIndex index) const {
  return has_single_key_ ? subtrees_.front().key : find_node_key(index, 0);
}

std::optional<ReleaseKey> GenerationKeys::find_node_key(GenerationIndex index, uint8_t height) const {
  const auto subtree = std::ranges::upper_bound(subtrees_, uint64_t{index}, {}, &Subtree::get_end);
  if (subtree == subtrees_.end() || subtree->begin > index || subtree->height < height) return std::nullopt;
  HmacContext hmac;
  ReleaseKey key = subtree->key;
  for (int level = subtree->height - 1; level >= height; --level)
    key.bytes = hmac.compute_digest(key.bytes, as_byte_span((index >> level & 1) != 0 ? "1" : "0"));
  return key;
}

GenerationSet GenerationKeys::list_generations() const {
  GenerationSet generations;
  for (const Subtree& subtree : subtrees_)
    generations.add_range({subtree.begin, static_cast<GenerationIndex>(subtree.get_end())});
  return generations;
}

GenerationKeyFile::GenerationKeyFile(const Manifest& content, const ReleaseKey& prefix_key)
    : file_key_(
          derive_content_key(content, compute_hmac(prefix_key.bytes, as_byte_span("rankcast mirror keys")))),
      max_size_bytes_(kMaxKeyFileHeaderBytes +
                      (kMaxSubtreeBytes * ContentLayout(content.size_bytes).get_generation_count())) {}

std::string GenerationKeyFile::get_path() const {
  return fmt::format("{}/{}", kMirrorRecordDirectory, format_hex(derive_path_digest(file_key_)));
}

Bytes GenerationKeyFile::seal_keys(const GenerationKeys& keys) const {
  return encrypt_frame(file_key_, keys.encode_keys());
}

std::optional<GenerationKeys> GenerationKeyFile::open_keys(ByteSpan bytes) const {
  return GenerationKeys::parse_keys(decrypt_frame(file_key_, bytes).value_or(Bytes()));
}

std::vector<std::string> list_token_prefixes(std::string_view restricted_prefix, std::string_view name) {
  std::vector<std::string> prefixes{std::string(restricted_prefix)};
  while (prefixes.back().size() < name.size())
    prefixes.emplace_back(name.substr(0, name.find('/', prefixes.back().size() + 1)));
  return prefixes;
}

}  // namespace rankcast
