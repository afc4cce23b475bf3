#include "forwarder/miss_pipeline.hpp"

#include <ranges>

#include "coding/partial_generation.hpp"

namespace rankcast {
namespace {

/// A router that decodes for its relays fetches at most this many times the rank that they need.
constexpr size_t kMaxDecodeCostFactor = 3;

/// How long an entry without demand keeps requesting. A console repeats a rejected Interest eight times in
/// it.
constexpr Duration kOutageLifetime = 8 * kNoRouteRetryDelay;

/// Returns a copy, so that the caller can remove demands while it iterates.
std::vector<PendingDemand> list_demands(const PitEntry& entry) {
  const auto demands = std::views::values(entry.get_demands());
  return {demands.begin(), demands.end()};
}

/// Relayed slices add to the rank that each parent needs, and decoded ones do not. That pays for the rest of
/// the generation only if several parents share it, and they are not origins (journal/partial-rank.md).
bool should_decode_for_relays(const Route& route, const StripeCounts& required_ranks) {
  return route.next_hops.size() > 1 && route.distance > 1 &&
         kMaxDecodeCostFactor * std::ranges::max(required_ranks) >= kGenerationSize;
}

}  // namespace

MissPipeline::MissPipeline(const RouterOptions& options, FaceTable& faces, RoutingAgent& routing,
                           WorkerChannels& channels, LocalFetcher& local_fetcher, ContentStore& store,
                           DiskCache* disk_cache)
    : routing_(&routing),
      channels_(&channels),
      local_fetcher_(&local_fetcher),
      store_(&store),
      disk_cache_(disk_cache),
      admission_(pit_, store, *this),
      context_(routing, pit_, admission_, store, disk_cache),
      consumer_(
          faces, *this,
          {.max_active_generations = admission_.get_max_admitted_count() + AdmissionQueue::kMaxAdmittedPages,
           .forwarding_context = &context_,
           .hash_executor = options.hash_executor}),
      filter_(options.pit_limits, pit_, context_, consumer_) {}

TimePoint MissPipeline::poll(TimePoint now) {
  for (const auto& [key, stall_time] : stall_detector_.find_stalled_misses(now))
    prioritize_entry(key, stall_time);
  // A write to the disk pins the generation beside the copies of its stripes.
  admission_.set_extra_footprint(disk_cache_ != nullptr && stripe_limiter_.is_active() ? kGenerationBytes
                                                                                       : 0);
  const TimePoint admission_deadline = admission_.poll(now);
  const TimePoint consumer_deadline = consumer_.poll(now);
  return admission_.needs_poll()
             ? now
             : std::min({admission_deadline, consumer_deadline, stall_detector_.get_deadline()});
}

void MissPipeline::add_demand(TimePoint now, const Demand& demand) {
  const GenerationKey& key = demand.interest.key;
  // The generation can have arrived while the demand was in the mailbox.
  if (GenerationPointer generation = store_->find_generation(0, key)) {
    send_reply({.id = demand.id, .source = std::move(generation)});
    return;
  }
  const std::shared_ptr<const Manifest> manifest = routing_->find_manifest(key.content_id);
  if (const std::optional<Nack> nack = check_demand(now, demand, manifest.get())) {
    send_reply({.id = demand.id, .nack = *nack});
    return;
  }
  merge_demand(now, demand, manifest);
  retire_entry_if_unused(now + AdmissionQueue::kIdleLifetime, key);
}

void MissPipeline::cancel_demand(TimePoint now, const DemandCancellation& cancellation) {
  const std::optional<GenerationKey> key = pit_.remove_demand(cancellation.id, DemandOutcome::kWithdrawn);
  if (!key) return;
  const PitEntry& entry = *pit_.find_entry(*key);
  // A stalled console replaces its sessions, and then requests the same generation again.
  const bool may_return = cancellation.may_return || entry.is_expedited();
  demote_entry_if_unneeded(now, *key);
  if (may_return || entry.get_partial_source()) {
    suspend_entry_if_unused(now, *key);
  } else if (entry.get_demands().empty() && entry.get_stage() != MissStage::kReadingDisk) {
    remove_entry(*key);
  }
}

void MissPipeline::verify_partial_result(const GenerationKey& key) {
  store_->take_partial_result(key);
  if (PitEntry* entry = pit_.find_entry(key); entry != nullptr && entry->get_partial_source()) {
    entry->require_full_rank();
    entry->set_partial_source(nullptr);
    request_upstream(key, *entry);
  }
}

void MissPipeline::handle_routes_changed(TimePoint now) {
  filter_.record_route_change(now);
  consumer_.invalidate_routes();
  std::optional<ContentId> content_id;
  std::optional<Route> route;
  for (auto position = pit_.get_entries().begin(); position != pit_.get_entries().end();) {
    const GenerationKey key = (position++)->first;
    if (std::exchange(content_id, key.content_id) != key.content_id) route = find_route(key.content_id);
    if (!context_.is_on_disk(key)) recheck_entry(now, key, route);
  }
}

void MissPipeline::cancel_content(TimePoint now, const ContentId& content_id) {
  const Pit::EntryMap& entries = pit_.get_entries();
  auto position = entries.lower_bound({content_id, 0});
  while (position != entries.end() && position->first.content_id == content_id) {
    const GenerationKey key = position->first;
    const MissStage stage = (position++)->second.get_stage();
    pit_.find_entry(key)->set_partial_source(nullptr);
    recheck_entry(now, key, std::nullopt);
    if (stage != MissStage::kReadingDisk) remove_entry(key);
  }
  consumer_.cancel_content(content_id);
}

std::optional<Route> MissPipeline::find_route(const ContentId& content_id) {
  if (!routing_->find_manifest(content_id)) return std::nullopt;
  return routing_->get_route(content_id);
}

std::optional<Nack> MissPipeline::check_demand(TimePoint now, const Demand& demand,
                                               const Manifest* manifest) {
  if (manifest == nullptr || routing_->get_catalog().is_generation_withdrawn(demand.interest.key))
    return filter_.check_route(now, demand, std::nullopt);
  if (auto nack = filter_.check_index(demand, *manifest)) return nack;
  const GenerationKey& key = demand.interest.key;
  if (!context_.is_on_disk(key)) {
    if (auto nack = filter_.check_route(now, demand, routing_->get_route(key.content_id))) return nack;
  }
  // The entries of other routers wait on these pages. The request limit of a face bounds them.
  if (ContentLayout(manifest->size_bytes).is_hash_page(key.index) && !demand.client_address)
    return std::nullopt;
  if (auto nack = filter_.check_quotas(demand)) return nack;
  if (const std::optional<DemandId> victim = filter_.select_overflow_victim(demand)) {
    if (*victim == demand.id) return kOverloadNack;
    send_reply({.id = *victim, .nack = kOverloadNack});
    cancel_demand(now, {*victim});
  }
  return std::nullopt;
}

void MissPipeline::recheck_entry(TimePoint now, const GenerationKey& key, const std::optional<Route>& route) {
  for (const PendingDemand& pending : list_demands(*pit_.find_entry(key))) {
    if (const auto nack = filter_.check_route(now, pending.demand, route))
      reject_demand(now, pending.demand, *nack);
  }
}

void MissPipeline::merge_demand(TimePoint now, const Demand& demand,
                                const std::shared_ptr<const Manifest>& manifest) {
  const GenerationKey& key = demand.interest.key;
  PitEntry& entry = pit_.find_or_add_entry(key, manifest);
  ++counters_.demands;
  if (demand.is_detour()) ++counters_.detour_demands;
  if (entry.get_stage() == MissStage::kNew) {
    entry.set_partial_result(store_->take_partial_result(key));
  } else {
    ++counters_.merged_demands;
  }
  if (entry.can_answer_partially(pit_.add_demand(demand))) {
    answer_demand(entry, demand, entry.get_partial_source());
    return;
  }
  if (entry.get_stage() == MissStage::kNew) availability_.record_miss(now, key, entry);
  if (demand.interest.is_relayed &&
      should_decode_for_relays(get_route(key.content_id), entry.get_required_ranks()))
    entry.require_full_rank();
  // A partial result with one whole stripe would pin as much as a generation.
  if (demand.client_address && stripe_limiter_.is_active() &&
      std::ranges::max(demand.interest.counts) == get_full_ranks(entry.get_size())[0])
    entry.require_full_rank();
  admission_.add_demand(key, pit_.get_flow(demand));
  request_upstream(key, entry);
  stall_detector_.record_demand(demand);
  if (demand.interest.is_expedited && !demand.client_address) prioritize_entry(key, now);
}

void MissPipeline::prioritize_entry(const GenerationKey& key, TimePoint stall_time) {
  PitEntry& entry = *pit_.find_entry(key);
  if (entry.get_stall_time() <= stall_time) return;
  if (!entry.is_expedited()) ++counters_.stalled_entries;
  entry.set_stall_time(stall_time);
  admission_.update_priority(key);
  request_upstream(key, entry);
}

// A console that moves its requests between routers would otherwise leave an expedited entry at their common
// parent with each move.
void MissPipeline::demote_entry_if_unneeded(TimePoint now, const GenerationKey& key) {
  PitEntry& entry = *pit_.find_entry(key);
  const auto may_be_stalled = [](const PendingDemand& pending) {
    return pending.demand.client_address || pending.demand.interest.is_expedited;
  };
  if (!entry.is_expedited() || std::ranges::any_of(std::views::values(entry.get_demands()), may_be_stalled))
    return;
  entry.clear_stall_time();
  admission_.update_priority(key);
  consumer_.demote_generation(now, key);
}

void MissPipeline::request_upstream(const GenerationKey& key, const PitEntry& entry) {
  if (entry.get_stage() != MissStage::kFetching && entry.get_stage() != MissStage::kIdle) return;
  consumer_.request_generation(
      entry.get_manifest(), key.index,
      {entry.get_required_ranks(), entry.get_queue_position(), entry.get_partial_source().get(),
       entry.is_latency_bound(), entry.get_stall_time()});
}

void MissPipeline::start_disk_read(TimePoint start_time, const GenerationKey& key, PitEntry& entry) {
  entry.set_stage(MissStage::kReadingDisk);
  local_fetcher_->fetch_expected_hash(
      start_time, *entry.get_manifest(), key.index,
      [this, key, size_bytes = entry.get_size()](TimePoint now, const std::optional<Digest>& hash) {
        if (!hash || !context_.is_on_disk(key)) {
          finish_disk_read(now, key, nullptr);
          return;
        }
        disk_cache_->read_generation(now, key, size_bytes, *hash,
                                     [this, key](TimePoint time, GenerationPointer result) {
                                       finish_disk_read(time, key, std::move(result));
                                     });
      });
}

void MissPipeline::finish_disk_read(TimePoint now, const GenerationKey& key, GenerationPointer generation) {
  PitEntry& entry = *pit_.find_entry(key);
  entry.set_stage(MissStage::kFetching);
  const std::optional<Route> route = find_route(key.content_id);
  if (generation && route) {
    handle_generation(now, key, std::move(generation));
    return;
  }
  recheck_entry(now, key, route);
  if (entry.get_demands().empty()) {
    remove_entry(key);
  } else {
    request_upstream(key, entry);
  }
}

void MissPipeline::send_reply(DemandReply reply) {
  const size_t worker_index = reply.id.face.worker_index;
  if (worker_index == kLocalWorkerIndex) {
    local_fetcher_->add_reply(std::move(reply));
  } else {
    channels_->send_to_worker(worker_index, std::move(reply));
  }
}

void MissPipeline::answer_demand(const PitEntry& entry, const Demand& demand,
                                 std::shared_ptr<const SliceSource> source) {
  if (!source->is_verified()) ++counters_.partial_answers;
  DemandReply reply{
      .id = demand.id, .source = std::move(source), .is_memory_bound = admission_.is_memory_bound()};
  if (disk_cache_ == nullptr && !context_.fits_cache(*entry.get_manifest()) &&
      !routing_->get_peer_group().get_members().empty())
    reply.paced_content_id = demand.interest.key.content_id;
  stall_detector_.record_answer(demand);
  availability_.record_answer(demand);
  pit_.remove_demand(reply.id, DemandOutcome::kAnswered);
  send_reply(std::move(reply));
}

void MissPipeline::reject_demand(TimePoint now, const Demand& demand, const Nack& nack) {
  send_reply({.id = demand.id, .nack = nack});
  const std::optional<GenerationKey> key = pit_.remove_demand(demand.id, DemandOutcome::kWithdrawn);
  if (!key) return;
  // After an outage, the console that retries first would otherwise take the uplink from the stalled ones.
  // Detours form cycles, in which such entries would renew each other after the last console has left.
  const std::optional<Route> route = pit_.find_entry(*key)->is_expedited() && !demand.is_detour()
                                         ? find_route(key->content_id)
                                         : std::nullopt;
  if (route && route->next_hops.empty()) {
    retire_entry_if_unused(now + kOutageLifetime, *key);
  } else {
    demote_entry_if_unneeded(now, *key);
    suspend_entry_if_unused(now, *key);
  }
}

// An idle entry that kept requesting would renew its parent's entry, so the lifetimes on a path would add up.
void MissPipeline::suspend_entry_if_unused(TimePoint now, const GenerationKey& key) {
  if (pit_.find_entry(key)->get_demands().empty()) consumer_.suspend_generation(key);
  retire_entry_if_unused(now + AdmissionQueue::kIdleLifetime, key);
}

void MissPipeline::retire_entry_if_unused(TimePoint expiry_time, const GenerationKey& key) {
  const PitEntry& entry = *pit_.find_entry(key);
  if (!entry.get_demands().empty()) return;
  if (entry.get_stage() == MissStage::kFetching) {
    admission_.mark_idle(expiry_time, key);
  } else if (!entry.is_admitted()) {
    remove_entry(key);
  }
}

void MissPipeline::remove_entry(const GenerationKey& key) {
  PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr) return;
  consumer_.cancel_generation(key);
  admission_.remove_entry(key);
  if (entry->get_partial_source()) store_->insert_partial_result(key, entry->take_partial_result());
  pit_.remove_entry(key);
}

