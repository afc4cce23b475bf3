#include "names/name_directory.hpp"

#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

/// Bounds the load that the clients of a router whose catalog is loading can put on the origins.
constexpr int kMaxNameReadsPerSecond = 500;
constexpr size_t kMaxPendingReads = 131'072;

/// Leaves room in the message for the answers of 16 origins.
constexpr size_t kMaxProvenPageBytes = size_t{16} * 1024;

/// Returns a reply that has only its ID and its counts.
DirectoryReply count_confirmations(const DirectoryRequest& request, std::span<const OriginReport> reports) {
  DirectoryReply reply{.request_id = request.request_id};
  for (const auto& [origin_id, description, status] : reports) {
    if (status.state == VoterState::kCurrent) ++reply.confirmation_count;
    if (status.origin_count > 0) reply.origin_count = static_cast<uint16_t>(get_origin_count(reports));
  }
  return reply;
}

bool has_read_quorum(const DirectoryReply& reply) {
  return reply.origin_count > 0 && reply.confirmation_count >= get_read_quorum(reply.origin_count);
}

bool has_majority(const DirectoryReply& reply) {
  return reply.origin_count > 0 && reply.confirmation_count >= get_majority(reply.origin_count);
}

/// Returns the sum of the versions to which the logs of the reachable origins have been copied, scaled to 16
/// bits.
uint16_t get_load_progress(const Catalog& catalog, const DistanceVector& routes) {
  uint64_t version = 0;
  for (const NodeId origin_id : routes.list_remote_origins()) {
    if (const LogState* log = catalog.find_log(origin_id)) version += log->version;
  }
  return static_cast<uint16_t>(
      std::min<uint64_t>(version / ((kMaxCatalogEntries / UINT16_MAX) + 1), UINT16_MAX));
}

/// Redacts the first withheld record, and removes the rows after it, which belong to the same name or to its
/// target. A denial would need a proof that has the record.
void redact_withheld_rows(const Catalog& catalog, DirectoryReply& reply) {
  const auto is_withheld = [&](const DirectoryRow& row) { return is_withheld_record(catalog, row.record); };
  const auto row = std::ranges::find_if(reply.rows, is_withheld);
  if (row == reply.rows.end()) return;
  if (reply.status == DirectoryStatus::kOk) {
    // A migrated name can also have a trusted manifest.
    std::erase_if(reply.rows, is_withheld);
    return;
  }
  reply.status = DirectoryStatus::kUntrusted;
  *row = {.record = redact_record(catalog, row->record)};
  reply.rows.erase(std::next(row), reply.rows.end());
}

}  // namespace

void NameDirectory::answer_request(TimePoint now, RequesterId requester_id, DirectoryRequest request,
                                   ReplySender send_reply, bool is_from_publisher) {
  remove_requester(requester_id);
  if (pending_read_count_ >= kMaxPendingReads) {
    ++overload_count_;
    send_reply(
        encode_directory_reply({.request_id = request.request_id, .status = DirectoryStatus::kOverloaded}));
    return;
  }
  const auto& open = requests_[requester_id] = std::make_shared<OpenRequest>(
      OpenRequest{requester_id, std::move(request), std::move(send_reply), now, is_from_publisher});
  const std::string& name = open->request.reference.name;
  open->was_name_public = catalog_->get_trust_store().find_restriction(name) == nullptr;
  if (open->request.operation == DirectoryOperation::kResolve) {
    watchers_.emplace(name, requester_id);
    watch_target(*open);
    send_known_records(*open);
  }
  const bool reads_ahead =
      queries_->has_loading_logs() && name_read_limiter_.take_token(now, kMaxNameReadsPerSecond);
  start_read(now, open, reads_ahead ? name : "");
}

void NameDirectory::remove_requester(RequesterId requester_id) {
  if (const auto node = requests_.extract(requester_id)) {
    watchers_.erase({node.mapped()->request.reference.name, requester_id});
    watchers_.erase({node.mapped()->target_name, requester_id});
    later_record_watchers_.erase(requester_id);
  }
}

void NameDirectory::watch_target(OpenRequest& open) {
  watchers_.erase({open.target_name, open.requester_id});
  const ChannelPointer* pointer = catalog_->get_records(open.request.reference.name).find_channel_pointer();
  open.target_name = pointer != nullptr ? pointer->target.name : "";
  if (pointer != nullptr) watchers_.emplace(open.target_name, open.requester_id);
  open.sequence_numbers = {catalog_->get_records(open.request.reference.name).get_sequence_number(),
                           catalog_->get_records(open.target_name).get_sequence_number()};
}

