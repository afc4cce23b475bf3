#include "names/denial_proof.hpp"

#include <ranges>

#include "names/answer_signatures.hpp"
#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

/// The origins that have answered one query.
struct AnswerQuorum {
  std::set<StoreId> confirming_stores;
  size_t origin_count = 0;
  bool has_configured_count = false;

  void add_answer(const CatalogAnswer& answer) {
    origin_count = std::max<size_t>(origin_count, answer.status.origin_count);
    has_configured_count |= answer.description.origin_count > 0;
    if (answer.status.state == VoterState::kCurrent) confirming_stores.insert(answer.description.store_id);
  }
  [[nodiscard]] bool is_read_quorum() const {
    return origin_count > 0 && confirming_stores.size() >= get_read_quorum(origin_count);
  }
  [[nodiscard]] bool is_configured_majority() const {
    return origin_count > 0 && has_configured_count && confirming_stores.size() >= get_majority(origin_count);
  }
};

/// Returns the current records of `name`, if the quorum of docs/name-history.md confirms them.
std::optional<RecordSet> find_confirmed_records(const std::string& name,
                                                std::span<const CatalogAnswer> all_answers) {
  auto answers = all_answers | std::views::filter([key = CatalogKey(name)](const CatalogAnswer& answer) {
                   return answer.query.key == key;
                 });
  RecordSet records;
  AnswerQuorum quorum;
  for (const CatalogAnswer& answer : answers) {
    quorum.add_answer(answer);
    for (const CatalogEntry& entry : answer.entries) {
      if (!entry.ballot) records.add_record(entry.record);
    }
  }
  const bool is_confirmed =
      records.find_current_record() ? quorum.is_read_quorum() : quorum.is_configured_majority();
  return is_confirmed ? std::optional(records) : std::nullopt;
}

bool is_absence_confirmed(const ContentReference& reference, std::span<const CatalogAnswer> answers) {
  const std::optional<RecordSet> records = find_confirmed_records(reference.name, answers);
  if (!records) return false;
  const ContentReference target = records->follow_channel(reference);
  const std::optional<RecordSet> target_records = find_confirmed_records(target.name, answers);
  return target_records &&
         std::ranges::all_of(resolve_reference(reference, *records, *target_records), &Manifest::is_alias);
}

/// Each committed record is on an origin of every read quorum, so a page on which one agrees lacks none.
bool is_page_confirmed(const NameRange& range, const Digest& digest, std::span<const CatalogAnswer> answers) {
  AnswerQuorum quorum;
  for (const CatalogAnswer& answer : answers) {
    if (answer.query.key == CatalogKey(range) && answer.listing_digest == digest) quorum.add_answer(answer);
  }
  return quorum.is_read_quorum();
}

}  // namespace

bool denies_names(const DirectoryRequest& request, const DirectoryReply& reply) {
  return reply.status ==
         (request.operation == DirectoryOperation::kList ? DirectoryStatus::kOk : DirectoryStatus::kNotFound);
}

std::set<CatalogKey> list_proof_keys(const DirectoryRequest& request, const DirectoryReply& reply) {
  if (request.operation == DirectoryOperation::kList) return {get_page_range(request, reply)};
  std::set<CatalogKey> keys{request.reference.name};
  for (const DirectoryRow& row : reply.rows) {
    if (const ChannelPointer* pointer = row.record.get_channel_pointer()) keys.insert(pointer->target.name);
  }
  return keys;
}

bool is_denial_confirmed(const DirectoryRequest& request, const DirectoryReply& reply,
                         std::span<const CatalogAnswer> answers) {
  return request.operation == DirectoryOperation::kList
             ? is_page_confirmed(get_page_range(request, reply), compute_listing_digest(reply.rows), answers)
             : is_absence_confirmed(request.reference, answers);
}

bool verify_denial_proof(const DirectoryRequest& request, const DirectoryReply& reply,
                         const RootOfTrust& root) {
  DenialProof proof = parse_denial_proof(reply.denial_proof).value_or(DenialProof{});
  std::map<NodeId, VerifyingKey> run_keys;
  std::set<NodeId> identified_runs;
  std::set<std::string> enrolled_names;
  // A reload can rename a run, which then has only the name of its last valid credential.
  for (const OriginCredential& credential : std::views::reverse(proof.credentials)) {
    const std::optional<NodeCertificate> certificate = verify_credential_identity(credential, root);
    // A stolen identity can start any number of runs.
    if (certificate && identified_runs.insert(credential.origin_id).second &&
        (certificate->name == kSelfEnrolledName || enrolled_names.insert(certificate->name).second))
      run_keys[credential.origin_id] = root.make_verifying_key(credential.run_key);
  }
  std::set<std::pair<NodeId, CatalogKey>> answered_queries;
  std::erase_if(proof.answers, [&](const CatalogAnswer& answer) {
    const auto run_key = run_keys.find(answer.query.origin_id);
    return answer.query.query_id != (request.denial_nonce | kProofQueryFlag) || run_key == run_keys.end() ||
           !is_answer_signed(answer, run_key->second) ||
           !answered_queries.emplace(answer.query.origin_id, answer.query.key).second;
  });
  // It can also claim to be the only origin, but a network with a published name has two.
  for (CatalogAnswer& answer : proof.answers) {
    if (!enrolled_names.empty() && answer.status.origin_count == 1) answer.status.origin_count = 2;
  }
  return is_denial_confirmed(request, reply, proof.answers);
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
