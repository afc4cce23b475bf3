// Brings the files with the keys of restricted contents in a mirror's directory up to date.
#pragma once

#include <map>

#include "base/file_system.hpp"
#include "mirror/generation_keys.hpp"

namespace rankcast {

class KeyExport {
 public:
  /// Gives the generations that `content` publishes to each token that covers `version_name`.
  void add_content(const Manifest& content, std::string_view version_name, std::string_view restricted_prefix,
                   const PrivateKey& issuer_key);

  /// The paths are relative to the root of the mirror.
  [[nodiscard]] std::vector<std::string> list_paths() const;

  /// Writes each file that is missing or outdated, and returns the first error. It blocks.
  Result<> write_files(FileSystem& file_system, const std::filesystem::path& root) const;

 private:
  struct Entry {
    GenerationKeyFile file;
    GenerationKeys all_keys;
    GenerationSet generations;

    [[nodiscard]] Result<> write_file(FileSystem& file_system, const std::filesystem::path& path) const;
  };

  std::map<std::string, Entry> entries_;  ///< By their paths.
};

}  // namespace rankcast
