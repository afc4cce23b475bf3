#include "update/state/provenance.hpp"

#include "base/message_fields.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

/// Starts each string of the encoding that is not a name.
constexpr char kAnnotationMarker = '=';

/// Starts the string of each channel other than the requested one.
constexpr std::string_view kChannelPrefix = "=c";

/// Starts the string with the fields other than the names.
constexpr std::string_view kFieldsPrefix = "=@";

/// Replaces that prefix if the names are those of an earlier release. Release 0.5.0 ignores such a string.
constexpr std::string_view kIdentifiedFieldsPrefix = "=i";
static_assert(kIdentifiedFieldsPrefix.size() == kFieldsPrefix.size());

bool is_published_name(std::string_view name) { return name.starts_with('/'); }

bool has_requested_name(const Provenance& installed, const Provenance& version) {
  const auto has_name = [&](const std::string& name) {
    return is_published_name(name) && installed.names.contains(name);
  };
  return has_name(version.version_name) || has_name(version.requested_name);
}

bool adopts_version(const Provenance& version, const Provenance& other) {
  return version.statement && std::ranges::count(version.statement->adopted_tables, other.table_hash) > 0;
}

}  // namespace

std::string Provenance::get_display_name() const {
  if (!version_name.empty()) return version_name;
  const auto name = std::ranges::find_if(names.rbegin(), names.rend(), is_published_name);
  return name == names.rend() ? "" : *name;
}

Provenance make_provenance(const std::string& version_name, const std::string& requested_name,
                           const std::optional<ComponentStatement>& statement, const FileTable& files) {
  Provenance provenance{version_name, requested_name, statement, hash_file_table(files), {version_name}};
  if (!requested_name.empty()) provenance.names.insert(requested_name);
  if (!requested_name.empty() && requested_name != version_name) provenance.channels.insert(requested_name);
  return provenance;
}

bool depends_on_earlier_targets(const Provenance& version, const Provenance& installed) {
  return installed.is_from_earlier_release &&
         (has_requested_name(installed, version) || std::ranges::none_of(installed.names, is_published_name));
}

bool replaces_version(const Provenance& version, const Provenance& installed) {
  if (version.statement && installed.statement)
    return version.statement->has_same_component(*installed.statement);
  // Its commit log has the names of each record that it has planned to replace.
  if (version.is_from_earlier_release) return std::ranges::includes(version.names, installed.names);
  if (adopts_version(version, installed) || adopts_version(installed, version)) return true;
  if (!installed.is_from_earlier_release) return has_requested_name(installed, version);
  return depends_on_earlier_targets(version, installed) &&
         (installed.table_hash == version.table_hash ||
          std::ranges::count(version.earlier_target_tables, installed.table_hash) > 0);
}

bool precedes_version(const Provenance& version, const ShortHash& version_hash, const Provenance& installed) {
  return installed.statement && replaces_version(version, installed) &&
         (std::ranges::count(installed.statement->predecessors, version_hash) > 0 ||
          (!version.statement && adopts_version(installed, version)));
}

bool supersedes_pending_version(const Provenance& version, const Provenance& pending) {
  return replaces_version(version, pending) ||
         ((!version.statement || !pending.statement) &&
          std::ranges::any_of(version.names,
                              [&](const std::string& name) { return pending.names.contains(name); }));
}

void write_provenance(BlockWriter& blocks, const Provenance& provenance) {
  std::set<std::string> strings = provenance.names;
  if (!provenance.is_from_earlier_release || provenance.statement) {
    Bytes fields;
    ByteWriter writer(fields);
    writer.write_string(provenance.version_name);
    writer.write_string(provenance.requested_name);
    write_optional(writer, provenance.statement, write_component_statement);
    writer.write_bytes(provenance.table_hash);
    write_short_hashes(writer, provenance.earlier_target_tables);
    write_list(writer, provenance.mount_points,
               [](ByteWriter& output, const std::string& path) { output.write_string(path); });
    write_optional(writer, provenance.index_digest,
                   [](ByteWriter& output, const Digest& digest) { output.write_bytes(digest); });
    writer.write_varint(provenance.may_share_files ? 1 : 0);
    strings.insert(std::string(provenance.is_from_earlier_release ? kIdentifiedFieldsPrefix : kFieldsPrefix)
                       .append(as_string_view(fields)));
  }
  for (const std::string& channel : provenance.channels) {
    if (channel == kUnknownChannel || channel != provenance.requested_name)
      strings.insert(std::string(kChannelPrefix).append(channel));
  }
  write_string_list(blocks, strings);
}

Provenance read_provenance(ByteReader& reader) {
  Provenance provenance{.is_from_earlier_release = true};
  std::set<std::string> names;
  std::set<std::string> channels;
  for (std::string& text : read_string_list<std::vector<std::string>>(reader)) {
    if (!text.starts_with(kAnnotationMarker)) {
      names.insert(std::move(text));
    } else if (text.starts_with(kChannelPrefix)) {
      channels.insert(text.substr(kChannelPrefix.size()));
    } else if (text.starts_with(kFieldsPrefix) || text.starts_with(kIdentifiedFieldsPrefix)) {
      ByteReader fields(as_byte_span(text).subspan(kFieldsPrefix.size()));
      Provenance parsed{.version_name = fields.read_string(),
                        .requested_name = fields.read_string(),
                        .statement = read_optional(fields, read_component_statement),
                        .table_hash = fields.read_array<kShortHashBytes>(),
                        .earlier_target_tables = read_short_hashes(fields, text.size()),
                        .mount_points = read_string_list<std::vector<std::string>>(fields),
                        .is_from_earlier_release = text.starts_with(kIdentifiedFieldsPrefix)};
      // The fields of release 0.5.0 end here.
      if (fields.get_remaining_size() > 0) {
        parsed.index_digest =
            read_optional(fields, [](ByteReader& input) { return input.read_array<kDigestBytes>(); });
        parsed.may_share_files = fields.read_varint(1) == 1;
      }
      if (fields.is_valid() && std::ranges::all_of(parsed.mount_points, is_valid_entry_path))
        provenance = std::move(parsed);
    }
  }
  if (names.empty()) names.insert(kUnknownVersionName);
  provenance.names = std::move(names);
  if (!provenance.requested_name.empty() && provenance.requested_name != provenance.version_name)
    channels.insert(provenance.requested_name);
  provenance.channels = std::move(channels);
  return provenance;
}

}  // namespace rankcast
