#include "routing/name_directory.hpp"

namespace rankcast {
namespace {

/// Bounds the load that one router's clients can put on the origins, and with kMaxLookupAttempts the table.
constexpr int kMaxLookupsPerSecond = 500;
constexpr int kMaxLookupAttempts = 16;
constexpr size_t kMaxPendingRequests = 32'768;

/// Once a name is found, how long the other origins have to report a conflict or a tombstone.
constexpr Duration kRemainingAnswersTimeout = 100ms;

/// Spaces the lookups of one name, so that consoles that poll for a release share them.
constexpr Duration kRepeatedLookupDelay = 50ms;

}  // namespace

void NameDirectory::answer_request(TimePoint now, DirectoryRequest request, ReplySender send_reply) {
  if (request.operation == DirectoryOperation::kList) {
    send_reply(encode_directory_reply(make_listing_page(request)));
    return;
  }
  DirectoryReply reply = make_reply(request, {});
  const std::string name = request.reference.name;
  const bool is_found = reply.status == DirectoryStatus::kOk;
  const bool needs_lookup =
      !is_found || queries_->has_loading_logs() || request.operation == DirectoryOperation::kDescribe;
  if (needs_lookup && pending_request_count_ < kMaxPendingRequests &&
      (lookups_.contains(name) || lookup_limiter_.take_token(now, kMaxLookupsPerSecond))) {
    Lookup& lookup = lookups_[name];
    if (lookup.requests.empty()) set_deadline(name, lookup, now);
    auto& requests = lookup.attempt_count == 0 ? lookup.requests : lookup.later_requests;
    requests.push_back({.request = std::move(request), .send_reply = std::move(send_reply)});
    ++pending_request_count_;
    return;
  }
  if (!is_found) {
    reply.status = DirectoryStatus::kOverloaded;
    ++overload_count_;
  }
  send_reply(encode_directory_reply(reply));
}

void NameDirectory::handle_answer(TimePoint now, const CatalogAnswer& answer) {
  const auto* name = std::get_if<std::string>(&answer.query.key);
  if (name == nullptr || !lookups_.contains(*name)) return;
  Lookup& lookup = lookups_.at(*name);
  if (lookup.query_id != answer.query.query_id) return;
  lookup.answered_origins.insert(answer.query.origin_id);
  if (list_unanswered_origins(lookup).empty()) {
    set_deadline(*name, lookup, now);
  } else if (is_resolvable(lookup)) {
    set_deadline(*name, lookup, std::min(lookup.deadline, now + kRemainingAnswersTimeout));
  }
}

TimePoint NameDirectory::poll(TimePoint now) {
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    advance_lookup(now, deadlines_.extract(deadlines_.begin()).value().second);
  }
  return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
}

void NameDirectory::set_deadline(const std::string& name, Lookup& lookup, TimePoint deadline) {
  deadlines_.erase({lookup.deadline, name});
  deadlines_.emplace(deadline, name);
  lookup.deadline = deadline;
}

void NameDirectory::advance_lookup(TimePoint now, const std::string& name) {
  Lookup& lookup = lookups_.at(name);
  const std::vector<NodeId> origin_ids = list_unanswered_origins(lookup);
  if (origin_ids.empty() || lookup.attempt_count == kMaxLookupAttempts ||
      (lookup.attempt_count > 0 && is_resolvable(lookup))) {
    finish_lookup(now, name);
    return;
  }
  if (lookup.attempt_count++ == 0) lookup.query_id = ++last_query_id_;
  for (const NodeId origin_id : origin_ids) {
    queries_->send_query({.origin_id = origin_id, .query_id = lookup.query_id, .key = name});
  }
  set_deadline(name, lookup, now + kQueryRetryInterval);
}

void NameDirectory::finish_lookup(TimePoint now, const std::string& name) {
  Lookup lookup = std::move(lookups_.extract(name).mapped());
  lookup.answered_origins.insert(node_id_);
  for (PendingRequest& pending : lookup.later_requests) {
    const bool is_found = !catalog_->find_publications(pending.request.reference).empty();
    (is_found ? lookup.requests : lookups_[name].requests).push_back(std::move(pending));
  }
  if (lookups_.contains(name)) set_deadline(name, lookups_.at(name), now + kRepeatedLookupDelay);
  pending_request_count_ -= lookup.requests.size();
  for (const PendingRequest& pending : lookup.requests) {
    pending.send_reply(encode_directory_reply(make_reply(pending.request, lookup.answered_origins)));
  }
}

std::vector<NodeId> NameDirectory::list_unanswered_origins(const Lookup& lookup) const {
  std::vector<NodeId> origin_ids = routes_->list_remote_origins();
  std::erase_if(origin_ids, [&](NodeId origin_id) { return lookup.answered_origins.contains(origin_id); });
  return origin_ids;
}

