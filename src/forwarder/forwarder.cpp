#include "forwarder/forwarder.hpp"

#include <ranges>

#include "coding/partial_generation.hpp"
#include "content/layout.hpp"

namespace rankcast {
namespace {

/// A route that is missing this soon after a start or a route change is likely to appear within a round trip.
constexpr Duration kConvergenceTime = 1s;
constexpr Duration kConvergingRetryDelay = 50ms;

ConsumerOptions make_consumer_options(const AdmissionQueue& admission) {
  return {.max_active_generations = admission.get_max_admitted_count() + AdmissionQueue::kMaxAdmittedPages};
}

/// Returns a copy, so that the caller can remove demands while it iterates.
std::vector<PendingDemand> list_demands(const PitEntry& entry) {
  const auto demands = std::views::values(entry.get_demands());
  return {demands.begin(), demands.end()};
}

}  // namespace

Forwarder::Forwarder(const RouterOptions& options, const TrustStore& trust_store, FaceTable& faces,
                     WorkerChannels& channels, ContentStore& store, DiskCache* disk_cache)
    : answer_policy_(options.answer_policy),
      limits_(options.pit_limits),
      faces_(&faces),
      channels_(&channels),
      store_(&store),
      disk_cache_(disk_cache),
      admission_(store, *this),
      routing_(faces, *this, trust_store),
      consumer_(faces, *this, make_consumer_options(admission_)),
      local_fetcher_(channels),
      reverifier_(store, local_fetcher_),
      prefetch_service_(faces, routing_, local_fetcher_, store.get_budget(), disk_cache),
      revocations_(routing_, store, disk_cache) {}

TimePoint Forwarder::poll(TimePoint now) {
  if (!last_route_change_time_) last_route_change_time_ = now;
  TimePoint deadline = routing_.poll(now);
  cancel_transfers(now, revocations_.erase_revoked_contents(now));
  if (disk_cache_ != nullptr) disk_cache_->erase_next_slot();
  local_fetcher_.dispatch_replies(now);
  deadline = std::min(deadline, prefetch_service_.poll(now));
  for (const ForwarderMessage& message : channels_->take_forwarder_messages()) {
    std::visit([&](const auto& alternative) { handle_worker_message(now, alternative); }, message);
  }
  deadline = std::min(deadline, admission_.poll(now));

  // The consumer's callbacks release memory and start idle timers, which the admission queue must see.
  const auto get_table_sizes = [&] { return std::pair(pit_.get_entries().size(), pit_.get_demand_count()); };
  const auto table_sizes = get_table_sizes();
  deadline =
      std::min({deadline, consumer_.poll(now), local_fetcher_.get_deadline(), revocations_.get_deadline()});
  return local_fetcher_.take_pending_work() || get_table_sizes() != table_sizes ? now : deadline;
}

void Forwarder::handle_worker_message(TimePoint now, Demand demand) {
  const GenerationKey& key = demand.interest.key;
  // The generation can have arrived while the demand was in the mailbox.
  if (GenerationPointer generation = store_->find_generation(0, key)) {
    send_reply({.id = demand.id, .source = std::move(generation)});
    return;
  }
  const std::shared_ptr<const Manifest> manifest = routing_.find_manifest(key.content_id);
  if (const std::optional<Nack> nack = check_demand(now, demand, manifest.get())) {
    send_reply({.id = demand.id, .nack = *nack});
    return;
  }
  if (answer_policy_ == AnswerPolicy::kFullRankOnly) demand.interest.verified_only = true;
  merge_demand(demand, manifest);
  retire_entry_if_unused(now, key);
}

void Forwarder::handle_worker_message(TimePoint now, const DemandCancellation& cancellation) {
  const std::optional<GenerationKey> key = pit_.remove_demand(cancellation.id, DemandOutcome::kWithdrawn);
  if (!key) return;
  const PitEntry& entry = *pit_.find_entry(*key);
  if (entry.get_partial_source()) {
    suspend_entry_if_unused(now, *key);
  } else if (entry.get_demands().empty() && !disk_reads_.contains(*key)) {
    remove_entry(*key);  // The requester has moved on, so the upstream capacity goes to other entries.
  }
}

void Forwarder::handle_worker_message(TimePoint now, const DirectoryMessage& request) {
  routing_.answer_directory_request(now, {request.face.worker_index, request.face.face_id}, request.bytes,
                                    [this, face = request.face](Bytes reply) {
                                      channels_->send_to_worker(face.worker_index,
                                                                DirectoryMessage{face, std::move(reply)});
                                    });
}

void Forwarder::handle_worker_message(TimePoint now, const MismatchNotice& notice) {
  // At full rank the consumer verifies a partial result, and identifies the sender of any corrupt slice.
  if (PitEntry* entry = pit_.find_entry(notice.key); entry != nullptr && entry->get_partial_source()) {
    entry->require_full_rank();
    request_upstream(notice.key, *entry);
  }
  if (faces_->get_options().payload_mode == PayloadMode::kOmitted || !store_->find_generation(0, notice.key))
    return;
  if (const auto manifest = routing_.find_manifest(notice.key.content_id)) {
    reverifier_.handle_notice(now, notice, *manifest);
  }
}

std::optional<Nack> Forwarder::check_demand(TimePoint now, const Demand& demand, const Manifest* manifest) {
  if (manifest == nullptr) return check_route(now, Route{}, demand.interest.distance);
  const GenerationKey& key = demand.interest.key;
  const ContentLayout layout(manifest->size_bytes);
  if (key.index >= layout.get_generation_count()) {
    ++counters_.invalid_drops;
    return Nack{.reason = NackReason::kInvalid};
  }
  if (!is_on_disk(key)) {
    if (auto nack = check_route(now, get_route(key.content_id), demand.interest.distance)) return nack;
  }
  // The entries of other routers wait on these pages. The request limit of a face bounds them.
  if (layout.is_hash_page(key.index) && !demand.client_address) return std::nullopt;
  return check_limits(now, demand);
}

std::optional<Nack> Forwarder::check_route(TimePoint now, const Route& route, Distance requester_distance) {
  if (route.next_hops.empty()) {
    ++counters_.no_route_drops;
    const bool is_converging = now - last_route_change_time_.value_or(now) < kConvergenceTime;
    return Nack{NackReason::kNoRoute, is_converging ? kConvergingRetryDelay : kNoRouteRetryDelay};
  }
  if (route.distance >= requester_distance) {
    ++counters_.not_closer_drops;
    return Nack{NackReason::kNotCloser, kConvergingRetryDelay};
  }
  return std::nullopt;
}

std::optional<Nack> Forwarder::check_limits(TimePoint now, const Demand& demand) {
  const size_t face_demand_count = pit_.get_demand_count(demand.id.face);
  if (demand.client_address && face_demand_count >= limits_.max_demands_per_client_face) {
    ++counters_.face_limit_drops;
    return kOverloadNack;
  }
  if (demand.client_address &&
      pit_.get_demand_count(*demand.client_address) >= limits_.max_demands_per_address) {
    ++counters_.address_limit_drops;
    return kOverloadNack;
  }
  if (pit_.get_demand_count() < limits_.max_demands) return std::nullopt;
  ++counters_.pit_limit_drops;
  const DemandId heaviest = pit_.find_heaviest_demand();
  if (pit_.get_demand_count(heaviest.face) <= face_demand_count + 1) return kOverloadNack;
  send_reply({.id = heaviest, .nack = kOverloadNack});
  handle_worker_message(now, DemandCancellation{heaviest});
  return std::nullopt;
}

// Merging hides a loop from both of its routers, so each would wait on the other forever.
void Forwarder::recheck_entry(TimePoint now, const GenerationKey& key, const Route& route) {
  for (const PendingDemand& pending : list_demands(*pit_.find_entry(key))) {
    if (const auto nack = check_route(now, route, pending.demand.interest.distance)) {
      reject_demand(now, pending.demand.id, *nack);
    }
  }
}

void Forwarder::merge_demand(const Demand& demand, const std::shared_ptr<const Manifest>& manifest) {
  const GenerationKey& key = demand.interest.key;
  ++counters_.demands;
  if (pit_.find_entry(key) != nullptr) ++counters_.merged_demands;

  const PendingDemand& pending = pit_.add_demand(demand, manifest);
  const PitEntry& entry = *pit_.find_entry(key);
  const ContentLayout layout(manifest->size_bytes);
  const AdmissionFlow flow{demand.id.face,
                           demand.client_address ? pit_.get_face_count(*demand.client_address) : 1};
  admission_.add_demand(key, flow, layout.get_generation_size(key.index), layout.is_hash_page(key.index));
  if (entry.can_answer_partially(pending)) {
    answer_demand(demand.id, entry.get_partial_source());
  } else if (admission_.get_admission_time(key) && !disk_reads_.contains(key)) {
    request_upstream(key, entry);
  }
}

void Forwarder::request_upstream(const GenerationKey& key, const PitEntry& entry) {
  consumer_.request_generation(entry.get_manifest(), key.index, entry.get_required_ranks(),
                               entry.get_queue_position());
}

void Forwarder::start_disk_read(TimePoint start_time, const GenerationKey& key, const Manifest& manifest) {
  disk_reads_.insert(key);
  const size_t size_bytes = ContentLayout(manifest.size_bytes).get_generation_size(key.index);
  local_fetcher_.fetch_expected_hash(
      start_time, manifest, key.index,
      [this, key, size_bytes](TimePoint now, const std::optional<Digest>& hash) {
        if (!hash || !is_on_disk(key)) {
          finish_disk_read(now, key, nullptr);
          return;
        }
        disk_cache_->read_generation(key, size_bytes, *hash,
                                     [this, key](TimePoint time, GenerationPointer result) {
                                       finish_disk_read(time, key, std::move(result));
                                     });
      });
}

void Forwarder::finish_disk_read(TimePoint now, const GenerationKey& key, GenerationPointer generation) {
  disk_reads_.erase(key);
  if (generation && routing_.find_manifest(key.content_id)) {
    handle_generation(now, key, std::move(generation));
    return;
  }
  recheck_entry(now, key, get_route(key.content_id));
  const PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr || entry->get_demands().empty()) {
    remove_entry(key);
  } else if (admission_.get_admission_time(key)) {
    request_upstream(key, *entry);
  }
}

