#include "names/denial_prover.hpp"

#include "names/answer_signatures.hpp"

namespace rankcast {
namespace {

/// Each proof costs every origin an answer, so this bounds the load that a server's clients put on it.
constexpr int kMaxProofsPerSecond = 50;
constexpr Duration kProofTimeout = 3s;

}  // namespace

void DenialProver::prove_denial(TimePoint now, const DirectoryRequest& request, DirectoryReply reply,
                                ReplySender send_reply) {
  if (!rate_limiter_.take_token(now, kMaxProofsPerSecond)) {
    ++overload_count_;
    send_reply(
        encode_directory_reply({.request_id = request.request_id, .status = DirectoryStatus::kOverloaded}));
    return;
  }
  const uint64_t query_id = request.denial_nonce | kProofQueryFlag;
  PendingDenial& denial = pending_denials_.emplace_back(
      PendingDenial{request, std::move(reply), std::move(send_reply), now + kProofTimeout});
  std::vector<CatalogAnswer> local_answers;
  for (const CatalogKey& key : list_proof_keys(request, denial.reply)) {
    for (const NodeId origin_id : routes_->list_remote_origins()) {
      denial.unanswered_queries.emplace(origin_id, key);
      queries_->send_query({.origin_id = origin_id, .query_id = query_id, .key = key});
    }
    if (std::optional<CatalogAnswer> answer =
            queries_->make_local_answer({.query_id = query_id, .key = key})) {
      denial.unanswered_queries.emplace(answer->query.origin_id, key);
      local_answers.push_back(std::move(*answer));
    }
  }
  if (!local_answers.empty()) sign_answers(local_answers, origins_->get_run_signer());
  for (const CatalogAnswer& answer : local_answers) handle_answer(answer);
}

void DenialProver::handle_answer(const CatalogAnswer& answer) {
  pending_denials_.remove_if([&](PendingDenial& denial) {
    return (denial.request.denial_nonce | kProofQueryFlag) == answer.query.query_id &&
           add_answer(denial, answer);
  });
}

bool DenialProver::add_answer(PendingDenial& denial, const CatalogAnswer& answer) const {
  DenialProof& proof = denial.proof;
  if (denial.unanswered_queries.erase({answer.query.origin_id, answer.query.key}) == 0) return false;
  proof.answers.push_back(answer);
  if (std::ranges::count(proof.credentials, answer.query.origin_id, &OriginCredential::origin_id) == 0)
    std::ranges::copy(origins_->find_origin(answer.query.origin_id)->credentials,
                      std::back_inserter(proof.credentials));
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
