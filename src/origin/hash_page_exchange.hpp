// Recovers a hash page that no holder can rebuild alone. The holders exchange their unverified versions of
// it, and each searches for the combination that has the hash in the page's parent.
#pragma once

#include "origin/inventory.hpp"
#include "store/hash_page_rebuilder.hpp"

namespace rankcast {

class HashPageExchange {
 public:
  HashPageExchange(RoutingAgent& routing, const Inventory& inventory, Executor& executor)
      : routing_(&routing), inventory_(&inventory), tasks_(executor) {}

  /// Takes the result of a failed rebuild. It is kept while the content is damaged.
  void add_page(const Manifest& manifest, GenerationIndex page_index, PageVersions versions);

  [[nodiscard]] VoteResult answer_request(const HashPageRequest& request) const;
  void handle_answer(const CatalogAnswer& answer);

  /// Works on each page for which `is_missing` returns true, and passes it to `handle_page` once it is
  /// verified. Call it periodically.
  void complete_pages(TimePoint now, const std::function<bool(const GenerationKey&)>& is_missing,
                      const std::function<void(const GenerationKey&, ByteSpan)>& handle_page);

 private:
  struct Page {
    std::string name;
    uint64_t first_query_id = 0;  ///< That of depth 0. The other depths follow.
    PageVersions local;
    std::map<std::pair<StoreId, size_t>, std::vector<Digest>> remote_versions;  ///< By store and depth.
    bool has_new_version = false;
    bool is_searching = false;
    std::optional<Bytes> verified_bytes;
    TimePoint next_request_time = TimePoint::min();
  };

  void request_versions(const GenerationKey& key, const Page& page);
  void start_search(const GenerationKey& key, Page& page);

  RoutingAgent* routing_;
  const Inventory* inventory_;
  TaskScope tasks_;
  std::map<GenerationKey, Page> pages_;
  uint64_t next_query_id_ = 1;
};

}  // namespace rankcast
