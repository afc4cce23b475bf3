#include "routing/origin_log.hpp"

namespace rankcast {
namespace {

/// Two damaged holders can withdraw at once. Both then announce again for a random time up to this limit, and
/// the first to withdraw repairs from the other.
constexpr Duration kMaxWithdrawalBackoff = 2s;

/// The remaining holder may lack the same generation. Announcing again lets it repair its other generations.
constexpr Duration kMaxWithdrawalTime = 60s;

}  // namespace

OriginLog::OriginLog(NodeId node_id, const OriginDescription& description, Catalog& catalog,
                     const DistanceVector& routes)
    : node_id_(node_id),
      catalog_(&catalog),
      routes_(&routes),
      log_(&catalog.open_log(node_id, description)),
      random_(static_cast<uint64_t>(node_id)) {
  log_->is_synchronized = true;
}

void OriginLog::add_publication(Publication publication) {
  const Manifest& manifest = *publication.manifest;
  publication.certificate =
      reissue_certificate(publication.certificate, manifest, catalog_->get_network_key());
  const auto damaged = damaged_contents_.find(manifest.content_id);
  append_entry(manifest.name,
               damaged == damaged_contents_.end() ? HoldingState::kHeld : damaged->second.state, publication);
}

void OriginLog::remove_publication(const std::string& name, const ContentId& content_id) {
  bool has_other_name = false;
  for (const CatalogEntry& entry : catalog_->find_entries(node_id_, content_id)) {
    if (std::get<Publication>(entry.record).manifest->name == name) {
      append_entry(name, HoldingState::kRemoved, entry.record);
    } else if (entry.state != HoldingState::kRemoved) {
      has_other_name = true;
    }
  }
  if (!has_other_name) damaged_contents_.erase(content_id);
}

bool OriginLog::add_tombstone(const Tombstone& tombstone) {
  return append_entry(tombstone.reference.name, HoldingState::kHeld, tombstone);
}

void OriginLog::reissue_certificates() {
  for (const std::string* name = catalog_->find_next_name("/", ""); name != nullptr;
       name = catalog_->find_next_name("/", *name)) {
    announce_again(*name);
  }
}

void OriginLog::end_withdrawal(const ContentId& content_id) {
  const auto damaged = damaged_contents_.find(content_id);
  if (damaged != damaged_contents_.end() && damaged->second.state == HoldingState::kDamaged)
    damaged->second.state_end_time = TimePoint();
}

void OriginLog::mark_repaired(const ContentId& content_id) {
  if (damaged_contents_.erase(content_id) > 0) announce_again(content_id);
}

TimePoint OriginLog::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto& [content_id, damaged] : damaged_contents_) {
    const bool has_other_holder =
        !routes_->get_anycast_route(catalog_->find_holders(content_id)).next_hops.empty();
    const bool has_expired = now >= damaged.state_end_time;
    if (damaged.state == HoldingState::kHeld && has_other_holder && has_expired) {
      damaged = {.state = HoldingState::kDamaged, .state_end_time = now + kMaxWithdrawalTime};
      announce_again(content_id);
    } else if (damaged.state == HoldingState::kDamaged && (!has_other_holder || has_expired)) {
      const Duration backoff =
          1ms + from_seconds(random_.sample_uniform() * to_seconds(kMaxWithdrawalBackoff));
      damaged = {.state = HoldingState::kHeld, .state_end_time = now + backoff};
      announce_again(content_id);
    }
    if (damaged.state_end_time > now) deadline = std::min(deadline, damaged.state_end_time);
  }
  return deadline;
}

bool OriginLog::append_entry(const std::string& name, HoldingState state, const CatalogRecord& record) {
  for (const CatalogEntry& entry : catalog_->find_entries(node_id_, name)) {
    if (entry.state == state && entry.record == record) return false;
  }
  catalog_->add_entry(node_id_, {.version = ++log_->version, .state = state, .record = record},
                      Catalog::SignatureCheck::kDone);
  return true;
}

void OriginLog::announce_again(const CatalogKey& key) {
  for (const CatalogEntry& entry : catalog_->find_entries(node_id_, key)) {
    const auto* publication = std::get_if<Publication>(&entry.record);
    if (publication != nullptr && entry.state != HoldingState::kRemoved) add_publication(*publication);
  }
}

}  // namespace rankcast