void MissPipeline::handle_decoder_created(const GenerationKey& key) {
  const PitEntry* entry = pit_.find_entry(key);
  if (entry != nullptr && entry->is_admitted() && !admission_.claim_memory(key) &&
      entry->get_demands().empty())
    remove_entry(key);
}

void MissPipeline::handle_generation(TimePoint now, const GenerationKey& key, GenerationPointer generation) {
  const PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr || entry->get_stage() == MissStage::kReadingDisk) return;
  availability_.record_arrival(now, key, *entry, generation->get_ranks());
  admission_.remove_entry(key);
  if (entry->is_expedited() && entry->get_demands().empty()) stall_detector_.end_waits(key);
  GenerationPointer cached_generation = store_->insert_generation(key, std::move(generation));
  cache_hash_pages(ContentLayout(entry->get_manifest()->size_bytes), key);
  if (disk_cache_ != nullptr) disk_cache_->write_generation(key, cached_generation);
  if (auto stripes = stripe_limiter_.copy_stripes(now, *entry, *cached_generation)) {
    answer_demand(*entry, entry->get_demands().begin()->second.demand, std::move(stripes));
    cached_generation = nullptr;
    store_->reserve_memory(0);
  }
  while (!entry->get_demands().empty())
    answer_demand(*entry, entry->get_demands().begin()->second.demand, cached_generation);
  pit_.remove_entry(key);
}

