// Shares a bounded table among addresses without a fixed quota. A full table evicts from the prefix with the
// most entries, at each of three prefix lengths. A carrier NAT can thus use all free entries, and the owner
// of a prefix gains nothing by using many of its addresses. See journal/face-admission.md.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/address.hpp"

namespace rankcast {

/// A higher `Id` is a newer entry.
template <class Id>
class AddressUsageTable {
 public:
  /// Requires that `id` is not in the table.
  void add_entry(const IpAddress& address, Id id) {
    Prefix* parent = &root_;
    ++root_.entry_count;
    for (const IpAddress& key : list_quota_prefixes(address)) {
      Prefix& prefix = parent->children[key];
      parent->ranking.erase(prefix.get_rank());
      ++prefix.entry_count;
      prefix.last_added_id = id;
      parent->ranking[prefix.get_rank()] = key;
      parent = &prefix;
    }
    parent->ids.insert(id);
  }

  /// Does nothing if the entry does not exist.
  void remove_entry(const IpAddress& address, Id id) {
    if (const Prefix* leaf = find_leaf(address); leaf == nullptr || !leaf->ids.contains(id)) return;
    Prefix* parent = &root_;
    --root_.entry_count;
    for (const IpAddress& key : list_quota_prefixes(address)) {
      Prefix& prefix = parent->children.at(key);
      parent->ranking.erase(prefix.get_rank());
      if (--prefix.entry_count == 0) {
        parent->children.erase(key);
        return;
      }
      parent->ranking[prefix.get_rank()] = key;
      parent = &prefix;
    }
    parent->ids.erase(id);
  }

  [[nodiscard]] size_t get_entry_count() const { return root_.entry_count; }

  /// Returns the number of entries with the quota address of `address`.
  [[nodiscard]] size_t get_entry_count(const IpAddress& address) const {
    const Prefix* leaf = find_leaf(address);
    return leaf == nullptr ? 0 : leaf->entry_count;
  }

  /// Returns the entries of one quota address. At each prefix length it follows the prefix with the most
  /// entries or, among equals, the latest addition. Requires an entry.
  [[nodiscard]] const std::set<Id>& get_heaviest_entries() const { return root_.get_heaviest_entries(); }

  /// Returns the entry to evict for a new one of `address`, or nullopt if that would not be fairer.
  [[nodiscard]] std::optional<Id> find_entry_to_replace(const IpAddress& address) const {
    const Prefix* parent = &root_;
    for (const IpAddress& key : list_quota_prefixes(address)) {
      if (parent == nullptr || parent->children.empty()) break;
      const Prefix& heaviest = parent->get_heaviest_child();
      parent = parent->find_child(key);
      const size_t own_count = parent == nullptr ? 0 : parent->entry_count;
      if (heaviest.entry_count > own_count + 1) return *heaviest.get_heaviest_entries().rbegin();
    }
    return std::nullopt;
  }

 private:
  using Rank = std::pair<size_t, Id>;

  struct Prefix {
    size_t entry_count = 0;
    Id last_added_id{};
    std::map<IpAddress, Prefix> children;
    std::map<Rank, IpAddress> ranking;  ///< Of `children`.
    std::set<Id> ids;                   ///< Only at the longest prefix length.

    [[nodiscard]] Rank get_rank() const { return {entry_count, last_added_id}; }
    [[nodiscard]] const Prefix& get_heaviest_child() const { return children.at(ranking.rbegin()->second); }

    [[nodiscard]] const Prefix* find_child(const IpAddress& key) const {
      const auto child = children.find(key);
      return child == children.end() ? nullptr : &child->second;
    }

    [[nodiscard]] const std::set<Id>& get_heaviest_entries() const {
      const Prefix* prefix = this;
      while (!prefix->children.empty()) prefix = &prefix->get_heaviest_child();
      return prefix->ids;
    }
  };

  [[nodiscard]] const Prefix* find_leaf(const IpAddress& address) const {
    const Prefix* prefix = &root_;
    for (const IpAddress& key : list_quota_prefixes(address)) {
      prefix = prefix->find_child(key);
      if (prefix == nullptr) break;
    }
    return prefix;
  }

  Prefix root_;
};

}  // namespace rankcast