void NameDirectory::handle_name_changed(TimePoint now, const std::string& name) {
  std::vector<std::shared_ptr<OpenRequest>> open_requests;
  for (auto watcher = watchers_.lower_bound({name, {}}); watcher != watchers_.end() && watcher->first == name;
       ++watcher) {
    open_requests.push_back(requests_.at(watcher->second));
  }
  for (const std::shared_ptr<OpenRequest>& open : open_requests) {
    const auto previous_sequence_numbers = open->sequence_numbers;
    watch_target(*open);
    const bool is_later_record =
        open->freshness == Freshness::kConfirmed && open->sequence_numbers != previous_sequence_numbers;
    if (is_later_record || open->freshness == Freshness::kLastKnown) {
      open->start_time = now;
      open->freshness = Freshness::kProvisional;
      start_read(now, open, "");
    }
    if (is_later_record) {
      later_record_watchers_.insert(open->requester_id);
    } else {
      send_known_records(*open);
    }
  }
}

void NameDirectory::confirm_later_records() {
  std::erase_if(later_record_watchers_, [this](RequesterId requester_id) {
    OpenRequest& open = *requests_.at(requester_id);
    if (open.freshness != Freshness::kProvisional) return true;
    const DirectoryReply reply = make_reply(open, barrier_->list_log_reports(open.origin_count));
    if (reply.freshness != Freshness::kConfirmed) return false;
    open.freshness = reply.freshness;
    open.send_reply(encode_directory_reply(reply));
    return true;
  });
}

void NameDirectory::handle_routes_changed(TimePoint now) {
  const std::vector<NodeId> previous_ids = std::exchange(origin_ids_, routes_->list_remote_origins());
  if (std::ranges::all_of(previous_ids,
                          [this](NodeId origin_id) { return routes_->is_reachable(origin_id); }))
    return;
  barrier_->start_read(now, "", [this](TimePoint report_time, auto reports, bool is_last) {
    if (has_read_quorum(count_confirmations({}, reports))) return true;
    if (is_last) withdraw_confirmations(report_time);
    return is_last;
  });
}

void NameDirectory::withdraw_confirmations(TimePoint now) {
  for (const auto& [requester_id, open] : requests_) {
    if (open->freshness != Freshness::kConfirmed) continue;
    open->freshness = Freshness::kProvisional;
    start_read(now, open, "");
  }
}

void NameDirectory::send_known_records(const OpenRequest& open) const {
  DirectoryReply reply = make_reply(open, {});
  reply.freshness = open.freshness;
  open.send_reply(encode_directory_reply(reply));
}

void NameDirectory::start_read(TimePoint now, const std::shared_ptr<OpenRequest>& open,
                               const std::string& name) {
  ++pending_read_count_;
  barrier_->start_read(
      now, name,
      [this, weak_request = std::weak_ptr(open), name](TimePoint report_time, auto reports, bool is_last) {
        const std::shared_ptr<OpenRequest> request = weak_request.lock();
        const bool has_ended =
            !request || (name.empty() ? handle_reports(report_time, request, reports, is_last)
                                      : handle_name_reports(report_time, request, name, reports, is_last));
        if (has_ended) --pending_read_count_;
        return has_ended;
      });
}

bool NameDirectory::handle_name_reports(TimePoint now, const std::shared_ptr<OpenRequest>& open,
                                        const std::string& name, std::span<const OriginReport> reports,
                                        bool is_last) {
  const ContentReference& reference = open->request.reference;
  const ChannelPointer* pointer = catalog_->get_records(reference.name).find_channel_pointer();
  const bool is_target = name != reference.name;
  if (pointer == nullptr && !is_target) return handle_reports(now, open, reports, is_last);
  const bool has_quorum = has_read_quorum(count_confirmations(open->request, reports));
  if (!has_quorum && !is_last) return false;
  // Between the two reads, the channel can have left a target that was then unpublished. Only all logs prove
  // a denial.
  if (is_target && pointer != nullptr && pointer->target.name == name && find_publication_status(reference))
    return handle_reports(now, open, reports, is_last);
  start_read(now, open, has_quorum && !is_target ? pointer->target.name : "");
  return true;
}

