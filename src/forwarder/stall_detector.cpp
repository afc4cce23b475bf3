#include "forwarder/stall_detector.hpp"

namespace rankcast {
namespace {

/// One generation in two periods is 1 Mbit/s, so the priority does not affect the shares of faster consoles.
constexpr Duration kScanPeriod = 1s;

/// An address needs one period for each generation that its consoles wait for, so that many sessions gain
/// little priority over other addresses. The limit bounds the wait of the consoles behind a carrier NAT.
constexpr size_t kMaxStallPeriodCount = 5;

// The waits of consoles without a demand are kept for the default timeout of a fetch.
constexpr Duration kWaitLifetime = 60s;
constexpr size_t kMaxRetainedWaitCount = 65'536;

// A console repeats its rejected Interests in any order, and on any of its faces. An entry that the router
// has retained through an outage lacks its demand until then.
bool is_awaited_by(const PitEntry& entry, NodeId requester) {
  return (entry.is_expedited() && entry.get_demands().empty()) ||
         std::ranges::any_of(entry.get_demands(),
                             [&](const auto& item) { return item.second.demand.requester == requester; });
}

}  // namespace

void StallDetector::record_demand(const Demand& demand) {
  if (!demand.client_address || pit_->get_demand_count(demand.id.face) > 1) return;
  const auto wait = waits_.find({*demand.client_address, demand.requester});
  if (wait != waits_.end() && wait->second.stalled_miss) returned_faces_.push_back(demand.id.face);
}

void StallDetector::record_answer(const Demand& demand) {
  if (!demand.client_address) return;
  const auto entry = waits_.find({*demand.client_address, demand.requester});
  if (entry == waits_.end()) return;
  Wait& wait = entry->second;
  const GenerationKey& key = demand.interest.key;
  if (key == wait.key || (wait.stalled_miss && key == wait.stalled_miss->key)) {
    waits_.erase(entry);
  } else {
    wait.has_other_answer = true;
  }
}

void StallDetector::end_waits(const GenerationKey& key) {
  std::erase_if(waits_, [&](const auto& entry) {
    return entry.second.stalled_miss && entry.second.stalled_miss->key == key;
  });
}

std::vector<StalledMiss> StallDetector::find_stalled_misses(TimePoint now) {
  std::vector<StalledMiss> misses;
  for (const WorkerFaceId& face : std::exchange(returned_faces_, {})) {
    const Demand* demand = pit_->find_oldest_demand(face);
    if (demand == nullptr || !demand->client_address) continue;
    const auto entry = waits_.find({*demand->client_address, demand->requester});
    if (entry == waits_.end() || entry->second.has_other_answer) continue;
    if (const std::optional<StalledMiss> miss = entry->second.stalled_miss)
      misses.push_back(select_miss(miss->stall_time, entry->second, {&demand, 1}));
  }
  if (now >= next_scan_time_) scan_consoles(now, misses);
  return misses;
}

void StallDetector::scan_consoles(TimePoint now, std::vector<StalledMiss>& misses) {
  next_scan_time_ = now + kScanPeriod;
  const Duration lifetime = waits_.size() > kMaxRetainedWaitCount ? 2 * kScanPeriod : kWaitLifetime;
  std::erase_if(waits_, [&](const auto& entry) { return now > entry.second.scan_time + lifetime; });
  std::map<ConsoleId, std::vector<const Demand*>> console_demands;
  std::map<IpAddress, std::set<GenerationKey>> address_keys;
  for (const Demand* demand : pit_->list_oldest_demands()) {
    if (!demand->client_address) continue;
    console_demands[{*demand->client_address, demand->requester}].push_back(demand);
    address_keys[*demand->client_address].insert(demand->interest.key);
  }
  // Several consoles of the only address gain priority mainly over each other.
  const bool is_one_crowd = address_keys.size() == 1 && console_demands.size() > 1;
  const size_t max_period_count = is_one_crowd ? 1 : kMaxStallPeriodCount;
  for (const auto& [console, demands] : console_demands) {
    Wait& wait = update_wait(now, console, demands);
    const auto period_count =
        static_cast<Duration::rep>(std::min(address_keys[console.first].size(), max_period_count));
    if (wait.stalled_miss) {
      misses.push_back(select_miss(wait.stalled_miss->stall_time, wait, demands));
    } else if (now >= wait.start_time + (period_count * kScanPeriod)) {
      misses.push_back(select_miss(now, wait, demands));
    }
  }
}

StallDetector::Wait& StallDetector::update_wait(TimePoint now, const ConsoleId& console,
                                                std::span<const Demand* const> demands) {
  const Wait new_wait{.key = demands.front()->interest.key, .start_time = now};
  Wait& wait = waits_.try_emplace(console, new_wait).first->second;
  if (std::ranges::none_of(demands, [&](const Demand* demand) { return demand->interest.key == wait.key; })) {
    if (wait.has_other_answer) wait = new_wait;
    wait.key = new_wait.key;
  }
  wait.scan_time = now;
  return wait;
}

StalledMiss StallDetector::select_miss(TimePoint stall_time, Wait& wait,
                                       std::span<const Demand* const> demands) const {
  if (wait.stalled_miss) {
    const auto entry = pit_->get_entries().find(wait.stalled_miss->key);
    if (entry != pit_->get_entries().end() && is_awaited_by(entry->second, demands.front()->requester))
      return *wait.stalled_miss;
    // A console that keeps withdrawing its stalled miss must not stay ahead of all others.
    stall_time += kScanPeriod;
  }
  StalledMiss miss{demands.front()->interest.key, stall_time};
  for (const Demand* demand : demands)
    miss.key = pit_->find_expedited_key(demand->id.face).value_or(miss.key);
  return wait.stalled_miss.emplace(miss);
}

}  // namespace rankcast
