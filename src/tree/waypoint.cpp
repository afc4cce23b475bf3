#include "tree/waypoint.hpp"

#include "base/message_fields.hpp"
#include "tree/rollback_delta.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kMarkerComponent = "successors";

std::string get_record_name(const Pack& target, std::string_view component) {
  return fmt::format("{}/{}", get_alias_prefix(target.content->name, target.content->content_id), component);
}

RecordLocation locate_private_record(const Pack& target, std::string_view component_prefix,
                                     const VersionIdentity& source) {
  return {get_rollback_name(get_reference(*target.content), source, component_prefix),
          derive_rollback_key(target, source)};
}

}  // namespace

RecordLocation locate_route_record(const Pack& target, const VersionIdentity& source) {
  return locate_private_record(target, kRouteComponentPrefix, source);
}

RecordLocation locate_bases_record(const Pack& target) { return {get_record_name(target, "bases")}; }

bool is_bases_record(std::string_view internal_name) { return internal_name.ends_with("/bases"); }

RecordLocation locate_fingerprint_record(const Pack& target, const VersionIdentity& fingerprint) {
  return locate_private_record(target, "files-", fingerprint);
}

RecordLocation locate_statement_record(const Pack& version) {
  // Release 0.5.0 would take a new form of name for a version. No installation has this fingerprint.
  return locate_fingerprint_record(version, identify_directory_version(as_byte_span("rankcast statement")));
}

RecordLocation locate_successor_marker(const Pack& target) {
  return {get_record_name(target, kMarkerComponent)};
}

bool is_successor_marker(std::string_view internal_name) { return internal_name.ends_with(kMarkerComponent); }

VersionIdentity compute_fingerprint(
    const FileTable& target_files,
    const std::function<std::span<const ShortHash>(const TreeEntry&)>& get_hashes) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const TreeEntry& entry : target_files.get_entries()) {
    const std::span<const ShortHash> hashes = get_hashes(entry);
    writer.write_varint(hashes.size());
    for (const ShortHash& hash : hashes) writer.write_bytes(hash);
  }
  return identify_directory_version(bytes);
}

Bytes encode_waypoints(const std::vector<Waypoint>& waypoints) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_list(writer, waypoints, [](ByteWriter& output, const Waypoint& waypoint) {
    output.write_string(waypoint.pack.content->name);
    write_content_identity(output, *waypoint.pack.content);
    write_optional_key(output, waypoint.pack.key);
    write_byte_range(output, waypoint.index_frame);
    output.write_bytes(waypoint.identity.digest);
    output.write_bytes(waypoint.identity.hash);
  });
  return bytes;
}

Result<std::vector<Waypoint>> parse_waypoints(ByteSpan bytes) {
  ByteReader reader(bytes);
  std::vector<Waypoint> waypoints = read_list(reader, kMaxBaseCount, [](ByteReader& input) {
    std::string name = input.read_string();
    const auto content = std::make_shared<Manifest>(read_content_identity(input));
    content->name = std::move(name);
    const Waypoint waypoint{{.content = content, .key = read_optional_key(input), .is_optional = true},
                            read_byte_range(input),
                            {input.read_array<kDigestBytes>(), input.read_array<kShortHashBytes>()}};
    if (!validate_name(content->name) || waypoint.index_frame.get_end() > content->size_bytes)
      input.set_invalid();
    return waypoint;
  });
  return accept_tree_part(reader, std::move(waypoints), "waypoint record");
}

}  // namespace rankcast
