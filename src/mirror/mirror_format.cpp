#include "mirror/mirror_format.hpp"

#include "base/message_fields.hpp"
#include "base/timestamp.hpp"
#include "entitlement/token.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kMirrorRecordVersion = 1;
constexpr uint64_t kMaxWaitMilliseconds = kMaxMirrorDuration / 1ms;

/// Precedes a record for the tokens of release 0.5.0, whose consoles then reject it as an unknown version.
/// They would request the plain content ID for a record without `content_secret`.
constexpr uint8_t kKeyFileFormatMarker = 2;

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

/// Encrypts `bytes` with a key of their own, and that key for each day from `first_day` to `last_day`.
Bytes encrypt_for_days(const NameKeys& keys, ByteSpan bytes, DayIndex first_day, DayIndex last_day) {
  const ReleaseKey record_key =
      make_short_key(compute_hmac(keys.find_day_key(first_day).value().bytes, bytes));
  Bytes result;
  ByteWriter writer(result);
  writer.write_varint(first_day);
  writer.write_varint(last_day - first_day + 1);
  for (DayIndex day = first_day; day <= last_day; ++day)
    writer.write_bytes(
        encrypt_frame(keys.find_day_key(day).value(), ByteSpan(record_key.bytes).first(kShortKeyBytes)));
  writer.write_bytes(encrypt_frame(record_key, bytes));
  return result;
}

/// Returns no bytes for a malformed input, and no value if `keys` has none of its days.
std::optional<Bytes> decrypt_for_day(const NameKeys& keys, ByteSpan bytes) {
  constexpr size_t kKeyFrameBytes = kFrameTagBytes + kShortKeyBytes;
  ByteReader reader(bytes);
  const auto first_day = reader.read_varint<DayIndex>();
  const auto day_count = reader.read_varint<DayIndex>(kMaxMirrorRecordBytes / kKeyFrameBytes);
  const ByteSpan key_frames = reader.read_bytes(day_count * kKeyFrameBytes);
  if (!reader.is_valid()) return Bytes();
  for (DayIndex index = 0; index < day_count; ++index) {
    const std::optional<ReleaseKey> day_key = keys.find_day_key(first_day + index);
    if (!day_key) continue;
    const std::optional<Bytes> record_key =
        decrypt_frame(*day_key, key_frames.subspan(index * kKeyFrameBytes, kKeyFrameBytes));
    if (!record_key) return Bytes();
    return decrypt_frame(make_short_key(*record_key), reader.read_bytes(reader.get_remaining_size()))
        .value_or(Bytes());
  }
  return std::nullopt;
}

/// The same for a whole file. Its outer frame keeps a mirror from making a token look expired.
std::optional<Bytes> decrypt_record(const std::optional<NameKeys>& keys, ByteSpan bytes) {
  if (!keys) return Bytes(bytes.begin(), bytes.end());
  Bytes plaintext = decrypt_frame(keys->permanent_key, bytes).value_or(Bytes());
  if (keys->find_day_key) return decrypt_for_day(*keys, plaintext);
  if (!plaintext.empty() && plaintext.front() == kKeyFileFormatMarker) plaintext.erase(plaintext.begin());
  return plaintext;
}

}  // namespace

Digest derive_path_digest(const ReleaseKey& key) {
  return compute_hmac(key.bytes, as_byte_span("rankcast mirror path"));
}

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
  return fmt::format("{}/{}", kMirrorRecordDirectory,
                     format_hex(name_keys ? derive_path_digest(name_keys->permanent_key)
                                          : compute_sha256(as_byte_span(name))));
}

Bytes MirrorRecordFile::seal_record(const MirrorRecord& record, const Identity& identity,
                                    uint64_t timestamp) const {
  Bytes bytes = encode_mirror_record(
      {record, {identity.get_certificate_der(), identity.sign_message(encode_signed_message(record))}});
  if (!name_keys) return bytes;
  // One more day covers a login service whose clock is ahead.
  const DayIndex last_day = get_day_index(record.expiry_time + (kMaxTokenLifetime / 1us)) + 1;
  if (name_keys->find_day_key) {
    bytes = encrypt_for_days(*name_keys, bytes, get_day_index(timestamp), last_day);
  } else {
    bytes.insert(bytes.begin(), kKeyFileFormatMarker);
  }
  return encrypt_frame(name_keys->permanent_key, bytes);
}

Result<MirrorRecord> MirrorRecordFile::open_record(ByteSpan bytes, const TrustStore& trust_store,
                                                   uint64_t timestamp) const {
  return open_record(bytes, trust_store.list_root_keys(name), timestamp);
}

Result<MirrorRecord> MirrorRecordFile::open_record(ByteSpan bytes, std::span<const PublicKey> root_keys,
                                                   uint64_t timestamp) const {
  const std::optional<Bytes> plaintext = decrypt_record(name_keys, bytes);
  if (!plaintext)
    return make_error(ErrorCode::kNotEntitled,
                      "{} is restricted: the token has expired before the mirror's record was written", name);
  const std::optional<SignedMirrorRecord> parsed = parse_mirror_record(*plaintext);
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

MirrorContentFiles::MirrorContentFiles(const Manifest& content, std::shared_ptr<const GenerationKeys> keys)
    : layout_(content.size_bytes),
      keys_(std::move(keys)),
      directory_(fmt::format("{}/{}", kMirrorContentDirectory,
                             keys_ ? format_hex(keys_->get_directory_id()) : to_string(content.content_id))) {
}

MirrorContentFiles::MirrorContentFiles(const Manifest& content, const std::optional<Digest>& content_secret)
    : MirrorContentFiles(content, content_secret ? std::make_shared<const GenerationKeys>(
                                                       GenerationKeys::derive_keys(content, *content_secret))
                                                 : nullptr) {}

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

void MirrorContentFiles::store_generation(GenerationIndex index, ByteSpan bytes, Bytes& object) const {
  const Bytes frame = keys_ ? encrypt_frame(keys_->find_key(index).value(), bytes) : Bytes();
  std::ranges::copy(keys_ ? ByteSpan(frame) : bytes, &object[get_start_offset(index)]);
}

Result<> MirrorContentFiles::decrypt_generation(GenerationIndex index, Bytes& stored_bytes) const {
  if (!keys_) return {};
  const std::optional<ReleaseKey> key = keys_->find_key(index);
  if (!key) return make_error(ErrorCode::kNotFound, "the token has no key of generation {}", index);
  stored_bytes = decrypt_frame(*key, stored_bytes).value_or(Bytes());
  return {};
}

}  // namespace rankcast
