#include "names/voter_set.hpp"

#include "content/vote.hpp"

namespace rankcast {

template <class Predicate>
size_t VoterSet::count_stores(Predicate predicate) const {
  std::set<StoreId> store_ids;
  for (const Origin& origin : origins_) {
    if (!is_retired(origin.origin_id) && predicate(origin)) store_ids.insert(origin.store_id);
  }
  return store_ids.size();
}

void VoterSet::set_origins(std::vector<Origin> origins) {
  origins_ = std::move(origins);
  std::set<NodeId> unreachable_ids;
  size_t configured_count = 0;
  for (const Origin& origin : origins_) {
    if (origin.is_reachable) {
      configured_count = std::max<size_t>(configured_count, origin.origin_count);
    } else {
      unreachable_ids.insert(origin.origin_id);
    }
  }
  std::erase_if(retired_ids_, [&](NodeId origin_id) { return !unreachable_ids.contains(origin_id); });
  const size_t running_count =
      count_stores([](const Origin& origin) { return origin.is_reachable && origin.is_current; });
  // While no reachable origin has --origin-count, the count only rises.
  origin_count_ = configured_count > 0 ? configured_count : std::max(origin_count_, running_count);
  if (running_count > 0 && running_count >= origin_count_) retired_ids_ = std::move(unreachable_ids);
}

bool VoterSet::is_majority(const std::set<NodeId>& origin_ids, const std::set<NodeId>& other_ids) const {
  const auto is_selected = [&](const Origin& origin) { return origin_ids.contains(origin.origin_id); };
  // The route to a store that has just been replaced can outlast the start of its successor.
  const auto is_majority_among = [&](const auto& is_voter) {
    return count_stores([&](const Origin& origin) { return is_selected(origin) && is_voter(origin); }) >=
           get_majority(std::max(origin_count_, count_stores(is_voter)));
  };
  if (is_majority_among([](const Origin& origin) { return origin.is_reachable; }) ||
      is_majority_among([](const Origin& origin) { return origin.is_reachable && origin.is_current; }))
    return true;
  // A new store overrules its predecessor only once it has copied the name.
  const size_t store_count = count_stores([&](const Origin& origin) {
    return origin.is_current || is_selected(origin) || other_ids.contains(origin.origin_id);
  });
  const size_t replaced_count = store_count - std::min(store_count, origin_count_);
  return count_stores(is_selected) >= get_majority(origin_count_) + replaced_count;
}

}  // namespace rankcast
