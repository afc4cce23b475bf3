#include "mirror/mirror_format.hpp"

#include "base/message_fields.hpp"
#include "base/timestamp.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kMirrorRecordVersion = 1;
constexpr uint64_t kMaxWaitMilliseconds = kMaxMirrorDuration / 1ms;

void write_signed_fields(ByteWriter& writer, const MirrorRecord& record) {
  writer.write_integer(kMirrorRecordVersion);
  writer.write_integer(record.expiry_time);
  writer.write_varint(record.max_wait ? record.max_wait->count() + 1 : 0);
  write_flag(writer, record.content_secret.has_value());
  if (record.content_secret) writer.write_bytes(*record.content_secret);
  write_name_record(writer, record.name_record);
}

Bytes encode_signed_message(const MirrorRecord& record) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string("rankcast mirror record");
  write_signed_fields(writer, record);
  return message;
}

Digest derive_path_digest(const ReleaseKey& key) {
  return compute_hmac(key.bytes, as_byte_span("rankcast mirror path"));
}

}  // namespace

Bytes encode_mirror_record(const SignedMirrorRecord& signed_record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_signed_fields(writer, signed_record.record);
  write_certified_signature(writer, signed_record.signature);
  return bytes;
}

std::optional<SignedMirrorRecord> parse_mirror_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kMirrorRecordVersion) return std::nullopt;
  MirrorRecord record{.expiry_time = reader.read_integer<uint64_t>()};
  if (const uint64_t wait_field = reader.read_varint(kMaxWaitMilliseconds + 1); wait_field > 0)
    record.max_wait = std::chrono::milliseconds(wait_field - 1);
  if (read_flag(reader)) record.content_secret = reader.read_array<kDigestBytes>();
  record.name_record = read_name_record(reader);
  if (std::holds_alternative<Tombstone>(record.name_record.change)) return std::nullopt;
  return reader.accept_if_complete(SignedMirrorRecord{std::move(record), read_certified_signature(reader)});
}

std::string MirrorRecordFile::get_path() const {
  return fmt::format(
      "{}/{}", kMirrorRecordDirectory,
      format_hex(name_key ? derive_path_digest(*name_key) : compute_sha256(as_byte_span(name))));
}

Bytes MirrorRecordFile::seal_record(const MirrorRecord& record, const Identity& identity) const {
  const Bytes bytes = encode_mirror_record(
      {record, {identity.get_certificate_der(), identity.sign_message(encode_signed_message(record))}});
  return name_key ? encrypt_frame(*name_key, bytes) : bytes;
}

Result<MirrorRecord> MirrorRecordFile::open_record(ByteSpan bytes, const TrustStore& trust_store,
                                                   uint64_t timestamp) const {
  return open_record(bytes, trust_store.list_root_keys(name), timestamp);
}

Result<MirrorRecord> MirrorRecordFile::open_record(ByteSpan bytes, std::span<const PublicKey> root_keys,
                                                   uint64_t timestamp) const {
  const std::optional<SignedMirrorRecord> parsed =
      parse_mirror_record(name_key ? ByteSpan(decrypt_frame(*name_key, bytes).value_or(Bytes())) : bytes);
  if (!parsed || parsed->record.name_record.get_name() != name)
    return make_error(ErrorCode::kUntrusted, "the mirror's record of {} is malformed", name);
  if (root_keys.empty())
    return make_error(ErrorCode::kUntrusted, "a mirror needs the network's public key for {} (--trust)",
                      name);
  const Bytes message = encode_signed_message(parsed->record);
  if (std::ranges::none_of(root_keys, [&](const PublicKey& root_key) {
        const auto signer =
            verify_certified_signature(parsed->signature, message, *make_root_of_trust(root_key));
        return signer && signer->role == Role::kPublisher;
      }))
    return make_error(ErrorCode::kUntrusted,
                      "no publisher of the trusted network has signed the mirror's record of {}", name);
  if (timestamp >= parsed->record.expiry_time)
    return make_error(ErrorCode::kUntrusted,
                      "the mirror's record of {} expired at {}, and this clock shows {}", name,
                      format_timestamp(parsed->record.expiry_time), format_timestamp(timestamp));
  return parsed->record;
}

MirrorContentFiles::MirrorContentFiles(const Manifest& content, const std::optional<Digest>& content_secret)
    : layout_(content.size_bytes) {
  if (content_secret) {
    // The content ID would not do, because errors and logs show it.
    const Digest inner_key = compute_hmac(*content_secret, content.tree_root);
    key_ = {compute_hmac(inner_key, content.content_hash)};
  }
  directory_ = fmt::format("{}/{}", kMirrorContentDirectory,
                           key_ ? format_hex(derive_path_digest(*key_)) : to_string(content.content_id));
}

std::string MirrorContentFiles::get_object_path(GenerationIndex index) const {
  return fmt::format("{}/{}", directory_, get_object_range(index).begin);
}

GenerationRange MirrorContentFiles::get_object_range(GenerationIndex index) const {
  if (layout_.is_hash_page(index)) return {index, index + 1};
  const GenerationIndex begin = index - (index % kGenerationsPerObject);
  return {begin, std::min(begin + kGenerationsPerObject, layout_.get_data_generation_count())};
}

size_t MirrorContentFiles::get_start_offset(GenerationIndex index) const {
  return (index - get_object_range(index).begin) * (kGenerationBytes + get_tag_size());
}

size_t MirrorContentFiles::get_end_offset(GenerationIndex index) const {
  return get_start_offset(index) + layout_.get_generation_size(index) + get_tag_size();
}

}  // namespace rankcast
