// The keys of a restricted content on a mirror, and the files that give them to the tokens of a prefix. See
// docs/mirrors.md.
#pragma once

#include "content/manifest.hpp"

namespace rankcast {

/// The key of each generation is a leaf of a binary tree, in which a node's key gives those of its children.
/// A token thus gets exactly the generations that a router would serve it, also of another title's base.
class GenerationKeys {
 public:
  /// Has all keys of `content`. `content_secret` is a result of derive_content_secret().
  static GenerationKeys derive_keys(const Manifest& content, const Digest& content_secret);

  /// The same for a mirror of release 0.5.0, on which all generations have one key.
  static GenerationKeys derive_single_key(const Manifest& content, const Digest& content_secret);
  static std::optional<GenerationKeys> parse_keys(ByteSpan bytes);

  /// Returns the keys of `generations`, which this object has.
  [[nodiscard]] GenerationKeys select_keys(const GenerationSet& generations) const;
  [[nodiscard]] std::optional<ReleaseKey> find_key(GenerationIndex index) const;
  [[nodiscard]] GenerationSet list_generations() const;

  /// Names the directory of the objects.
  [[nodiscard]] const Digest& get_directory_id() const { return directory_id_; }
  [[nodiscard]] Bytes encode_keys() const;
  bool operator==(const GenerationKeys&) const = default;

 private:
  /// Has the keys of the 2^`height` generations from `begin`, which is a multiple of that number.
  struct Subtree {
    GenerationIndex begin = 0;
    uint8_t height = 0;
    ReleaseKey key;

    [[nodiscard]] uint64_t get_end() const { return begin + (uint64_t{1} << height); }
    bool operator==(const Subtree&) const = default;
  };

  /// Returns the key of the node at `height` above the leaf `index`.
  [[nodiscard]] std::optional<ReleaseKey> find_node_key(GenerationIndex index, uint8_t height) const;

  Digest directory_id_{};
  std::vector<Subtree> subtrees_;  ///< Ascending and disjoint.
  bool has_single_key_ = false;
};

/// The file with the keys of one content, for the tokens of one prefix.
class GenerationKeyFile {
 public:
  /// `prefix_key` is the NameKeys::permanent_key of the prefix.
  GenerationKeyFile(const Manifest& content, const ReleaseKey& prefix_key);

  /// Is relative to the root of the mirror.
  [[nodiscard]] std::string get_path() const;
  [[nodiscard]] size_t get_max_size() const { return max_size_bytes_; }
  [[nodiscard]] Bytes seal_keys(const GenerationKeys& keys) const;
  [[nodiscard]] std::optional<GenerationKeys> open_keys(ByteSpan bytes) const;

 private:
  ReleaseKey file_key_;
  size_t max_size_bytes_;
};

/// Returns the prefixes whose tokens get key files for `name`: `restricted_prefix`, each longer prefix of
/// `name`, and `name` itself. A token of a shorter prefix derives the keys of the first.
std::vector<std::string> list_token_prefixes(std::string_view restricted_prefix, std::string_view name);

}  // namespace rankcast
