// Decides which logs of a catalog belong to voting origins. A log outlives its origin, so the catalog also
// has those of replaced and retired stores, which look like the logs of origins that are only unreachable.
#pragma once

#include <set>
#include <vector>

#include "routing/origin_statements.hpp"

namespace rankcast {

class VoterSet {
 public:
  struct Origin {
    NodeId origin_id{};
    StoreId store_id;
    uint16_t origin_count = 0;  ///< Its --origin-count, or 0.
    bool is_reachable = false;
    bool is_current = false;  ///< Its log shows that it has caught up.
    bool operator==(const Origin&) const = default;
  };

  /// Takes one element per log.
  void set_origins(std::vector<Origin> origins);
  [[nodiscard]] bool has_origins(const std::vector<Origin>& origins) const { return origins == origins_; }

  /// Returns whether `origin_ids` are a majority, whichever of the unreachable stores have been replaced.
  /// `other_ids` are the origins that have stated the opposite.
  [[nodiscard]] bool is_majority(const std::set<NodeId>& origin_ids,
                                 const std::set<NodeId>& other_ids = {}) const;

  /// Returns whether a complete set of other origins has been running since this one became unreachable.
  [[nodiscard]] bool is_retired(NodeId origin_id) const { return retired_ids_.contains(origin_id); }

 private:
  template <class Predicate>
  [[nodiscard]] size_t count_stores(Predicate predicate) const;

  std::vector<Origin> origins_;
  std::set<NodeId> retired_ids_;
  size_t origin_count_ = 0;
};

}  // namespace rankcast
