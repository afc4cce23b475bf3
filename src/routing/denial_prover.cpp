#include "routing/denial_prover.hpp"

#include "routing/answer_signatures.hpp"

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
  std::set names{request.reference.name};
  for (const DirectoryRow& row : reply.rows) {
    if (const ChannelPointer* pointer = row.record.get_channel_pointer()) names.insert(pointer->target.name);
  }
  const uint64_t query_id = request.denial_nonce | kProofQueryFlag;
  pending_denials_.push_back(
      {query_id, request.reference, std::move(reply), std::move(send_reply), now + kProofTimeout});
  for (const std::string& name : names) query_origins(query_id, name);
}

void DenialProver::query_origins(uint64_t query_id, const std::string& name) {
  for (const NodeId origin_id : routes_->list_remote_origins())
    queries_->send_query({.origin_id = origin_id, .query_id = query_id, .key = name});
  if (std::optional<CatalogAnswer> answer =
          queries_->make_local_answer({.query_id = query_id, .key = name})) {
    sign_answers({&*answer, 1}, origins_->get_run_signer());
    handle_answer(*answer);
  }
}

void DenialProver::handle_answer(const CatalogAnswer& answer) {
  for (auto denial = pending_denials_.begin(); denial != pending_denials_.end();) {
    const bool is_sent = denial->query_id == answer.query.query_id && add_answer(*denial, answer);
    denial = is_sent ? pending_denials_.erase(denial) : std::next(denial);
  }
}

bool DenialProver::add_answer(PendingDenial& denial, const CatalogAnswer& answer) const {
  DenialProof& proof = denial.proof;
  if (std::ranges::count(proof.answers, answer.query, &CatalogAnswer::query) > 0) return false;
  proof.answers.push_back(answer);
  if (std::ranges::count(proof.credentials, answer.query.origin_id, &OriginCredential::origin_id) == 0)
    std::ranges::copy(origins_->find_origin(answer.query.origin_id)->credentials,
                      std::back_inserter(proof.credentials));
  if (!is_absence_confirmed(denial.reference, proof.answers)) return false;
  DirectoryReply reply = denial.reply;
  reply.denial_proof = encode_denial_proof(proof);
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
