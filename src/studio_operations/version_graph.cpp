#include "studio_operations/version_graph.hpp"

#include <ranges>

#include "tree/rollback_delta.hpp"

namespace rankcast {
namespace {

std::string get_delta_name(const VersionIdentity& source, const Manifest& target) {
  return get_rollback_name(get_reference(target), source);
}

Pack make_keyless_pack(const Manifest& content) { return {std::make_shared<const Manifest>(content)}; }

}  // namespace

VersionGraph::VersionGraph(std::vector<Manifest> manifests) {
  for (Manifest& manifest : manifests) {
    const Result<ContentReference> owner = parse_alias_owner(manifest.name);
    if (!owner) {
      versions_.push_back(std::move(manifest));
    } else if (manifest.is_alias()) {
      aliases_.push_back(std::move(manifest));
    } else {
      if (is_data_name(manifest.name)) bases_by_timestamp_[manifest.timestamp].insert(*owner);
      internal_contents_.emplace(manifest.name, manifest);
    }
  }
  std::ranges::stable_sort(versions_, std::greater(), &Manifest::timestamp);
}

std::vector<const Manifest*> VersionGraph::list_targets(std::span<const NameFunction> name_functions) const {
  std::vector<const Manifest*> targets;
  for (const Manifest& version : versions_) {
    const auto is_published = [&](const NameFunction& get_name) {
      return internal_contents_.contains(get_name(version));
    };
    if (!version.is_embargoed() && std::ranges::any_of(name_functions, is_published))
      targets.push_back(&version);
  }
  return targets;
}

std::vector<const Manifest*> VersionGraph::list_delta_targets(const VersionIdentity& source) const {
  return list_targets(std::to_array<NameFunction>({std::bind_front(get_delta_name, source)}));
}

std::vector<const Manifest*> VersionGraph::list_route_targets(const VersionIdentity& source) const {
  const auto get_route_name = [&](const Manifest& target) {
    return locate_route_record(make_keyless_pack(target), source).name;
  };
  return list_targets(std::to_array<NameFunction>({std::bind_front(get_delta_name, source), get_route_name}));
}

const Manifest* VersionGraph::find_version(const ContentReference& reference) const {
  const auto version = std::ranges::find(versions_, reference, get_reference);
  return version == versions_.end() ? nullptr : &*version;
}

const Manifest* VersionGraph::find_source(const Manifest& internal_content) const {
  const auto version = std::ranges::find_if(versions_, [&](const Manifest& candidate) {
    return list_delta_timestamps(candidate).contains(internal_content.timestamp);
  });
  return version == versions_.end() ? nullptr : &*version;
}

const Manifest* VersionGraph::find_bases_record(const Manifest& version) const {
  const auto entry = internal_contents_.find(locate_bases_record(make_keyless_pack(version)).name);
  return entry == internal_contents_.end() ? nullptr : &entry->second;
}

std::optional<ContentId> VersionGraph::find_bases_record_id(const Manifest& version) const {
  const Manifest* record = find_bases_record(version);
  return record == nullptr ? std::nullopt : std::optional(record->content_id);
}

// A repeated publish of release 968c958 has renewed the timestamp of a version, but not always those of its
// deltas and its bases record.
std::set<uint64_t> VersionGraph::list_delta_timestamps(const Manifest& version) const {
  const Manifest* record = find_bases_record(version);
  return {version.timestamp, get_retained_timestamp(version.timestamp),
          get_shared_timestamp(version.timestamp), record == nullptr ? version.timestamp : record->timestamp};
}

std::set<ContentReference> VersionGraph::list_bases(const Manifest& version) const {
  std::set<ContentReference> bases;
  for (const uint64_t timestamp : list_delta_timestamps(version)) {
    if (const auto entry = bases_by_timestamp_.find(timestamp); entry != bases_by_timestamp_.end())
      bases.insert(entry->second.begin(), entry->second.end());
  }
  return bases;
}

bool VersionGraph::has_dependency(const Manifest& version, const ContentReference& base) const {
  const Manifest* manifest = find_version(base);
  return manifest != nullptr && manifest->embargo &&
         std::ranges::any_of(aliases_, [&](const Manifest& alias) {
           return alias.content_id == base.content_id &&
                  parse_alias_owner(alias.name) == get_reference(version);
         });
}

std::vector<Manifest> VersionGraph::list_released_bases(const Manifest& version) const {
  std::vector<Manifest> dependencies;
  std::ranges::copy_if(versions_, std::back_inserter(dependencies), [&](const Manifest& other) {
    return other.embargo && !other.is_embargoed() && has_dependency(version, get_reference(other));
  });
  if (dependencies.empty()) return {};
  std::set<ContentReference> references = list_bases(version);
  for (const Manifest& dependency : dependencies) {
    const ContentReference reference = get_reference(dependency);
    if (std::ranges::none_of(dependencies,
                             [&](const Manifest& other) { return has_dependency(other, reference); }))
      references.insert(reference);
  }
  std::vector<Manifest> bases;
  std::ranges::copy_if(versions_, std::back_inserter(bases), [&](const Manifest& other) {
    return other.format == ContentFormat::kTree && !other.is_embargoed() &&
           references.contains(get_reference(other));
  });
  return bases;
}

bool VersionGraph::is_successor(const Manifest& version, const Manifest& base) const {
  if (!list_bases(version).contains(get_reference(base))) return false;
  if (!list_bases(base).contains(get_reference(version))) return true;
  // The pair has a delta in each direction. A first version has no bases record. The timestamps decide last,
  // because the clocks of two publishers can differ, and an earlier release renewed them.
  const auto get_sort_key = [this](const Manifest& manifest) {
    return std::pair(find_bases_record_id(manifest).has_value(), manifest.timestamp);
  };
  return get_sort_key(version) > get_sort_key(base);
}

bool VersionGraph::has_public_successor(const Manifest& version) const {
  return std::ranges::any_of(versions_, [&](const Manifest& other) {
    return !other.is_embargoed() && is_successor(other, version);
  });
}

// Two names of one single file have the same deltas, which have the timestamp of only one of them. Versions
// with the same public bases have equal bases records.
const Manifest* VersionGraph::find_version_with_shared_deltas(const Manifest& version) const {
  const std::optional<ContentId> record_id = find_bases_record_id(version);
  if (!record_id) return nullptr;
  const Manifest* result = nullptr;
  for (const Manifest& other : versions_) {
    if ((result == nullptr || result->is_embargoed()) && other.name != version.name &&
        list_bases(other).empty() && find_bases_record_id(other) == record_id)
      result = &other;
  }
  return result;
}

std::vector<Manifest> VersionGraph::list_outgoing_contents(const Manifest& version) const {
  const std::set<uint64_t> timestamps = list_delta_timestamps(version);
  std::vector<Manifest> contents;
  for (const auto& [name, content] : internal_contents_) {
    if (timestamps.contains(content.timestamp) && parse_alias_owner(name) != get_reference(version) &&
        !is_successor_marker(name))
      contents.push_back(content);
  }
  return contents;
}

std::vector<Manifest> VersionGraph::list_internal_names(const Manifest& version) const {
  std::vector<Manifest> manifests = list_outgoing_contents(version);
  const auto is_owned = [&](const Manifest& manifest) {
    return parse_alias_owner(manifest.name) == get_reference(version);
  };
  std::ranges::copy_if(aliases_, std::back_inserter(manifests), is_owned);
  std::ranges::copy_if(std::views::values(internal_contents_), std::back_inserter(manifests), is_owned);
  return manifests;
}

std::vector<std::pair<const Manifest*, const Manifest*>> VersionGraph::list_broken_chains(
    const Manifest& version) const {
  // A second name of its file can have taken its deltas. An equal bases record shows the same bases.
  const Manifest* delta_source = &version;
  if (const auto record_id = find_bases_record_id(version); record_id && list_bases(version).empty()) {
    const auto other = std::ranges::find_if(versions_, [&](const Manifest& candidate) {
      return !list_bases(candidate).empty() && find_bases_record_id(candidate) == record_id;
    });
    if (other != versions_.end()) delta_source = &*other;
  }
  std::vector<std::pair<const Manifest*, const Manifest*>> chains;
  for (const Manifest& successor : versions_) {
    if (!is_successor(successor, version)) continue;
    for (const Manifest& base : versions_) {
      if (&base != &successor && is_successor(*delta_source, base) && !is_successor(successor, base))
        chains.emplace_back(&base, &successor);
    }
  }
  return chains;
}

}  // namespace rankcast