bool NameDirectory::is_resolvable(const Lookup& lookup) const {
  return std::ranges::all_of(lookup.requests, [this](const PendingRequest& pending) {
    return !catalog_->find_publications(pending.request.reference).empty();
  });
}

std::vector<HolderInfo> NameDirectory::describe_holders(const Manifest& manifest) const {
  std::vector<HolderInfo> holders;
  for (const NodeId origin_id : catalog_->find_holders(manifest)) {
    const OriginDescription& description = catalog_->find_log(origin_id)->description;
    holders.push_back({.store_id = description.store_id,
                       .label = description.label,
                       .is_reachable = routes_->is_reachable(origin_id)});
  }
  // After a restart, a store briefly has two logs.
  std::ranges::sort(
      holders, {}, [](const HolderInfo& holder) { return std::pair(holder.store_id, !holder.is_reachable); });
  holders.erase(std::ranges::unique(holders, {}, &HolderInfo::store_id).begin(), holders.end());
  holders.resize(std::min(holders.size(), kMaxHoldersPerRow));
  return holders;
}

std::vector<PublicationInfo> NameDirectory::find_rows(const ContentReference& reference,
                                                      DirectoryOperation operation) const {
  std::vector<PublicationInfo> rows;
  for (const Publication& publication : catalog_->find_publications(reference)) {
    if (rows.size() == kMaxRowsPerName) break;
    rows.push_back({.manifest = *publication.manifest});
    if (operation != DirectoryOperation::kResolve)
      rows.back().holders = describe_holders(*publication.manifest);
  }
  return rows;
}

DirectoryReply NameDirectory::make_listing_page(const DirectoryRequest& request) const {
  DirectoryReply reply{.request_id = request.request_id};
  if (queries_->has_loading_logs()) reply.status = DirectoryStatus::kLoading;
  if (routes_->list_remote_origins().empty() && !routes_->is_reachable(node_id_))
    reply.status = DirectoryStatus::kNoRoute;
  if (reply.status != DirectoryStatus::kOk) return reply;

  size_t size_bytes = 0;
  for (const std::string* name = catalog_->find_next_name(request.name_prefix, request.after_name);
       name != nullptr; name = catalog_->find_next_name(request.name_prefix, *name)) {
    std::vector<PublicationInfo> rows = find_rows({.name = *name}, request.operation);
    if (rows.empty()) continue;
    size_bytes += get_encoded_size(rows);
    reply.has_next_page = size_bytes > kMaxReplyRowBytes;
    if (reply.has_next_page) break;
    std::ranges::move(rows, std::back_inserter(reply.rows));
  }
  return reply;
}

DirectoryReply NameDirectory::make_reply(const DirectoryRequest& request,
                                         const std::set<NodeId>& answered_origins) const {
  DirectoryReply reply{.request_id = request.request_id,
                       .rows = find_rows(request.reference, request.operation)};
  if (!reply.rows.empty()) return reply;

  std::set<StoreId> denying_stores;
  bool is_denied_by_all = std::ranges::includes(answered_origins, routes_->list_remote_origins());
  for (const NodeId origin_id : answered_origins) {
    const LogState* log = catalog_->find_log(origin_id);
    if (log == nullptr) continue;
    if (const auto manifest = find_announced_manifest(origin_id, request.reference)) {
      is_denied_by_all = false;
      if (catalog_->get_trust_store().is_key_trusted(manifest->publisher_key, manifest->name)) continue;
      return {.request_id = request.request_id, .status = DirectoryStatus::kUntrusted};
    }
    denying_stores.insert(log->description.store_id);
    reply.origin_count = std::max(reply.origin_count, log->description.origin_count);
  }
  reply.denial_count = static_cast<uint16_t>(denying_stores.size());
  reply.is_unpublished = catalog_->has_tombstone(request.reference.name);
  if (is_denied_by_all && reply.origin_count > 0 && reply.denial_count >= reply.origin_count) {
    reply.status = DirectoryStatus::kNotFound;
  } else {
    reply.status = is_denied_by_all && denying_stores.empty() ? DirectoryStatus::kNoRoute
                                                              : DirectoryStatus::kUnconfirmed;
  }
  return reply;
}

std::shared_ptr<const Manifest> NameDirectory::find_announced_manifest(
    NodeId origin_id, const ContentReference& reference) const {
  for (const CatalogEntry& entry : catalog_->find_entries(origin_id, reference.name)) {
    const auto* publication = std::get_if<Publication>(&entry.record);
    if (publication != nullptr && entry.state != HoldingState::kRemoved &&
        matches_reference(*publication->manifest, reference) &&
        catalog_->find_tombstone(*publication->manifest) == nullptr) {
      return publication->manifest;
    }
  }
  return nullptr;
}

}  // namespace rankcast
