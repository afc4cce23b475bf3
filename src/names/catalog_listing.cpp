#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kServerRefusalTimestamp = 1;

/// An internal content is a rollback delta, which would show that its base has a successor under embargo.
bool is_listed_publicly(const Manifest& manifest) {
  return !manifest.is_embargoed() && (manifest.is_alias() || !is_internal_name(manifest.name));
}

}  // namespace

bool has_restricted_target_outside(const Catalog& catalog, const NameRecord& record,
                                   std::string_view name_prefix) {
  const ChannelPointer* pointer = record.get_channel_pointer();
  return pointer != nullptr && !has_name_prefix(pointer->target.name, name_prefix) &&
         catalog.get_trust_store().find_restriction(pointer->target.name) != nullptr;
}

bool is_withheld_record(const Catalog& catalog, const NameRecord& record) {
  return !std::holds_alternative<Tombstone>(record.change) &&
         !catalog.get_trust_store().is_key_trusted(record.get_publisher_key(), record.get_name());
}

NameRecord redact_record(const Catalog& catalog, const NameRecord& record) {
  Tombstone tombstone{.reference = {record.get_name()}, .publisher_key = record.get_publisher_key()};
  if (!catalog.is_key_rejected(record.get_publisher_key(), record.get_name()))
    tombstone.timestamp = kServerRefusalTimestamp;
  return {.sequence_number = record.sequence_number, .change = tombstone, .signer_key = record.signer_key};
}

bool is_refused_only_by_server(const NameRecord& record) {
  const auto* tombstone = std::get_if<Tombstone>(&record.change);
  return tombstone != nullptr && tombstone->timestamp == kServerRefusalTimestamp;
}

std::vector<RecordPointer> list_visible_records(const Catalog& catalog, const std::string& name,
                                                std::string_view name_prefix, ListingAudience audience) {
  if (is_hidden_name(catalog, name, name_prefix, audience)) return {};
  const RecordSet& own_records = catalog.get_records(name);
  const ChannelPointer* pointer = own_records.find_channel_pointer();
  if (pointer != nullptr &&
      (!catalog.is_key_trusted(pointer->publisher_key, name) || catalog.resolve_reference({name}).empty()))
    return {};
  const ContentReference target = own_records.follow_channel({.name = name});
  if (audience == ListingAudience::kClient && catalog.get_trust_store().is_restricted_from(target.name, name))
    return {};
  std::vector<RecordPointer> records;
  for (const RecordPointer& record : catalog.get_records(target.name).get_records()) {
    const Manifest* manifest = record->get_manifest();
    if (manifest != nullptr && matches_reference(*manifest, target) &&
        (audience == ListingAudience::kPublisher ||
         (catalog.is_trusted(*manifest) && is_listed_publicly(*manifest))) &&
        records.size() < kMaxRowsPerName)
      records.push_back(record);
  }
  // No command names an internal content, so only an unpublish that lists its unfinished vote can remove it.
  if (audience == ListingAudience::kPublisher && records.empty() && is_internal_name(name)) {
    if (const std::optional<Vote> vote = catalog.find_pending_vote(name);
        vote && vote->proposal.get_manifest() != nullptr)
      return {std::make_shared<const NameRecord>(vote->proposal)};
  }
  if (pointer != nullptr && !records.empty())
    records.insert(records.begin(), own_records.find_current_record());
  return records;
}

NameRange get_page_range(const DirectoryRequest& request, const DirectoryReply& reply) {
  NameRange range{.name_prefix = request.name_prefix, .after_name = request.after_name};
  for (size_t index = 0; reply.has_next_page && index < reply.rows.size(); ++index) {
    range.last_name = reply.rows[index].record.get_name();
    if (reply.rows[index].record.get_channel_pointer() != nullptr) ++index;  // The row of its target follows.
  }
  return range;
}

Digest compute_listing_digest(std::span<const DirectoryRow> rows) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const DirectoryRow& row : rows) write_name_record(writer, row.record);
  return compute_sha256(bytes);
}

Digest compute_listing_digest(const Catalog& catalog, const NameRange& range) {
  std::vector<DirectoryRow> rows;
  for (const std::string* name = catalog.find_next_name(range.name_prefix, range.after_name);
       name != nullptr && (range.last_name.empty() || *name <= range.last_name);
       name = catalog.find_next_name(range.name_prefix, *name)) {
    for (const RecordPointer& record :
         list_visible_records(catalog, *name, range.name_prefix, ListingAudience::kClient))
      rows.push_back({.record = *record});
    if (rows.size() > kMaxRowsPerReply) return {};
  }
  return compute_listing_digest(rows);
}

}  // namespace rankcast
