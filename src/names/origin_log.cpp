#include "names/origin_log.hpp"

namespace rankcast {
namespace {

/// Two damaged holders can withdraw at once. Both then announce again for a random time up to this limit, and
/// the first to withdraw repairs from the other.
constexpr Duration kMaxWithdrawalBackoff = 2s;

/// The remaining holder may lack the same generation. Announcing again lets it repair its other generations.
constexpr Duration kMaxWithdrawalTime = 60s;

/// Until the routes have changed, the origin's own copy causes the rejections that its repair receives.
constexpr Duration kMinWithdrawalTime = 1500ms;

}  // namespace

OriginLog::OriginLog(const KnownOrigin& origin, const SigningKey& run_signer, Catalog& catalog,
                     const DistanceVector& routes)
    : node_id_(origin.credentials.back().origin_id),
      run_signer_(&run_signer),
      catalog_(&catalog),
      routes_(&routes),
      log_(&catalog.open_log(origin)),
      random_(static_cast<uint64_t>(node_id_)) {
  log_->version = 1;  // An empty log needs a checkpoint too.
  log_->is_synchronized = true;
}

void OriginLog::add_record(const RecordPointer& record, HoldingState state) {
  const Manifest* manifest = record->get_manifest();
  if (manifest != nullptr && damaged_contents_.contains(manifest->content_id)) {
    DamagedContent& damaged = damaged_contents_.at(manifest->content_id);
    damaged.withdrawn_names.erase(manifest->name);
    if (damaged.is_withdrawn && state == HoldingState::kHeld) {
      damaged.withdrawn_names.insert(manifest->name);
      state = HoldingState::kAbsent;
    }
  }
  append_entry({.state = state, .record = record});
}

void OriginLog::add_vote(const Vote& vote) {
  append_entry({.record = std::make_shared<const NameRecord>(vote.proposal), .ballot = vote.ballot});
}

bool OriginLog::mark_current() {
  if (std::exchange(is_current_, true)) return false;
  ++log_->version;
  return true;
}

void OriginLog::end_withdrawal(TimePoint now, const ContentId& content_id) {
  const auto damaged = damaged_contents_.find(content_id);
  if (damaged != damaged_contents_.end() && damaged->second.is_withdrawn &&
      now >= damaged->second.state_start_time + kMinWithdrawalTime)
    damaged->second.state_end_time = TimePoint();
}

void OriginLog::mark_repaired(const ContentId& content_id) {
  if (!damaged_contents_.contains(content_id)) return;
  announce_withdrawal(content_id, {});
  damaged_contents_.erase(content_id);
}

TimePoint OriginLog::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto& [content_id, damaged] : damaged_contents_) {
    const bool has_other_holder =
        !routes_->get_anycast_route(catalog_->find_holders(content_id)).next_hops.empty();
    const bool has_expired = now >= damaged.state_end_time;
    if (!damaged.is_withdrawn && has_other_holder && has_expired) {
      // A holder of a part may have the damaged generation, and lacks others, so the two take turns.
      const bool has_complete_holder =
          !routes_->get_anycast_route(catalog_->find_complete_holders(content_id)).next_hops.empty();
      announce_withdrawal(content_id, {.is_withdrawn = true,
                                       .state_start_time = now,
                                       .state_end_time = now + (has_complete_holder ? kMaxWithdrawalTime
                                                                                    : kMinWithdrawalTime)});
    } else if (damaged.is_withdrawn && (!has_other_holder || has_expired)) {
      const Duration backoff =
          1ms + from_seconds(random_.sample_uniform() * to_seconds(kMaxWithdrawalBackoff));
      announce_withdrawal(content_id, {.state_end_time = now + backoff});
    }
    if (damaged.state_end_time > now) deadline = std::min(deadline, damaged.state_end_time);
  }
  if (log_->checkpoint.version < log_->version) {
    log_->checkpoint = sign_statement(
        LogCheckpoint{node_id_, log_->version, is_current_, catalog_->compute_entries_digest(node_id_)},
        *run_signer_);
  }
  return deadline;
}

void OriginLog::append_entry(CatalogEntry entry) {
  for (const CatalogEntry& other : catalog_->find_entries(node_id_, entry.record->get_name())) {
    entry.version = other.version;
    if (other == entry || (!other.ballot && supersedes(*other.record, *entry.record))) return;
  }
  entry.version = ++log_->version;
  catalog_->add_entry(node_id_, sign_statement(std::move(entry), *run_signer_),
                      Catalog::SignatureCheck::kDone);
}

void OriginLog::announce_withdrawal(const ContentId& content_id, DamagedContent state) {
  const DamagedContent previous = std::exchange(damaged_contents_.at(content_id), std::move(state));
  for (const CatalogEntry& entry : catalog_->find_entries(node_id_, content_id)) {
    if (entry.ballot || !entry.record->has_content(content_id)) continue;
    if (entry.state == HoldingState::kHeld || previous.withdrawn_names.contains(entry.record->get_name()))
      add_record(entry.record, HoldingState::kHeld);
  }
}

}  // namespace rankcast
