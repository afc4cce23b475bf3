// Reads the Ancestry of a version: the hashes from its plan and, if the output needs them, the names from the
// `bases` records. For a version without that record, it compares the hashes with the indexes of likely
// names.
#pragma once

#include <deque>

#include "update/product_identity.hpp"
#include "update/version_reader.hpp"

namespace rankcast {

class AncestryResolver {
 public:
  using ResultHandler = std::function<void(const ProductRequest&)>;

  /// `remote` is the version that the fetch installs. `handler` receives `request` with its ancestry.
  AncestryResolver(DiskTasks& tasks, RemoteTree& remote, ProductRequest request, ResultHandler handler)
      : tasks_(&tasks),
        remote_(&remote),
        reader_(tasks, remote),
        request_(std::move(request)),
        handler_(std::move(handler)) {}

  void resolve_ancestry(FileSystem& file_system, const std::filesystem::path& output_path);

 private:
  /// The requested version, or a base that is numbered like it.
  struct ChainVersion {
    Pack pack;
    size_t base_distance = 1;  ///< See NamedBase::distance.
  };

  void continue_resolution();
  void fetch_bases_record(const ChainVersion& version);
  void add_base(const Pack& pack, const ShortHash& hash, size_t distance);
  void start_name_search(const ChainVersion& version, const std::set<ShortHash>& base_hashes);
  void try_next_name(size_t distance);

  DiskTasks* tasks_;
  RemoteTree* remote_;
  VersionReader reader_;
  ProductRequest request_;
  ResultHandler handler_;
  Ancestry ancestry_;
  bool has_plan_ = false;

  std::deque<ChainVersion> pending_versions_;  ///< Their `bases` records are still to be fetched.
  size_t fetched_count_ = 0;

  std::deque<ChainVersion> unrecorded_versions_;  ///< They have no `bases` record.
  std::function<size_t()> compute_search_depth_;  ///< See compute_base_search_depth().
  std::optional<size_t> search_depth_;
  std::set<ShortHash> unnamed_hashes_;  ///< Of the current search.
  std::deque<std::string> candidate_names_;
  size_t candidate_count_ = 0;  ///< Of the names that all searches have tried.
};

}  // namespace rankcast
