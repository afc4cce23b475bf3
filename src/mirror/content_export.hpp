// Brings the objects of one content in a mirror's directory up to date. Each object is replaced atomically,
// and an interrupted export resumes.
#pragma once

#include "base/executor.hpp"
#include "base/file_system.hpp"
#include "client/fetch_output.hpp"
#include "mirror/mirror_format.hpp"

namespace rankcast {

/// Removes the entries of `directory` that are not in `kept_names`, and returns their number.
Result<size_t> remove_other_entries(FileSystem& file_system, const std::filesystem::path& directory,
                                    const std::set<std::string>& kept_names);

/// The methods block.
class ContentExport {
 public:
  /// `file_system` outlives the object.
  ContentExport(FileSystem& file_system, std::filesystem::path root, const Manifest& content,
                const std::optional<Digest>& content_secret);

  void add_published_generations(const GenerationSet& generations) {
    published_.add_ranges(generations.get_ranges());
  }

  /// Erases what is no longer published, and finds the objects that must be written.
  Result<> prepare_directory();

  /// Requires prepare_directory().
  [[nodiscard]] bool is_complete() const { return missing_objects_.empty(); }
  [[nodiscard]] uint64_t count_missing_bytes() const;

  /// Returns an output that writes the missing objects, whichever name its fetch resolves.
  std::shared_ptr<FetchOutput> make_output(Executor& executor) const;

  /// Call it after that fetch has succeeded.
  Result<> finish_export();

 private:
  class Output;

  /// The data generations that the existing objects may lack.
  struct HoleState {
    GenerationSet holes;
    bool are_erased = true;  ///< No object has any of them.
    bool operator==(const HoleState&) const = default;
  };

  [[nodiscard]] GenerationSet get_all_data() const;
  [[nodiscard]] GenerationSet list_published(GenerationRange object) const;
  [[nodiscard]] std::filesystem::path get_state_path() const;
  [[nodiscard]] Result<HoleState> load_state() const;
  Result<> store_state(const HoleState& state);

  /// Returns whether the object is complete. `old_state` is that before prepare_directory().
  Result<bool> prepare_object(GenerationRange object, const HoleState& old_state);

  FileSystem* file_system_;
  std::filesystem::path root_;
  std::shared_ptr<const Manifest> content_;
  MirrorContentFiles files_;
  GenerationSet published_;
  HoleState state_;  ///< As on disk.
  std::vector<GenerationRange> missing_objects_;
};

}  // namespace rankcast
