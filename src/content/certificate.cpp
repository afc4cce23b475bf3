#include "content/certificate.hpp"

namespace rankcast {

StoreId make_store_id(const Digest& random_digest) {
  return {ByteReader(random_digest).read_array<kStoreIdBytes>()};
}

std::string to_string(const StoreId& store_id) { return format_hex(store_id.bytes); }

Receipt make_receipt(const Manifest& manifest, const StoreId& store_id, const NetworkKey& network_key) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string("rankcast receipt 1");
  writer.write_string(manifest.name);
  writer.write_bytes(manifest.content_id.bytes);
  writer.write_bytes(store_id.bytes);
  return {.store_id = store_id, .authenticator = compute_hmac(network_key.bytes, message)};
}

bool is_receipt_valid(const Receipt& receipt, const Manifest& manifest, const NetworkKey& network_key) {
  return is_equal_constant_time(receipt.authenticator,
                                make_receipt(manifest, receipt.store_id, network_key).authenticator);
}

bool is_certificate_valid(const Certificate& certificate, const Manifest& manifest,
                          const NetworkKey& network_key) {
  const auto& [first, second] = certificate.receipts;
  return first.store_id != second.store_id && is_receipt_valid(first, manifest, network_key) &&
         is_receipt_valid(second, manifest, network_key);
}

Certificate reissue_certificate(const Certificate& certificate, const Manifest& manifest,
                                const NetworkKey& network_key) {
  const auto& [first, second] = certificate.receipts;
  return {{make_receipt(manifest, first.store_id, network_key),
           make_receipt(manifest, second.store_id, network_key)}};
}

void write_receipt(ByteWriter& writer, const Receipt& receipt) {
  writer.write_bytes(receipt.store_id.bytes);
  writer.write_bytes(receipt.authenticator);
}

Receipt read_receipt(ByteReader& reader) {
  return {.store_id = {reader.read_array<kStoreIdBytes>()},
          .authenticator = reader.read_array<kDigestBytes>()};
}

void write_certificate(ByteWriter& writer, const Certificate& certificate) {
  for (const Receipt& receipt : certificate.receipts) write_receipt(writer, receipt);
}

Certificate read_certificate(ByteReader& reader) { return {{read_receipt(reader), read_receipt(reader)}}; }

}  // namespace rankcast