bool NameDirectory::handle_reports(TimePoint now, const std::shared_ptr<OpenRequest>& open,
                                   std::span<const OriginReport> reports, bool is_last) {
  if (open->freshness == Freshness::kConfirmed) return true;
  const DirectoryReply reply = make_reply(*open, reports);
  if (reply.freshness != Freshness::kConfirmed || reply.status == DirectoryStatus::kUnconfirmed) {
    // A node that has just started may be about to reach the origins that have a newer record, and a majority
    // that lacks a record is about to copy it.
    const bool is_recent = now < open->start_time + kOriginDiscoveryTime;
    const auto is_discovering = [](const OriginReport& report) { return report.status.is_discovering; };
    const bool may_reach_more_origins =
        now < discovery_end_time_ || (is_recent && std::ranges::any_of(reports, is_discovering));
    if ((is_recent && has_majority(reply)) || (is_last && may_reach_more_origins)) {
      start_read(now, open, "");
      return true;
    }
    if (!is_last) return false;
  }
  open->freshness = reply.freshness;
  open->origin_count = reply.origin_count;
  // A page can be complete although a concurrent change keeps it from being confirmed.
  const bool is_provable = reply.freshness == Freshness::kConfirmed ||
                           (open->request.operation == DirectoryOperation::kList && has_read_quorum(reply));
  if (open->request.denial_nonce != 0 && is_provable && denies_names(open->request, reply)) {
    const auto is_withheld = [this, is_from_client = !open->is_from_publisher](const CatalogEntry& entry) {
      return is_from_client && is_withheld_record(*catalog_, *entry.record);
    };
    prover_->prove_denial(now, open->request, reply, open->send_reply, is_withheld);
  } else {
    open->send_reply(encode_directory_reply(reply));
  }
  if (open->request.operation != DirectoryOperation::kResolve) remove_requester(open->requester_id);
  return true;
}

DirectoryReply NameDirectory::make_listing_reply(const OpenRequest& open,
                                                 std::span<const OriginReport> reports) const {
  DirectoryReply reply = count_confirmations(open.request, reports);
  // Origins that wait for a recovery confirm nothing, but all of their logs have whatever can be known.
  if (reply.confirmation_count == 0 && (reports.empty() || reports.size() < reply.origin_count)) {
    reply.status = DirectoryStatus::kUnconfirmed;
    return reply;
  }
  // The client would discard a page that no read quorum proves.
  if (open.request.denial_nonce != 0 && !has_read_quorum(reply) && queries_->has_loading_logs())
    return {.request_id = open.request.request_id, .status = DirectoryStatus::kLoading};
  const std::vector<std::string_view> page_names = add_listing_page(open, reply);
  const auto is_replicated = [&](std::string_view name) {
    return is_record_replicated(*catalog_, name, reports);
  };
  if (has_read_quorum(reply) && std::ranges::all_of(page_names, is_replicated))
    reply.freshness = Freshness::kConfirmed;
  return reply;
}

DirectoryReply NameDirectory::make_name_reply(const OpenRequest& open,
                                              std::span<const OriginReport> reports) const {
  const ContentReference& reference = open.request.reference;
  DirectoryReply reply = count_confirmations(open.request, reports);
  const RecordSet& records = catalog_->get_records(reference.name);
  const ChannelPointer* pointer = records.find_channel_pointer();
  const TrustStore& trust_store = catalog_->get_trust_store();
  const bool has_become_restricted =
      open.was_name_public && trust_store.find_restriction(reference.name) != nullptr;
  const bool has_restricted_target =
      pointer != nullptr &&
      (trust_store.is_restricted_from(pointer->target.name, reference.name) ||
       has_restricted_target_outside(*catalog_, *records.find_current_record(), open.request.token_prefix));
  if (!open.is_from_publisher && (has_become_restricted || has_restricted_target))
    return {.request_id = reply.request_id, .status = DirectoryStatus::kNotEntitled};
  reply.rows = find_rows(reference.name, open);
  if (has_read_quorum(reply) && is_record_replicated(*catalog_, reference.name, reports) &&
      is_record_replicated(*catalog_, records.follow_channel(reference).name, reports)) {
    reply.freshness = Freshness::kConfirmed;
  }
  // No signature supports the denial of a name without a record, so that needs more evidence.
  const auto has_configured_count = [](const OriginReport& report) {
    return report.description.origin_count > 0;
  };
  if (reply.rows.empty() && std::ranges::none_of(reports, has_configured_count)) reply.origin_count = 0;
  DirectoryStatus absence_status = DirectoryStatus::kUnconfirmed;
  if (reply.rows.empty() ? has_majority(reply) : has_read_quorum(reply)) {
    absence_status =
        reply.freshness == Freshness::kConfirmed ? DirectoryStatus::kNotFound : DirectoryStatus::kUndecided;
  }
  reply.status = find_publication_status(reference).value_or(absence_status);
  if (!open.is_from_publisher) redact_withheld_rows(*catalog_, reply);
  return reply;
}