// Consoles can take a page over their other paths. While no origin is reachable, a later console needs it
// from this router, and so does every read of the disk tier.
void MissPipeline::cache_hash_pages(const ContentLayout& layout, GenerationKey key) {
  while (const auto location = layout.get_hash_location(key.index)) {
    key.index = location->page_index;
    const bool is_cached =
        disk_cache_ != nullptr ? disk_cache_->has_generation(key) : store_->has_generation(key);
    if (is_cached || pit_.find_entry(key) != nullptr) continue;
    GenerationPointer page = consumer_.find_hash_page(key);
    if (!page || !store_->reserve_memory(get_generation_footprint(page->get_size()))) continue;
    store_->take_partial_result(key);
    page = store_->insert_generation(key, std::move(page));
    if (disk_cache_ != nullptr) disk_cache_->write_generation(key, page);
  }
}

void MissPipeline::handle_partial_generation(TimePoint now, const GenerationKey& key,
                                             const std::shared_ptr<const PartialGeneration>& generation) {
  auto charge = admission_.reserve_memory(get_partial_footprint(generation->get_ranks()));
  PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr) return;
  if (!charge) {
    entry->require_full_rank();  // The decoder's own reservation is enough for that.
    request_upstream(key, *entry);
    return;
  }
  availability_.record_arrival(now, key, *entry, generation->get_ranks());
  entry->set_partial_source(attach_charge(generation, std::move(charge)));
  for (const PendingDemand& pending : list_demands(*entry)) {
    if (entry->can_answer_partially(pending))
      answer_demand(*entry, pending.demand, entry->get_partial_source());
  }
  retire_entry_if_unused(now + AdmissionQueue::kIdleLifetime, key);
}