bool Forwarder::is_on_disk(const GenerationKey& key) const {
  return disk_cache_ != nullptr && disk_cache_->has_generation(key);
}

void Forwarder::send_reply(DemandReply reply) {
  const size_t worker_index = reply.id.face.worker_index;
  if (worker_index == LocalFetcher::kWorkerIndex) {
    local_fetcher_.add_reply(std::move(reply));
  } else {
    channels_->send_to_worker(worker_index, std::move(reply));
  }
}

void Forwarder::answer_demand(DemandId id, std::shared_ptr<const SliceSource> source) {
  if (!source->is_verified()) ++counters_.partial_answers;
  pit_.remove_demand(id, DemandOutcome::kAnswered);
  send_reply({.id = id, .source = std::move(source)});
}

void Forwarder::reject_demand(TimePoint now, DemandId id, const Nack& nack) {
  send_reply({.id = id, .nack = nack});
  if (const auto key = pit_.remove_demand(id, DemandOutcome::kWithdrawn)) suspend_entry_if_unused(now, *key);
}

// An idle entry that kept requesting would renew its parent's entry, so the lifetimes on a path would add up.
void Forwarder::suspend_entry_if_unused(TimePoint now, const GenerationKey& key) {
  if (pit_.find_entry(key)->get_demands().empty()) consumer_.suspend_generation(key);
  retire_entry_if_unused(now, key);
}

