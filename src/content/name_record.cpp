#include "content/name_record.hpp"

#include "base/message_fields.hpp"
#include "content/migrated_records.hpp"

namespace rankcast {
namespace {

void write_numbered_change(ByteWriter& writer, const NameRecord& record) {
  writer.write_varint(record.sequence_number);
  writer.write_varint(record.change.index());
  if (const Manifest* manifest = record.get_manifest()) {
    write_manifest(writer, *manifest);
  } else if (const ChannelPointer* pointer = record.get_channel_pointer()) {
    write_channel_pointer(writer, *pointer);
  } else {
    write_tombstone(writer, std::get<Tombstone>(record.change));
  }
}

NameChange read_change(ByteReader& reader) {
  switch (reader.read_varint(std::variant_size_v<NameChange> - 1)) {
    case 0:
      return read_manifest(reader);
    case 1:
      return read_tombstone(reader);
    default:
      return read_channel_pointer(reader);
  }
}

Bytes encode_signed_message(NameRecord record, RecordStage stage) {
  if (auto* manifest = std::get_if<Manifest>(&record.change); manifest != nullptr && manifest->embargo)
    manifest->embargo->key.reset();
  Bytes message;
  ByteWriter writer(message);
  writer.write_string(stage == RecordStage::kProposed ? "rankcast proposal" : "rankcast record");
  write_numbered_change(writer, record);
  return message;
}

auto get_precedence(const NameRecord& record) {
  const bool has_release_key = record.get_manifest() != nullptr && record.get_manifest()->get_release_key();
  return std::visit(
      [&](const auto& change) {
        return std::tuple(record.sequence_number, has_release_key, change.timestamp, change.signature,
                          record.signature);
      },
      record.change);
}

}  // namespace

const std::string& NameRecord::get_name() const {
  if (const ChannelPointer* pointer = get_channel_pointer()) return pointer->name;
  const Manifest* manifest = get_manifest();
  return manifest != nullptr ? manifest->name : std::get<Tombstone>(change).reference.name;
}

ContentReference NameRecord::get_reference() const {
  if (const ChannelPointer* pointer = get_channel_pointer()) return {pointer->name};
  const Manifest* manifest = get_manifest();
  return manifest != nullptr ? rankcast::get_reference(*manifest) : std::get<Tombstone>(change).reference;
}

const PublicKey& NameRecord::get_publisher_key() const {
  return std::visit([](const auto& signed_change) -> const PublicKey& { return signed_change.publisher_key; },
                    change);
}

const PublicKey& NameRecord::get_ordering_key() const {
  return is_migrated(*this) ? get_publisher_key() : signer_key;
}

bool NameRecord::has_content(const ContentId& content_id) const {
  const Manifest* manifest = get_manifest();
  return manifest != nullptr && manifest->content_id == content_id;
}

NameRecord sign_name_record(uint64_t sequence_number, NameChange change, RecordStage stage,
                            const PrivateKey& private_key) {
  NameRecord record{sequence_number, std::move(change), derive_public_key(private_key)};
  record.signature = sign_message(private_key, encode_signed_message(record, stage));
  return record;
}

bool has_valid_signatures(const NameRecord& record, RecordStage stage) {
  const auto is_change_valid = [&] {
    return std::visit([](const auto& change) { return has_valid_signature(change); }, record.change);
  };
  if (is_migrated(record)) return stage == RecordStage::kCommitted && is_change_valid();
  // The record's signature covers the change, and the origins have checked both in the proposal.
  const bool is_change_covered =
      stage == RecordStage::kCommitted && record.signer_key == record.get_publisher_key();
  return is_signature_valid(record.signer_key, encode_signed_message(record, stage), record.signature) &&
         (is_change_covered || is_change_valid());
}

bool supersedes(const NameRecord& newer, const NameRecord& older) {
  if (are_distinct_migrated_changes(newer, older)) return revokes_migrated_record(newer, older);
  return get_precedence(newer) > get_precedence(older);
}

std::shared_ptr<const Manifest> share_manifest(const RecordPointer& record) {
  if (record->get_manifest() == nullptr) return nullptr;
  return {record, record->get_manifest()};
}

bool RecordSet::add_record(const RecordPointer& record) {
  if (covers_record(*record)) return false;
  std::erase_if(records_, [&](const RecordPointer& other) { return supersedes(*record, *other); });
  records_.push_back(record);
  std::ranges::sort(records_, {}, [](const RecordPointer& other) {
    return std::pair(other->change.index(), other->get_reference().content_id);
  });
  return true;
}

ContentReference RecordSet::follow_channel(const ContentReference& reference) const {
  const ChannelPointer* pointer = find_channel_pointer();
  return pointer != nullptr && matches_reference(*pointer, reference) ? pointer->target : reference;
}

bool RecordSet::covers_record(const NameRecord& record) const {
  return std::ranges::any_of(
      records_, [&](const RecordPointer& other) { return *other == record || supersedes(*other, record); });
}

std::shared_ptr<const Manifest> RecordSet::find_manifest(const ContentReference& reference) const {
  for (const auto& manifest : list_manifests()) {
    if (matches_reference(*manifest, reference)) return manifest;
  }
  return nullptr;
}

std::vector<std::shared_ptr<const Manifest>> RecordSet::list_manifests() const {
  std::vector<std::shared_ptr<const Manifest>> manifests;
  for (const RecordPointer& record : records_) {
    if (auto manifest = share_manifest(record)) manifests.push_back(std::move(manifest));
  }
  return manifests;
}

uint64_t RecordSet::choose_next_sequence_number(const NameChange& change, uint64_t min_epoch) const {
  const uint64_t next_number = get_sequence_number() + 1;
  const auto* manifest = std::get_if<Manifest>(&change);
  if (manifest != nullptr && find_manifest(get_reference(*manifest))) return next_number;
  const uint64_t epoch = get_epoch(next_number) + (manifest != nullptr && !records_.empty() ? 1 : 0);
  return (std::max(epoch, min_epoch) * kSlotsPerEpoch) + get_slot(next_number);
}

std::vector<std::shared_ptr<const Manifest>> resolve_reference(const ContentReference& reference,
                                                               const RecordSet& records,
                                                               const RecordSet& target_records) {
  const ChannelPointer* pointer = records.find_channel_pointer();
  if (pointer != nullptr && target_records.is_republished_after(*pointer)) return {};
  auto manifests = target_records.list_manifests();
  std::erase_if(manifests, [target = records.follow_channel(reference)](const auto& manifest) {
    return !matches_reference(*manifest, target);
  });
  return manifests;
}

void write_name_record(ByteWriter& writer, const NameRecord& record) {
  write_numbered_change(writer, record);
  if (is_migrated(record)) return;
  writer.write_bytes(record.signer_key.bytes);
  writer.write_bytes(record.signature);
}

NameRecord read_name_record(ByteReader& reader) {
  NameRecord record{.sequence_number = reader.read_varint(), .change = read_change(reader)};
  if (is_migrated(record)) {
    if (record.get_channel_pointer() != nullptr) reader.set_invalid();
    return record;
  }
  record.signer_key.bytes = reader.read_array<kKeyBytes>();
  record.signature = reader.read_array<kSignatureBytes>();
  return record;
}

}  // namespace rankcast