void MissPipeline::handle_quarantine(TimePoint now, FaceId face_id, TimePoint end_time) {
  routing_->quarantine_face(now, face_id, end_time);
}

void MissPipeline::handle_generation_rejected(TimePoint now, const GenerationKey& key, const Nack& nack) {
  const PitEntry* entry = pit_.find_entry(key);
  if (entry == nullptr || !entry->is_admitted()) return;
  const Route route = get_route(key.content_id);
  // Without the demands of the lowest level, the consumer may ask more neighbors for the others.
  const WaitLevel level = entry->get_detour_level();
  // The consumer's one retry is cheaper than a retry from every downstream face.
  // An expedited entry would also lose its position.
  const bool may_retry = now - entry->get_admission().time < kConvergenceTime || entry->is_expedited();
  const bool is_transient = nack.reason != NackReason::kUnavailable && nack.reason != NackReason::kInvalid &&
                            !route.next_hops.empty() && may_retry;
  for (const PendingDemand& pending : list_demands(*entry)) {
    if (level == WaitLevel{} ? !is_transient : pending.demand.get_level() == level)
      reject_demand(now, pending.demand, filter_.make_rejection(now, pending.demand, route, nack.reason));
  }
}

void MissPipeline::handle_admission(TimePoint now, const GenerationKey& key) {
  PitEntry& entry = *pit_.find_entry(key);
  if (context_.is_on_disk(key)) {
    if (admission_.claim_memory(key)) start_disk_read(now, key, entry);
    return;
  }
  request_upstream(key, entry);
  // A demand that expected a disk hit has skipped the route check, and the slot can have been reused since.
  if (disk_cache_ != nullptr) recheck_entry(now, key, find_route(key.content_id));
}

void MissPipeline::handle_preemption(const GenerationKey& key) {
  ++counters_.preemptions;
  consumer_.cancel_generation(key);
}

void MissPipeline::handle_memory_pressure(bool is_blocked) {
  // Overlapping cache hits could otherwise keep every generation pinned forever.
  if (is_blocked) store_->evict_pinned_generations();
  const size_t generation_count = store_->get_budget().get_capacity_bytes() / kGenerationBytes;
  // In a blocked queue, even an address with one answer may be the cause.
  const size_t shared_count =
      is_blocked ? 0 : std::max<size_t>(1, generation_count / 2 / channels_->get_worker_count());
  const size_t max_address_count = pit_.get_address_count() > 1 ? generation_count / 2 : SIZE_MAX;
  channels_->send_to_all_workers(ShedRequest{shared_count, max_address_count, pit_.find_only_waiting_face()});
}

}  // namespace rankcast
