#include "routing/denial_proof.hpp"

#include <ranges>
#include <set>

#include "routing/answer_signatures.hpp"

namespace rankcast {
namespace {

/// Returns the current records of `name`, if the quorum of docs/name-history.md confirms them.
std::optional<RecordSet> find_confirmed_records(const std::string& name,
                                                std::span<const CatalogAnswer> all_answers) {
  auto answers = all_answers | std::views::filter([key = CatalogKey(name)](const CatalogAnswer& answer) {
                   return answer.query.key == key;
                 });
  RecordSet records;
  for (const CatalogAnswer& answer : answers) {
    for (const CatalogEntry& entry : answer.entries) {
      if (!entry.ballot) records.add_record(entry.record);
    }
  }
  std::set<StoreId> confirming_stores;
  size_t origin_count = 0;
  bool has_configured_count = false;
  for (const CatalogAnswer& answer : answers) {
    origin_count = std::max<size_t>(origin_count, answer.status.origin_count);
    has_configured_count |= answer.description.origin_count > 0;
    if (answer.status.state == VoterState::kCurrent) confirming_stores.insert(answer.description.store_id);
  }
  if (origin_count == 0) return std::nullopt;
  const bool is_confirmed =
      records.get_records().empty()
          ? has_configured_count && confirming_stores.size() >= get_majority(origin_count)
          : confirming_stores.size() >= get_read_quorum(origin_count);
  return is_confirmed ? std::optional(records) : std::nullopt;
}

}  // namespace

bool is_absence_confirmed(const ContentReference& reference, std::span<const CatalogAnswer> answers) {
  const std::optional<RecordSet> records = find_confirmed_records(reference.name, answers);
  if (!records) return false;
  const ContentReference target = records->follow_channel(reference);
  const std::optional<RecordSet> target_records = find_confirmed_records(target.name, answers);
  return target_records && !target_records->find_manifest(target);
}

bool verify_denial_proof(const DenialProof& proof, const ContentReference& reference, uint64_t nonce,
                         const RootOfTrust& root) {
  std::map<NodeId, VerifyingKey> run_keys;
  for (const OriginCredential& credential : proof.credentials) {
    if (verify_credential_identity(credential, root))
      run_keys[credential.origin_id] = root.make_verifying_key(credential.run_key);
  }
  std::vector<CatalogAnswer> answers = proof.answers;
  std::erase_if(answers, [&](const CatalogAnswer& answer) {
    const auto run_key = run_keys.find(answer.query.origin_id);
    return answer.query.query_id != (nonce | kProofQueryFlag) || run_key == run_keys.end() ||
           !is_answer_signed(answer, run_key->second);
  });
  return is_absence_confirmed(reference, answers);
}

Bytes encode_denial_proof(const DenialProof& proof) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const OriginCredential& credential : proof.credentials)
    writer.write_sized_bytes(encode_routing_message(credential));
  for (const CatalogAnswer& answer : proof.answers) writer.write_sized_bytes(encode_routing_message(answer));
  return bytes;
}

std::optional<DenialProof> parse_denial_proof(ByteSpan bytes) {
  ByteReader reader(bytes);
  DenialProof proof;
  while (reader.get_remaining_size() > 0) {
    const std::optional<RoutingMessage> message = parse_routing_message(reader.read_sized_bytes());
    if (!message) continue;
    if (const auto* credential = std::get_if<OriginCredential>(&*message))
      proof.credentials.push_back(*credential);
    if (const auto* answer = std::get_if<CatalogAnswer>(&*message)) proof.answers.push_back(*answer);
  }
  return reader.accept_if_complete(std::move(proof));
}

}  // namespace rankcast
