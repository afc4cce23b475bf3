#include "names/query_forwarder.hpp"

#include "names/answer_signatures.hpp"
#include "names/message_size.hpp"

namespace rankcast {
namespace {

/// Bounds the queries that Interests for arbitrary content IDs can cause per kQueryRetryInterval.
constexpr size_t kMaxRecentContentQueries = 4096;

}  // namespace

void QueryForwarder::send_query(CatalogQuery query) {
  query.nonce = compute_nonce(compute_query_digest(query));
  forward_query(query);
}

uint64_t QueryForwarder::compute_nonce(const Digest& query_digest) const {
  return load_big_endian(compute_hmac(nonce_key_, query_digest).data(), sizeof(uint64_t));
}

void QueryForwarder::forward_query(const CatalogQuery& query) {
  const std::vector<FaceId>& next_hops = routes_->get_route(query.origin_id).next_hops;
  if (next_hops.empty() || query.return_path.size() > kMaxQueryHops) {
    ++drop_count_;
    return;
  }
  send_message_(next_hops[random_.sample_below(next_hops.size())], query);
}

void QueryForwarder::request_content_entries(const ContentId& content_id) {
  for (const NodeId origin_id : loading_origins_) {
    if (recent_content_queries_.contains({origin_id, content_id})) continue;
    if (!catalog_->find_entries(origin_id, content_id).empty()) continue;
    if (recent_content_queries_.size() == kMaxRecentContentQueries) {
      ++drop_count_;
      return;
    }
    recent_content_queries_.emplace(origin_id, content_id);
    send_query({.origin_id = origin_id, .key = content_id});
  }
}

void QueryForwarder::handle_query(FaceId face_id, CatalogQuery query) {
  const bool is_for_name = !std::holds_alternative<ContentId>(query.key);
  if (!is_for_name && !catalog_->find_entries(query.origin_id, query.key).empty()) {
    send_message_(face_id, make_answer(std::move(query)));
  } else if (routes_->get_route(query.origin_id).distance > 0) {
    query.return_path.push_back(face_id);
    forward_query(query);
  } else if (is_for_name) {
    // Only the origin can tell that it has no further entry for a name.
    queue_answer(face_id, make_answer(std::move(query)));
  }
}

void QueryForwarder::send_vote_answer(FaceId face_id, CatalogQuery query, const VoteResult& vote_result) {
  CatalogAnswer answer = make_answer(std::move(query));
  answer.vote_result = vote_result;
  trim_to_message_size(answer, answer.entries);
  queue_answer(face_id, std::move(answer));
  send_queued_answers();
}

void QueryForwarder::queue_answer(FaceId face_id, CatalogAnswer answer) {
  queued_face_ids_.push_back(face_id);
  queued_answers_.push_back(std::move(answer));
  if (queued_answers_.size() == kMaxAnswersPerSignature) send_queued_answers();
}

void QueryForwarder::send_queued_answers() {
  if (queued_answers_.empty()) return;
  sign_answers(queued_answers_, origins_->get_run_signer());
  for (size_t index = 0; index < queued_answers_.size(); ++index)
    send_message_(queued_face_ids_[index], std::move(queued_answers_[index]));
  queued_face_ids_.clear();
  queued_answers_.clear();
}

std::optional<CatalogAnswer> QueryForwarder::make_local_answer(CatalogQuery query) {
  if (routes_->get_route(node_id_).distance != 0) return std::nullopt;
  query.origin_id = node_id_;
  return make_answer(std::move(query));
}

CatalogAnswer QueryForwarder::make_answer(CatalogQuery query) {
  const LogState& log = *catalog_->find_log(query.origin_id);
  std::vector<CatalogEntry> entries = catalog_->find_entries(query.origin_id, query.key);
  const Digest query_digest = compute_query_digest(query);
  const auto* range = std::get_if<NameRange>(&query.key);
  const Digest listing_digest = range != nullptr && local_status_.state == VoterState::kCurrent
                                    ? pages_.choose_digest(query, *range)
                                    : Digest{};
  query.page_records.reset();
  query.vote_request.reset();
  CatalogAnswer answer{.query = std::move(query),
                       .description = log.description,
                       .status = local_status_,
                       .log_version = log.version,
                       .entries = std::move(entries),
                       .listing_digest = listing_digest,
                       .query_digest = query_digest};
  trim_to_message_size(answer, answer.entries);
  return answer;
}

bool QueryForwarder::handle_answer(CatalogAnswer& answer) {
  const NodeId origin_id = answer.query.origin_id;
  const KnownOrigin* origin = origins_->find_origin(origin_id);
  if (origin == nullptr || !routes_->has_destination(origin_id) ||
      routes_->get_route(origin_id).distance == 0) {
    ++drop_count_;
    return false;
  }
  const bool is_last_hop = answer.query.return_path.empty();
  const bool is_result = is_last_hop && !std::holds_alternative<ContentId>(answer.query.key);
  if (is_result && (answer.query.nonce != compute_nonce(answer.query_digest) ||
                    !is_answer_signed(answer, origin->run_key))) {
    ++invalid_answer_count_;
    return false;
  }
  // Any node answers for a content, so that is no evidence for CatalogReplicator::needs_first_answer().
  const bool is_unproven_run = routes_->get_route(node_id_).distance == 0 &&
                               catalog_->find_log(origin_id) == nullptr &&
                               std::holds_alternative<ContentId>(answer.query.key);
  // A synchronized log gets the entries with its next delta, and until then they would hold back its
  // checkpoint.
  if (!is_unproven_run && (!catalog_->open_log(*origin).is_synchronized || is_result)) {
    for (const CatalogEntry& entry : answer.entries) catalog_->add_entry(origin_id, entry);
  }
  if (is_last_hop) return is_result;
  const FaceId face_id = answer.query.return_path.back();
  answer.query.return_path.pop_back();
  send_message_(face_id, answer);
  return false;
}

TimePoint QueryForwarder::poll(TimePoint now) {
  send_queued_answers();
  loading_origins_ = routes_->list_remote_origins();
  std::erase_if(loading_origins_,
                [this](NodeId origin_id) { return catalog_->is_log_synchronized(origin_id); });
  if (now >= recent_queries_expiry_time_) recent_content_queries_.clear();
  recent_queries_expiry_time_ = recent_content_queries_.empty()
                                    ? kNoDeadline
                                    : std::min(recent_queries_expiry_time_, now + kQueryRetryInterval);
  return recent_queries_expiry_time_;
}

}  // namespace rankcast
