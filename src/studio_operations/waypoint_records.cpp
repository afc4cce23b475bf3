#include "studio_operations/waypoint_records.hpp"

#include "studio_operations/version_graph.hpp"
#include "tree/rollback_delta.hpp"

namespace rankcast {

Waypoint make_waypoint(const BaseVersion& base) {
  return {base.get_pack(), base.footer.index_frame, identify_version(base.index)};
}

Bytes encode_waypoint_record(const RecordLocation& location, const std::vector<Waypoint>& waypoints) {
  return encode_frame(encode_waypoints(waypoints), 1, location.key);
}

VersionLineage describe_lineage(const TreeIndex& index, const std::optional<ReleaseKey>& key,
                                std::span<const BaseVersion> bases) {
  const auto get_hashes = [&files = index.files](const TreeEntry& base_entry) {
    const std::optional<size_t> entry_index = files.find_entry(base_entry.get_path());
    return entry_index ? files.get_piece_hashes(files.get_entries()[*entry_index])
                       : std::span<const ShortHash>();
  };
  VersionLineage lineage{identify_version(index), key};
  for (const BaseVersion& base : bases) {
    if (base.get_manifest().is_embargoed() || base.index.file_hash.has_value() != index.file_hash.has_value())
      continue;
    lineage.bases.push_back({make_waypoint(base)});
    if (!index.file_hash)
      lineage.bases.back().fingerprint = compute_fingerprint(base.index.files, get_hashes);
  }
  return lineage;
}

std::map<std::string, Bytes> make_waypoint_records(const PublisherContext& context, const Manifest& version,
                                                   const VersionLineage& lineage) {
  std::map<std::string, Bytes> records;
  const Pack pack{std::make_shared<const Manifest>(version), lineage.key};
  if (lineage.recorded_statement) {
    Bytes bytes;
    ByteWriter writer(bytes);
    write_component_statement(writer, *lineage.recorded_statement);
    const RecordLocation location = locate_statement_record(pack);
    records.emplace(location.name, encode_frame(bytes, 1, location.key));
  }
  if (lineage.bases.empty()) return records;
  const auto add_record = [&](const RecordLocation& location, const std::vector<Waypoint>& waypoints) {
    records.try_emplace(location.name, encode_waypoint_record(location, waypoints));
  };
  std::vector<Waypoint> bases;
  std::set<ContentId> reached_ids{version.content_id};
  for (const auto& [base, fingerprint] : lineage.bases) {
    bases.push_back(base);
    reached_ids.insert(base.pack.content->content_id);
    // Anyone can derive the name of the marker.
    if (base.pack.content->format != ContentFormat::kTree && !version.is_embargoed())
      add_record(locate_successor_marker(base.pack), {});
    // Anyone can guess the fingerprint of a version that mostly adds files, and the record reveals those.
    if (fingerprint && !version.is_embargoed())
      add_record(locate_fingerprint_record(base.pack, *fingerprint),
                 {{.pack = pack, .identity = lineage.identity}});
  }
  add_record(locate_bases_record(pack), bases);

  const VersionGraph graph(list_manifests(context, "/"));
  size_t route_count = 0;
  for (const Waypoint& base : bases) {
    for (const Manifest* target : graph.list_route_targets(base.identity)) {
      if (route_count + 1 == kMaxRouteDeltaCount || !reached_ids.insert(target->content_id).second) continue;
      const Pack target_pack{std::make_shared<const Manifest>(*target), target->get_release_key()};
      add_record(locate_route_record(target_pack, lineage.identity), {base});
      ++route_count;
    }
  }
  return records;
}

}  // namespace rankcast
