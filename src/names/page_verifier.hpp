// Decides at an origin which digest it signs for a page of a listing. Names can change between the moments at
// which the router builds the page and the origin answers. The origin therefore remembers what it would have
// listed at the first query of a request, and accepts any state of a name since then.
#pragma once

#include <deque>

#include "names/catalog.hpp"

namespace rankcast {

class PageVerifier {
 public:
  explicit PageVerifier(const Catalog& catalog) : catalog_(&catalog) {}

  /// Returns the digest of CatalogQuery::page_records if they are acceptable, and otherwise that of the
  /// current rows of `range`. The origin must have caught up.
  Digest choose_digest(const CatalogQuery& query, const NameRange& range);

 private:
  using RecordsByName = std::map<std::string, std::vector<RecordPointer>>;
  using RequestKey = std::tuple<uint64_t, std::string, std::string>;  ///< Query ID, prefix and `after_name`.

  /// The visible names that follow the start of a page.
  struct View {
    RecordsByName records;
    std::string last_name;  ///< Empty if no further name follows.
  };

  [[nodiscard]] View make_view(const NameRange& range) const;
  [[nodiscard]] bool is_page_acceptable(const std::vector<NameRecord>& page_records, const NameRange& range,
                                        const View& first_view) const;

  /// Returns whether `listed` is a state of one name from `first` to `current`. Each is empty for no row.
  [[nodiscard]] bool is_state_between(std::span<const RecordPointer> listed,
                                      std::span<const RecordPointer> first,
                                      std::span<const RecordPointer> current) const;

  const Catalog* catalog_;
  std::map<RequestKey, View> first_views_;
  std::deque<RequestKey> request_keys_;  ///< The oldest first.
};

}  // namespace rankcast
