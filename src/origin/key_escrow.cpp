#include "origin/key_escrow.hpp"

namespace rankcast {

KeyEscrow::KeyEscrow(NodeId node_id, const Digest& sealing_private_key, const StoreRecords& loaded,
                     RoutingAgent& routing, RecordWriter& writer)
    : node_id_(node_id), sealing_private_key_(sealing_private_key), routing_(&routing), writer_(&writer) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* record = std::get_if<EscrowRecord>(&loaded_record.record))
      keys_[record->reference] = record->key;
  }
}

Result<> KeyEscrow::deposit_key(const Manifest& manifest, const SealedKey& sealed_key) {
  const std::optional<ReleaseKey> key = open_sealed_key(sealed_key, sealing_private_key_);
  if (!key || !manifest.has_key_digest_of(*key))
    return make_error(ErrorCode::kUntrusted, "the release key does not match the manifest of {}",
                      manifest.name);
  keys_[get_reference(manifest)] = *key;
  writer_->write_record(EscrowRecord{get_reference(manifest), *key});
  return {};
}

std::optional<ReleaseKey> KeyEscrow::find_key(const Manifest& manifest) const {
  const auto found = keys_.find(get_reference(manifest));
  if (found == keys_.end() || !manifest.has_key_digest_of(found->second)) return std::nullopt;
  return found->second;
}

bool KeyEscrow::lacks_durable_key(const Manifest& manifest) const {
  return manifest.is_embargoed() &&
         !(find_key(manifest) && writer_->is_durable(EscrowRecord{get_reference(manifest)}));
}

void KeyEscrow::request_key(const Manifest& manifest) {
  for (const NodeId origin_id : routing_->list_remote_origins())
    routing_->send_query(
        {.origin_id = origin_id, .key = manifest.name, .vote_request = KeyRequest{node_id_}});
}

VoteResult KeyEscrow::answer_request(const std::string& name, const KeyRequest& request) const {
  const Catalog& catalog = routing_->get_catalog();
  const auto manifest = catalog.get_records(name).find_manifest({name});
  const std::optional<ReleaseKey> key = manifest ? find_key(*manifest) : std::nullopt;
  // Any node can send the request, but only the origin that has announced the sealing key can use the answer.
  const LogState* requester_log = catalog.find_log(request.origin_id);
  if (!key || requester_log == nullptr) return {.outcome = VoteOutcome::kUnavailable};
  return {.sealed_key = seal_release_key(*key, requester_log->description.sealing_key)};
}

void KeyEscrow::handle_answer(const CatalogAnswer& answer) {
  const auto* name = std::get_if<std::string>(&answer.query.key);
  if (name == nullptr || !answer.vote_result->sealed_key) return;
  if (const auto manifest = routing_->get_catalog().get_records(*name).find_manifest({*name}))
    log_store_error(deposit_key(*manifest, *answer.vote_result->sealed_key));
}

void KeyEscrow::remove_key(const ContentReference& reference) {
  if (keys_.erase(reference) > 0) writer_->remove_record(EscrowRecord{reference});
}

void KeyEscrow::remove_orphaned_keys(const Inventory& inventory) {
  for (auto position = keys_.begin(); position != keys_.end();) {
    const ContentReference reference = position++->first;
    if (!inventory.find_entry(reference)) remove_key(reference);
  }
}

}  // namespace rankcast
