#include "mirror/key_export.hpp"

#include <ranges>

#include "base/whole_files.hpp"
#include "entitlement/content_key.hpp"

namespace rankcast {

void KeyExport::add_content(const Manifest& content, std::string_view version_name,
                            std::string_view restricted_prefix, const PrivateKey& issuer_key) {
  const GenerationKeys all_keys = GenerationKeys::derive_keys(content, derive_content_secret(issuer_key));
  const ContentLayout layout(content.size_bytes);
  GenerationSet generations = content.get_generations();
  generations.add_range({layout.get_data_generation_count(), layout.get_generation_count()});
  for (const NameKeys& root_keys : derive_root_keys(issuer_key)) {
    for (const std::string& prefix : list_token_prefixes(restricted_prefix, version_name)) {
      const GenerationKeyFile file(content, derive_name_keys(root_keys, "/", prefix).permanent_key);
      Entry& entry = entries_.try_emplace(file.get_path(), Entry{file, all_keys}).first->second;
      entry.generations.add_ranges(generations.get_ranges());
    }
  }
}

std::vector<std::string> KeyExport::list_paths() const {
  const auto paths = std::views::keys(entries_);
  return {paths.begin(), paths.end()};
}

Result<> KeyExport::write_files(FileSystem& file_system, const std::filesystem::path& root) const {
  Result<> first_result;
  for (const auto& [path, entry] : entries_) {
    const Result<> result = entry.write_file(file_system, root / path);
    if (first_result) first_result = result;
  }
  return first_result;
}

Result<> KeyExport::Entry::write_file(FileSystem& file_system, const std::filesystem::path& path) const {
  const std::optional<GenerationKeys> stored =
      file.open_keys(read_whole_file(file_system, path).value_or(Bytes()));
  if (stored && stored->get_directory_id() == all_keys.get_directory_id() &&
      stored->list_generations() == generations)
    return {};
  return replace_whole_file(file_system, path, file.seal_keys(all_keys.select_keys(generations)));
}

}  // namespace rankcast
