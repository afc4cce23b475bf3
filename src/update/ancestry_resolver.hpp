// Reads the Ancestry of a version: the hashes from its plan and, if the output needs them, the names from the
// `bases` records.
#pragma once

#include "update/product_identity.hpp"
#include "update/remote_tree.hpp"

namespace rankcast {

class AncestryResolver {
 public:
  using ResultHandler = std::function<void(const ProductRequest&)>;

  /// `remote` is the version that the fetch installs. `handler` receives `request` with its ancestry.
  AncestryResolver(DiskTasks& tasks, RemoteTree& remote, ProductRequest request, ResultHandler handler)
      : tasks_(&tasks), remote_(&remote), request_(std::move(request)), handler_(std::move(handler)) {}

  void resolve_ancestry(FileSystem& file_system, const std::filesystem::path& output_path);

 private:
  void fetch_next_record();
  void add_bases(size_t distance, const std::vector<Waypoint>& bases);

  DiskTasks* tasks_;
  RemoteTree* remote_;
  ProductRequest request_;
  ResultHandler handler_;
  Ancestry ancestry_;

  /// The `bases` records to fetch, in this order, with the distance of the bases in each.
  std::vector<std::pair<RecordLocation, size_t>> records_;
  size_t fetched_count_ = 0;
};

}  // namespace rankcast
