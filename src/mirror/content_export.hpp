// Brings the objects of one content in a mirror's directory up to date. Each object is replaced atomically,
// and an interrupted export resumes.
#pragma once

#include <map>

#include "base/executor.hpp"
#include "base/file_system.hpp"
#include "client/fetch_output.hpp"
#include "mirror/mirror_format.hpp"

namespace rankcast {

using RemovalErrorHandler = std::function<void(const std::filesystem::path&, const Error&)>;

/// Removes the entries of `directory` that are not in `kept_names`, and returns their number. It continues
/// after an error.
size_t remove_other_entries(FileSystem& file_system, const std::filesystem::path& directory,
                            const std::set<std::string>& kept_names, const RemovalErrorHandler& handle_error);

using ObjectGenerations = std::map<GenerationIndex, std::shared_ptr<const Generation>>;

/// What the fetches of one content have copied. It lets a cancelled fetch resume within an object.
struct CopyProgress {
  std::map<GenerationIndex, ObjectGenerations> partial_objects;  ///< By their first generations.
  std::vector<GenerationRange> written_objects;
};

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
  Result<> prepare_directory(const RemovalErrorHandler& handle_error);

  [[nodiscard]] bool is_prepared() const { return is_prepared_; }

  /// Returns the objects that lack a hash page or one of `generations`. Without a successful
  /// prepare_directory(), that is all of them.
  [[nodiscard]] std::vector<GenerationRange> list_missing_objects(const GenerationSet& generations) const;
  [[nodiscard]] uint64_t count_bytes(std::span<const GenerationRange> objects) const;
  [[nodiscard]] uint64_t count_missing_bytes() const { return count_bytes(list_missing_objects(published_)); }

  /// Returns an output that writes `objects`, whichever name its fetch resolves. `progress` outlives it.
  std::shared_ptr<FetchOutput> make_output(Executor& executor, std::vector<GenerationRange> objects,
                                           CopyProgress& progress) const;

  /// Call it with the objects that such a fetch has written.
  Result<> finish_export(std::span<const GenerationRange> objects);

  /// Returns the objects that have any generation.
  [[nodiscard]] std::vector<GenerationRange> list_stored_objects() const { return list_objects(stored_); }

  /// Compares the object with its signed hashes. It removes a damaged or unreadable one, or the hash page
  /// that is, and then returns false. It skips an object whose hash page is missing.
  bool verify_object(GenerationRange object);

  /// Removes all files, and returns whether there were any.
  bool discard_objects(const RemovalErrorHandler& handle_error);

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
  [[nodiscard]] std::vector<GenerationRange> list_objects(const GenerationSet& generations) const;

  /// Returns the last generation of the object, or nullopt if it is not intact.
  std::optional<Bytes> read_verified_object(GenerationRange object);
  [[nodiscard]] std::filesystem::path get_state_path() const;
  [[nodiscard]] Result<HoleState> load_state() const;
  Result<> store_state(const HoleState& state);

  /// Returns the published generations that the object lacks. `old_state` is that before
  /// prepare_directory().
  Result<GenerationSet> prepare_object(GenerationRange object, const HoleState& old_state);

  FileSystem* file_system_;
  std::filesystem::path root_;
  std::shared_ptr<const Manifest> content_;
  MirrorContentFiles files_;
  GenerationSet published_;
  bool is_prepared_ = false;
  HoleState state_;       ///< As on disk.
  GenerationSet stored_;  ///< The published generations and the hash pages that the objects have.
};

}  // namespace rankcast
