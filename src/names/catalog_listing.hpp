// Which records a listing shows. A router selects its rows by this rule, and an origin the digest that proves
// them complete. See journal/signed-listings.md.
#pragma once

#include "names/catalog.hpp"
#include "names/directory_messages.hpp"

namespace rankcast {

/// Only a publisher sees aliases, names under embargo, and those of an untrusted key, which it can unpublish.
enum class ListingAudience : uint8_t { kClient, kPublisher };

/// Only a prefix under the same restriction lists a restricted name.
inline bool is_hidden_name(const Catalog& catalog, std::string_view name, std::string_view name_prefix,
                           ListingAudience audience) {
  return audience == ListingAudience::kClient &&
         ((is_internal_name(name) && !is_internal_name(name_prefix)) ||
          catalog.get_trust_store().is_restricted_from(name, name_prefix));
}

/// Returns whether `record` is a channel with a restricted target that `name_prefix` does not cover.
bool has_restricted_target_outside(const Catalog& catalog, const NameRecord& record,
                                   std::string_view name_prefix);

/// Returns whether clients must not get `record`. A node trusts the key of a restricted prefix only if it has
/// the restriction, so any other key can belong to one. A tombstone describes no version.
bool is_withheld_record(const Catalog& catalog, const NameRecord& record);

/// Returns what a client gets instead of a withheld record: its name, sequence number and keys, as a
/// tombstone that no client accepts, because it has no signature. The number shows that an older record is
/// outdated.
NameRecord redact_record(const Catalog& catalog, const NameRecord& record);

/// Returns whether `record` is a redacted one whose key only the server does not trust, unlike the origins.
bool is_refused_only_by_server(const NameRecord& record);

/// Returns the manifests of `name`, or the record of a channel and the manifest of its target.
std::vector<RecordPointer> list_visible_records(const Catalog& catalog, const std::string& name,
                                                std::string_view name_prefix, ListingAudience audience);

/// Returns the names that `reply` claims to list completely.
NameRange get_page_range(const DirectoryRequest& request, const DirectoryReply& reply);

/// Returns the SHA-256 of the records of `rows`.
Digest compute_listing_digest(std::span<const DirectoryRow> rows);

/// The same for the rows that a client must get for `range`. Returns zeros if they exceed one reply.
Digest compute_listing_digest(const Catalog& catalog, const NameRange& range);

}  // namespace rankcast
