#include "names/record_heads.hpp"

#include "content/migrated_records.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxHeadsPerName = 4;

/// Anyone can sign records for further names, so an untrusted key cannot reach the higher limit.
constexpr size_t kMaxUntrustedHeadNameCount = 250'000;
constexpr size_t kMaxHeadNameCount = 2'000'000;

bool has_trusted_number(const NameRecord& record, const TrustStore& trust_store) {
  return trust_store.is_key_trusted(record.get_ordering_key(), record.get_name());
}

/// A recovery may remove a release time, and changes nothing else of a manifest.
bool keeps_embargo(const Manifest& later, const Manifest& earlier) {
  if (!later.embargo || !earlier.embargo) return true;
  return (!later.embargo->release_time || later.embargo->release_time == earlier.embargo->release_time) &&
         (earlier.is_embargoed() || !later.is_embargoed());
}

bool replaces_head(const NameRecord& later, const NameRecord& earlier, const TrustStore& trust_store) {
  return includes_change(later, earlier) && !is_loss_marker(later, earlier) &&
         (later.signer_key == earlier.signer_key || has_trusted_number(later, trust_store));
}

}  // namespace

uint64_t get_change_timestamp(const NameRecord& record) {
  return std::visit([](const auto& change) { return change.timestamp; }, record.change);
}

bool is_same_change(const NameRecord& left, const NameRecord& right) {
  const ChannelPointer* pointer = left.get_channel_pointer();
  return left.change.index() == right.change.index() && left.get_reference() == right.get_reference() &&
         get_change_timestamp(left) == get_change_timestamp(right) &&
         (pointer == nullptr || pointer->target == right.get_channel_pointer()->target);
}

bool includes_change(const NameRecord& later, const NameRecord& earlier) {
  if (later.sequence_number == earlier.sequence_number) return later == earlier || supersedes(later, earlier);
  if (get_slot(later.sequence_number) != get_slot(earlier.sequence_number))
    return is_slot_open(later.sequence_number, earlier.sequence_number);
  return later.sequence_number > earlier.sequence_number && is_same_change(later, earlier) &&
         (later.get_manifest() == nullptr || keeps_embargo(*later.get_manifest(), *earlier.get_manifest()));
}

uint64_t get_loss_marker_timestamp(const NameRecord& lost) {
  // All scheduled switches have one timestamp.
  const ChannelPointer* pointer = lost.get_channel_pointer();
  return pointer != nullptr ? std::max(pointer->timestamp, kScheduledSwitchTimestamp + 1)
                            : get_change_timestamp(lost);
}

bool is_loss_marker(const NameRecord& record, const Manifest& lost) {
  return std::holds_alternative<Tombstone>(record.change) && !is_migrated(record) &&
         get_change_timestamp(record) == lost.timestamp;
}

bool is_loss_marker(const NameRecord& record, const NameRecord& lost) {
  if (const Manifest* manifest = lost.get_manifest()) return is_loss_marker(record, *manifest);
  return lost.get_channel_pointer() != nullptr && record.get_manifest() == nullptr &&
         !is_same_change(record, lost) && record.sequence_number > lost.sequence_number &&
         get_change_timestamp(record) == get_loss_marker_timestamp(lost);
}

bool RecordHeads::add_record(const RecordPointer& record, const TrustStore& trust_store) {
  if (is_migrated(*record)) return false;
  auto name = names_.find(record->get_name());
  if (name == names_.end()) {
    if (names_.size() >=
        (has_trusted_number(*record, trust_store) ? kMaxHeadNameCount : kMaxUntrustedHeadNameCount))
      return false;
    name = names_.try_emplace(record->get_name()).first;
  }
  std::vector<RecordPointer>& heads = name->second;
  for (RecordPointer& head : heads) {
    if (head == record || *head == *record) {
      head = record;  // The caller keeps this copy too.
      return false;
    }
  }
  if (covers_record(*record, trust_store)) return false;
  std::erase_if(heads, [&](const RecordPointer& head) { return replaces_head(*record, *head, trust_store); });
  heads.push_back(record);
  if (heads.size() > kMaxHeadsPerName) {
    heads.erase(std::ranges::min_element(heads, {}, [&](const RecordPointer& head) {
      return std::pair(has_trusted_number(*head, trust_store), head->sequence_number);
    }));
  }
  if (heads.back() != record) return false;
  ++revision_;
  return true;
}

bool RecordHeads::covers_record(const NameRecord& record, const TrustStore& trust_store) const {
  return std::ranges::any_of(find_records(record.get_name()), [&](const RecordPointer& head) {
    return replaces_head(*head, record, trust_store);
  });
}

std::span<const RecordPointer> RecordHeads::find_records(std::string_view name) const {
  const auto found = names_.find(name);
  return found == names_.end() ? std::span<const RecordPointer>() : found->second;
}

std::vector<RecordPointer> RecordHeads::list_records() const {
  std::vector<RecordPointer> records;
  for (const auto& [name, heads] : names_) records.insert(records.end(), heads.begin(), heads.end());
  return records;
}

}  // namespace rankcast
