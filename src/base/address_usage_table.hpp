// Shares a bounded table among addresses without a fixed quota. A full table evicts from the address with the
// most entries, so a carrier NAT can use all free entries, and no address can exclude another.
#pragma once

#include <map>
#include <set>

#include "base/address.hpp"

namespace rankcast {

/// A higher `Id` is a newer entry.
template <class Id>
class AddressUsageTable {
 public:
  void add_entry(const IpAddress& address, Id id) {
    update_entries(address, [&](std::set<Id>& ids) { entry_count_ += ids.insert(id).second ? 1 : 0; });
  }

  /// Does nothing if the entry does not exist.
  void remove_entry(const IpAddress& address, Id id) {
    update_entries(address, [&](std::set<Id>& ids) { entry_count_ -= ids.erase(id); });
  }

  [[nodiscard]] size_t get_entry_count() const { return entry_count_; }

  /// Returns the entries of the quota address that has the most or, among equals, the newest entry. Requires
  /// an entry.
  [[nodiscard]] const std::set<Id>& get_heaviest_entries() const {
    return entries_.at(ranking_.rbegin()->second);
  }

 private:
  void update_entries(const IpAddress& address, const auto& update) {
    const auto entry = entries_.try_emplace(get_quota_address(address)).first;
    std::set<Id>& ids = entry->second;
    if (!ids.empty()) ranking_.erase({ids.size(), *ids.rbegin()});
    update(ids);
    if (ids.empty()) {
      entries_.erase(entry);
    } else {
      ranking_[{ids.size(), *ids.rbegin()}] = entry->first;
    }
  }

  std::map<IpAddress, std::set<Id>> entries_;
  std::map<std::pair<size_t, Id>, IpAddress> ranking_;
  size_t entry_count_ = 0;
};

}  // namespace rankcast
