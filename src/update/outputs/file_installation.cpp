#include "update/commit/staged_commit.hpp"
#include "update/download/delta_spool.hpp"
#include "update/outputs/installation.hpp"

namespace rankcast {
namespace {

class FileInstallation final : public Installation {
 public:
  FileInstallation(FileSystem& file_system, std::shared_ptr<StagingArea> staging,
                   std::filesystem::path output_path)
      : file_system_(&file_system),
        staging_(std::move(staging)),
        output_path_(std::move(output_path)),
        initial_output_status_(get_output_status()) {}

  Result<LocalRoot> open_root(const std::string& /*name*/, const TreeIndex& /*index*/) override {
    staging_->refresh_existing_output();
    return LocalRoot{output_path_};
  }

  Result<std::vector<LocalRange>> prepare_update(LocalTree& local) override {
    staged_size_bytes_.reset();
    if (local.get_entry(0).has_same_content) {
      remove_spool();
      return {};
    }
    const uint64_t size_bytes = staged_size_bytes_.emplace(local.get_index().files.get_stream_size());
    while (true) {
      const auto staged_bytes = staging_->prepare_data_file(size_bytes);
      if (!staged_bytes && staged_bytes.error().file_cause == FileErrorCause::kNoSpace && remove_spool())
        continue;
      RANKCAST_RETURN_IF_ERROR(staged_bytes);
      if (*staged_bytes) return std::vector<LocalRange>{{0, {0, std::min(size_bytes, **staged_bytes)}}};
    }
  }

  Result<std::shared_ptr<File>> open_staged_file(const TreeEntry& /*entry*/) override {
    return std::shared_ptr<File>(std::shared_ptr<File>(), &staging_->get_data_file());
  }

  [[nodiscard]] std::filesystem::path get_spool_path() const override {
    return StateDirectory::find_path(*file_system_, output_path_) / kSpoolFileName;
  }

  Result<bool> sync_partial_files(const EntryList& /*entries*/,
                                  const EntryList& /*complete_entries*/) override {
    return staging_->sync_data().map([] { return false; });
  }

  Result<> seal_staged_files(const EntryList& /*entries*/) override {
    return staged_size_bytes_ ? staging_->seal_data_file(*staged_size_bytes_) : Result<>();
  }

  Result<> commit_update(const LocalTree& local) override {
    return staged_size_bytes_ ? staging_->commit_output(*staged_size_bytes_, *local.get_index().file_hash)
                              : staging_->keep_existing_output(*local.get_index().file_hash);
  }

  Result<> defer_update(const TreeIndex& index, const SourceRecorder& record_source) override {
    // The file can have the bytes of another version.
    if (!staged_size_bytes_) RANKCAST_RETURN_IF_ERROR(staging_->get_data_file().set_size(0));
    return record_staged_file(*file_system_, output_path_, *staging_, index.files.get_stream_size(),
                              *index.file_hash, record_source);
  }

  void remove_staged_data() override {
    std::ignore = staging_->remove_staged_data();
    remove_spool();
  }

  void remove_empty_staging() override {
    std::ignore = staging_->remove_if_empty();
    // The deltas of the spool apply to the replaced file.
    if (get_output_status() != initial_output_status_) remove_spool();
  }

 private:
  [[nodiscard]] std::optional<FileStatus> get_output_status() const {
    return file_system_->get_status(output_path_).value_or(std::nullopt);
  }

  /// Returns whether it has removed a file.
  bool remove_spool() { return initial_output_status_ && remove_spool_file(*file_system_, get_spool_path()); }

  FileSystem* file_system_;
  std::shared_ptr<StagingArea> staging_;
  std::filesystem::path output_path_;
  std::optional<FileStatus> initial_output_status_;
  std::optional<uint64_t> staged_size_bytes_;  ///< No value if the output already has the content.
};

}  // namespace

std::unique_ptr<Installation> make_file_installation(FileSystem& file_system,
                                                     std::shared_ptr<StagingArea> staging,
                                                     std::filesystem::path output_path) {
  return std::make_unique<FileInstallation>(file_system, std::move(staging), std::move(output_path));
}

}  // namespace rankcast
