#include "names/denial_prover.hpp"

#include "names/answer_signatures.hpp"
#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

/// Each proof costs every origin an answer, so this bounds the load that a server's clients put on it.
constexpr int kMaxProofsPerSecond = 50;
constexpr Duration kProofTimeout = 3s;
constexpr size_t kMaxContendedNonceCount = 256;

}  // namespace

void DenialProver::prove_denial(TimePoint now, const DirectoryRequest& request, DirectoryReply reply,
                                ReplySender send_reply, EntryPredicate is_withheld) {
  if (!rate_limiter_.take_token(now, kMaxProofsPerSecond)) {
    ++overload_count_;
    send_reply(
        encode_directory_reply({.request_id = request.request_id, .status = DirectoryStatus::kOverloaded}));
    return;
  }
  PendingDenial& denial = pending_denials_.emplace_back(PendingDenial{
      request, std::move(reply), std::move(send_reply), std::move(is_withheld), now + kProofTimeout});
  std::vector<CatalogAnswer> local_answers;
  for (CatalogQuery& query : list_queries(denial)) {
    for (const NodeId origin_id : routes_->list_remote_origins()) {
      denial.unanswered_queries.emplace(origin_id, query.key);
      query.origin_id = origin_id;
      queries_->send_query(query);
    }
    if (std::optional<CatalogAnswer> answer = queries_->make_local_answer(query)) {
      denial.unanswered_queries.emplace(answer->query.origin_id, query.key);
      local_answers.push_back(std::move(*answer));
    }
  }
  if (!local_answers.empty()) sign_answers(local_answers, origins_->get_run_signer());
  for (const CatalogAnswer& answer : local_answers) handle_answer(answer);
}

std::vector<CatalogQuery> DenialProver::list_queries(const PendingDenial& denial) const {
  std::vector<CatalogQuery> queries;
  for (const CatalogKey& key : list_proof_keys(denial.request, denial.reply))
    queries.push_back({.query_id = denial.request.denial_nonce | kProofQueryFlag, .key = key});
  // The query without the page stays, because nodes of release 968c958 drop the other one.
  if (denial.request.operation == DirectoryOperation::kList &&
      std::ranges::count(contended_nonces_, denial.request.denial_nonce) > 0 &&
      get_encoded_size(denial.reply.rows) <= kMaxQueryPageBytes) {
    CatalogQuery query = queries.front();
    query.page_records.emplace();
    for (const DirectoryRow& row : denial.reply.rows) query.page_records->push_back(row.record);
    queries.push_back(std::move(query));
  }
  return queries;
}

void DenialProver::handle_answer(const CatalogAnswer& answer) {
  pending_denials_.remove_if([&](PendingDenial& denial) {
    return (denial.request.denial_nonce | kProofQueryFlag) == answer.query.query_id &&
           add_answer(denial, answer);
  });
}

void DenialProver::add_to_proof(PendingDenial& denial, const CatalogAnswer& answer) {
  if (denial.request.operation == DirectoryOperation::kList &&
      answer.listing_digest != compute_listing_digest(denial.reply.rows)) {
    if (std::ranges::count(contended_nonces_, denial.request.denial_nonce) == 0)
      contended_nonces_.push_back(denial.request.denial_nonce);
    if (contended_nonces_.size() > kMaxContendedNonceCount) contended_nonces_.pop_front();
    return;
  }
  if (std::ranges::any_of(answer.entries, denial.is_withheld)) return;
  DenialProof& proof = denial.proof;
  std::erase_if(proof.answers, [&](const CatalogAnswer& other) {
    return other.query.origin_id == answer.query.origin_id && other.query.key == answer.query.key;
  });
  proof.answers.push_back(answer);
  if (std::ranges::count(proof.credentials, answer.query.origin_id, &OriginCredential::origin_id) == 0)
    std::ranges::copy(origins_->find_origin(answer.query.origin_id)->credentials,
                      std::back_inserter(proof.credentials));
}

bool DenialProver::add_answer(PendingDenial& denial, const CatalogAnswer& answer) {
  const auto query = denial.unanswered_queries.find({answer.query.origin_id, answer.query.key});
  if (query == denial.unanswered_queries.end()) return false;
  denial.unanswered_queries.erase(query);
  add_to_proof(denial, answer);
  const DenialProof& proof = denial.proof;
  const bool is_confirmed = is_denial_confirmed(denial.request, denial.reply, proof.answers);
  if (!is_confirmed && !denial.unanswered_queries.empty()) return false;
  DirectoryReply reply = denial.reply;
  if (is_confirmed) reply.denial_proof = encode_denial_proof(proof);
  Bytes bytes = encode_directory_reply(reply);
  denial.send_reply(bytes.size() <= kMaxMessageBytes ? std::move(bytes)
                                                     : encode_directory_reply(denial.reply));
  return true;
}

TimePoint DenialProver::poll(TimePoint now) {
  for (; !pending_denials_.empty(); pending_denials_.pop_front()) {
    const PendingDenial& denial = pending_denials_.front();
    if (now < denial.end_time) return denial.end_time;
    denial.send_reply(encode_directory_reply(denial.reply));
  }
  return kNoDeadline;
}

}  // namespace rankcast