void Forwarder::retire_entry_if_unused(TimePoint now, const GenerationKey& key) {
  if (!pit_.find_entry(key)->get_demands().empty() || disk_reads_.contains(key)) return;
  if (admission_.get_admission_time(key)) {
    admission_.mark_idle(now, key);
  } else {
    remove_entry(key);
  }
}

void Forwarder::remove_entry(const GenerationKey& key) {
  consumer_.cancel_generation(key);
  admission_.remove_entry(key);
  pit_.remove_entry(key);
}

Route Forwarder::get_route(const ContentId& content_id) {
  return routing_.find_manifest(content_id) ? routing_.get_route(content_id) : Route{};
}

void Forwarder::handle_generation(TimePoint /*now*/, const GenerationKey& key, GenerationPointer generation) {
  const PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr || disk_reads_.contains(key)) return;
  admission_.remove_entry(key);
  const GenerationPointer cached_generation = store_->insert_generation(key, std::move(generation));
  if (disk_cache_ != nullptr) disk_cache_->write_generation(key, cached_generation);
  while (!entry->get_demands().empty()) answer_demand(entry->get_demands().begin()->first, cached_generation);
  pit_.remove_entry(key);
}

void Forwarder::handle_partial_generation(TimePoint now, const GenerationKey& key,
                                          const std::shared_ptr<const PartialGeneration>& generation) {
  auto charge = admission_.reserve_memory(get_generation_footprint(kGenerationBytes));
  PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr) return;
  if (!charge) {
    entry->require_full_rank();  // The decoder's own reservation is enough for that.
    request_upstream(key, *entry);
    return;
  }
  entry->set_partial_source(attach_charge(generation, std::move(charge)));
  for (const PendingDemand& pending : list_demands(*entry)) {
    if (entry->can_answer_partially(pending)) answer_demand(pending.demand.id, entry->get_partial_source());
  }
  retire_entry_if_unused(now, key);
}

