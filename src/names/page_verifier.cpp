#include "names/page_verifier.hpp"

#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

/// A request whose view is evicted gets a later one, which costs its client one repeat.
constexpr size_t kMaxViewCount = 128;

bool have_equal_records(std::span<const RecordPointer> left, std::span<const RecordPointer> right) {
  return std::ranges::equal(left, right, [](const auto& one, const auto& other) { return *one == *other; });
}

/// An empty `last_name` has no bound.
bool is_name_covered(const std::string& name, const std::string& last_name) {
  return last_name.empty() || name <= last_name;
}

}  // namespace

Digest PageVerifier::choose_digest(const CatalogQuery& query, const NameRange& range) {
  const RequestKey key{query.query_id, range.name_prefix, range.after_name};
  if (!first_views_.contains(key)) {
    if (request_keys_.size() == kMaxViewCount) {
      first_views_.erase(request_keys_.front());
      request_keys_.pop_front();
    }
    request_keys_.push_back(key);
    first_views_.emplace(key, make_view(range));
  }
  if (!query.page_records || !is_page_acceptable(*query.page_records, range, first_views_.at(key)))
    return compute_listing_digest(*catalog_, range);
  std::vector<DirectoryRow> rows;
  for (const NameRecord& record : *query.page_records) rows.push_back({.record = record});
  return compute_listing_digest(rows);
}

PageVerifier::View PageVerifier::make_view(const NameRange& range) const {
  View view;
  for (const std::string* name = catalog_->find_next_name(range.name_prefix, range.after_name);
       name != nullptr && view.last_name.empty(); name = catalog_->find_next_name(range.name_prefix, *name)) {
    std::vector<RecordPointer> records =
        list_visible_records(*catalog_, *name, range.name_prefix, ListingAudience::kClient);
    if (!records.empty()) view.records.emplace(*name, std::move(records));
    if (view.records.size() == kMaxRowsPerReply) view.last_name = *name;
  }
  return view;
}

bool PageVerifier::is_page_acceptable(const std::vector<NameRecord>& page_records, const NameRange& range,
                                      const View& first_view) const {
  View current_view = make_view(range);
  if (!current_view.last_name.empty() &&
      (range.last_name.empty() || range.last_name > current_view.last_name))
    return false;
  RecordsByName listed;
  for (auto record = page_records.begin(); record != page_records.end(); ++record) {
    if (!is_name_covered(record->get_name(), range.last_name)) return false;
    std::vector<RecordPointer>& records = listed[record->get_name()];
    records.push_back(std::make_shared<const NameRecord>(*record));
    if (record->get_channel_pointer() == nullptr) continue;
    if (++record == page_records.end()) return false;
    records.push_back(std::make_shared<const NameRecord>(*record));
  }
  // A name that is not visible now, and that the page omits, needs no check. Neither does a channel whose
  // target the client's token may not cover.
  for (const auto& [name, records] : current_view.records) {
    if (is_name_covered(name, range.last_name) &&
        !has_restricted_target_outside(*catalog_, *records.front(), range.name_prefix))
      listed.try_emplace(name);
  }
  RecordsByName first = first_view.records;
  return std::ranges::all_of(listed, [&](const auto& item) {
    const auto& [name, records] = item;
    const std::vector<RecordPointer>& current = current_view.records[name];
    return is_state_between(records, is_name_covered(name, first_view.last_name) ? first[name] : current,
                            current);
  });
}

bool PageVerifier::is_state_between(std::span<const RecordPointer> listed,
                                    std::span<const RecordPointer> first,
                                    std::span<const RecordPointer> current) const {
  if (have_equal_records(listed, current) || have_equal_records(listed, first)) return true;
  if (listed.empty() || current.empty() || have_equal_records(first, current)) return false;
  const NameRecord& record = *listed.front();
  const ChannelPointer* pointer = record.get_channel_pointer();
  const Manifest* manifest = listed.back()->get_manifest();
  const auto is_trusted = [this](const RecordPointer& other) {
    return catalog_->get_trust_store().verify_record(*other, RecordStage::kCommitted).has_value();
  };
  return record.sequence_number > (first.empty() ? 0 : first.front()->sequence_number) &&
         record.sequence_number < current.front()->sequence_number && manifest != nullptr &&
         listed.size() == (pointer != nullptr ? 2U : 1U) &&
         (pointer == nullptr || get_reference(*manifest) == pointer->target) &&
         std::ranges::all_of(listed, is_trusted);
}

}  // namespace rankcast
