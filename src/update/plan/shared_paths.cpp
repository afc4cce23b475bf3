#include "update/plan/shared_paths.hpp"

#include <utility>

namespace rankcast {

const ListedEntry* find_content(const RankedEntries& entries, const EntryContent& content) {
  const auto match = std::ranges::find(entries, content, &ListedEntry::get_content);
  return match == entries.end() ? nullptr : &*match;
}

RankedEntries select_overriding_entries(RankedEntries entries, const ListedEntry& listed) {
  std::erase_if(entries, [&](const ListedEntry& other) { return !other.overrides_entry(listed); });
  if (!entries.empty() && entries.front().entry->type == listed.entry->type &&
      entries.front().get_content() == listed.get_content())
    entries.clear();
  return entries;
}

void SharedPaths::index_records() {
  for (const std::span<const VersionRecord> records : std::exchange(unindexed_records_, {})) {
    for (const VersionRecord& record : records) {
      for (const TreeEntry& entry : record.files.get_entries())
        similar_entries_[reduce_spelling(entry.get_path())].entries.push_back(
            {&record.provenance, &record.files, &entry});
    }
  }
}

Result<RankedEntries> SharedPaths::rank_entries(const std::string& path) {
  index_records();
  const auto match =
      similar_entries_.empty() ? similar_entries_.end() : similar_entries_.find(reduce_spelling(path));
  if (match == similar_entries_.end()) return RankedEntries();
  auto& [entries, entries_by_stored_path] = match->second;
  RankedEntries ranked;
  if (std::ranges::all_of(entries,
                          [&](const ListedEntry& listed) { return listed.entry->get_path() == path; })) {
    ranked = entries;
  } else {
    for (const ListedEntry& listed :
         std::span(entries).first(entries_by_stored_path.empty() ? entries.size() : 0)) {
      const Result<std::string> stored_path = inspector_.find_stored_path(listed.entry->get_path());
      RANKCAST_RETURN_IF_ERROR(stored_path);
      entries_by_stored_path[*stored_path].push_back(listed);
    }
    const Result<std::string> stored_path = inspector_.find_stored_path(path);
    RANKCAST_RETURN_IF_ERROR(stored_path);
    ranked = entries_by_stored_path[*stored_path];
  }
  std::ranges::stable_sort(ranked, [](const ListedEntry& left, const ListedEntry& right) {
    return left.has_rank() && (!right.has_rank() || left.overrides_entry(right));
  });
  return ranked;
}

Result<RankedEntries> SharedPaths::list_overriding_entries(const ListedEntry& listed) {
  if (!listed.has_rank()) return RankedEntries();
  return rank_entries(listed.entry->get_path()).map([&](const RankedEntries& entries) {
    return select_overriding_entries(entries, listed);
  });
}

Result<bool> SharedPaths::is_file_overridden(const ListedEntry& listed) {
  if (!is_file_type(listed.entry->type)) return false;
  return list_overriding_entries(listed).map([&](const RankedEntries& entries) {
    return !entries.empty() && entries.front().get_content() != listed.get_content();
  });
}

}  // namespace rankcast