void Forwarder::handle_quarantine(TimePoint now, FaceId face_id, TimePoint end_time) {
  routing_.quarantine_face(now, face_id, end_time);
}

void Forwarder::handle_generation_rejected(TimePoint now, const GenerationKey& key, const Nack& nack) {
  const std::optional<TimePoint> admission_time = admission_.get_admission_time(key);
  if (!admission_time) return;
  // The consumer's one retry is cheaper than a retry from every downstream face.
  const bool is_transient = nack.reason != NackReason::kUnavailable && nack.reason != NackReason::kInvalid;
  if (is_transient && now - *admission_time < kConvergenceTime) return;
  for (const PendingDemand& pending : list_demands(*pit_.find_entry(key))) {
    ++counters_.upstream_rejection_drops;
    reject_demand(now, pending.demand.id, {NackReason::kUnavailable, kNoRouteRetryDelay});
  }
}

void Forwarder::handle_routes_changed(TimePoint now) {
  last_route_change_time_ = now;
  revocations_.schedule_scan(now);
  consumer_.invalidate_routes();
  std::optional<ContentId> content_id;
  Route route;
  for (auto position = pit_.get_entries().begin(); position != pit_.get_entries().end();) {
    const GenerationKey key = (position++)->first;
    if (std::exchange(content_id, key.content_id) != key.content_id) route = get_route(key.content_id);
    if (!is_on_disk(key)) recheck_entry(now, key, route);
  }
}

void Forwarder::handle_content_revoked(TimePoint /*now*/, const ContentId& content_id) {
  revocations_.add_revoked_content(content_id);
}

void Forwarder::cancel_transfers(TimePoint now, ContentSet content_ids) {
  if (content_ids.empty()) return;
  const Pit::EntryMap& entries = pit_.get_entries();
  for (const ContentId& content_id : content_ids) {
    auto position = entries.lower_bound({content_id, 0});
    while (position != entries.end() && position->first.content_id == content_id) {
      const GenerationKey key = (position++)->first;
      recheck_entry(now, key, Route{});
      if (!disk_reads_.contains(key)) remove_entry(key);
    }
    consumer_.cancel_content(content_id);
  }
  prefetch_service_.cancel_jobs(content_ids);
  // Each mailbox delivers it after the replies that carry the contents, so it ends those answers too.
  channels_->send_to_all_workers(
      RevocationNotice{std::make_shared<const ContentSet>(std::move(content_ids))});
}

void Forwarder::handle_admission(TimePoint now, const GenerationKey& key) {
  if (disk_reads_.contains(key)) return;
  const PitEntry& entry = *pit_.find_entry(key);
  if (is_on_disk(key)) {
    start_disk_read(now, key, *entry.get_manifest());
    return;
  }
  request_upstream(key, entry);
  // A demand that expected a disk hit has skipped the distance check, and the slot can have been reused
  // since.
  if (disk_cache_ != nullptr) recheck_entry(now, key, get_route(key.content_id));
}

void Forwarder::handle_preemption(const GenerationKey& key) {
  ++counters_.preemptions;
  consumer_.cancel_generation(key);
  pit_.find_entry(key)->set_partial_source(nullptr);
}

void Forwarder::handle_expiry(const GenerationKey& key) { remove_entry(key); }

void Forwarder::handle_memory_pressure(bool is_stalled) {
  // Overlapping cache hits could otherwise keep every generation pinned forever.
  if (is_stalled) store_->evict_pinned_generations();
  const size_t generation_count = store_->get_budget().get_capacity_bytes() / kGenerationBytes;
  // During a stall, even an address with one answer may be the one that blocks.
  const size_t shared_count =
      is_stalled ? 0 : std::max<size_t>(1, generation_count / 2 / channels_->get_worker_count());
  const size_t max_address_count = pit_.get_address_count() > 1 ? generation_count / 2 : SIZE_MAX;
  channels_->send_to_all_workers(ShedRequest{shared_count, max_address_count, pit_.find_only_waiting_face()});
}

}  // namespace rankcast