DirectoryReply NameDirectory::make_reply(const OpenRequest& open,
                                         std::span<const OriginReport> reports) const {
  DirectoryReply reply = open.request.operation == DirectoryOperation::kList
                             ? make_listing_reply(open, reports)
                             : make_name_reply(open, reports);
  if (reply.status == DirectoryStatus::kUnconfirmed && reports.empty())
    reply.status = routes_->has_reachable_origin() ? DirectoryStatus::kLoading : DirectoryStatus::kNoRoute;
  if (reply.status == DirectoryStatus::kLoading && open.request.operation == DirectoryOperation::kList)
    reply.confirmation_count = get_load_progress(*catalog_, *routes_);
  return reply;
}

std::optional<DirectoryStatus> NameDirectory::find_publication_status(
    const ContentReference& reference) const {
  std::optional<DirectoryStatus> status;
  if (catalog_->is_untrusted_channel(reference.name)) return DirectoryStatus::kUntrusted;
  for (const auto& manifest : catalog_->resolve_reference(reference)) {
    if (manifest->is_alias()) continue;
    if (catalog_->is_trusted(*manifest)) return DirectoryStatus::kOk;
    status = DirectoryStatus::kUntrusted;
  }
  return status;
}

std::vector<std::string_view> NameDirectory::add_listing_page(const OpenRequest& open,
                                                              DirectoryReply& reply) const {
  const DirectoryRequest& request = open.request;
  const ListingAudience audience =
      open.is_from_publisher ? ListingAudience::kPublisher : ListingAudience::kClient;
  const size_t max_size_bytes = request.denial_nonce != 0 ? kMaxProvenPageBytes : kMaxReplyRowBytes;
  std::vector<std::string_view> page_names;
  size_t size_bytes = 0;
  for (const std::string* name = catalog_->find_next_name(request.name_prefix, request.after_name);
       name != nullptr; name = catalog_->find_next_name(request.name_prefix, *name)) {
    if (is_hidden_name(*catalog_, *name, request.name_prefix, audience)) continue;
    page_names.emplace_back(*name);
    std::vector<DirectoryRow> rows;
    for (const RecordPointer& record : list_visible_records(*catalog_, *name, request.name_prefix, audience))
      rows.push_back(make_row(*record, request.operation));
    if (rows.empty() || has_restricted_target_outside(*catalog_, rows.front().record, request.token_prefix))
      continue;
    size_bytes += get_encoded_size(rows);
    reply.has_next_page = size_bytes > max_size_bytes && !reply.rows.empty();
    if (reply.has_next_page) break;
    std::ranges::move(rows, std::back_inserter(reply.rows));
  }
  return page_names;
}

std::vector<DirectoryRow> NameDirectory::find_rows(const std::string& name, const OpenRequest& open) const {
  const RecordSet& records = catalog_->get_records(name);
  const ChannelPointer* pointer = records.find_channel_pointer();
  if (pointer == nullptr) return find_own_rows(name, open);
  std::vector<DirectoryRow> rows = find_own_rows(pointer->target.name, open);
  rows.insert(rows.begin(), {.record = *records.find_current_record()});
  return rows;
}

std::vector<DirectoryRow> NameDirectory::find_own_rows(const std::string& name,
                                                       const OpenRequest& open) const {
  std::vector<DirectoryRow> rows;
  for (const RecordPointer& record : catalog_->get_records(name).get_records()) {
    if (rows.size() == kMaxRowsPerName) break;
    const Manifest* manifest = record->get_manifest();
    if (manifest == nullptr || !manifest->is_alias())
      rows.push_back(make_row(*record, open.request.operation));
  }
  return rows;
}

DirectoryRow NameDirectory::make_row(const NameRecord& record, DirectoryOperation operation) const {
  const Manifest* manifest = record.get_manifest();
  if (manifest == nullptr || operation == DirectoryOperation::kResolve) return {.record = record};
  return {.record = record, .holders = describe_holders(*manifest)};
}

std::vector<HolderInfo> NameDirectory::describe_holders(const Manifest& manifest) const {
  std::vector<HolderInfo> holders;
  for (const NodeId origin_id : catalog_->find_holders(manifest)) {
    if (catalog_->is_origin_retired(origin_id)) continue;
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

}  // namespace rankcast
