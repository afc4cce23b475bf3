#include "discovery/referral_table.hpp"

namespace rankcast {
namespace {

/// Bounds the signature checks for one client.
constexpr size_t kMaxDrawsPerGroup = 32;

size_t get_family_index(const IpAddress& address) { return address.is_ipv4() ? 1 : 0; }

}  // namespace

const std::vector<std::string>& CheckedAnnouncement::get_signer_names() const {
  std::call_once(verification_flag_, [this] { signer_names_ = verify_announcement(announcement_, *root_); });
  return signer_names_;
}

void ReferralTable::add_router(const AnnouncementPointer& announcement) {
  const std::scoped_lock lock(mutex_);
  const AddressClaim& claim = announcement->get_claim();
  family_routers_[get_family_index(claim.address.ip)].push_back(announcement);
  if (claim.second_address)
    family_routers_[get_family_index(claim.second_address->ip)].push_back(announcement);
  for (const IpPrefix& prefix : claim.client_prefixes) {
    prefix_routers_[prefix].push_back(announcement);
    prefix_lengths_.set(prefix.length);
  }
}

void ReferralTable::remove_router(const AnnouncementPointer& announcement) {
  const std::scoped_lock lock(mutex_);
  states_.erase(announcement);
  for (std::vector<AnnouncementPointer>& routers : family_routers_) std::erase(routers, announcement);
  for (const IpPrefix& prefix : announcement->get_claim().client_prefixes) {
    std::erase(prefix_routers_[prefix], announcement);
    if (prefix_routers_[prefix].empty()) prefix_routers_.erase(prefix);
  }
}

void ReferralTable::mark_busy(const AnnouncementPointer& announcement, TimePoint end_time) {
  const std::scoped_lock lock(mutex_);
  states_[announcement].busy_end_time = end_time;
}

void ReferralTable::set_port_load(const AnnouncementPointer& announcement, TimePoint now,
                                  const PortLoad& load, TimePoint expiry_time) {
  const std::scoped_lock lock(mutex_);
  RouterState& state = states_[announcement];
  if (state.load.is_full() && !load.is_full()) state.full_end_time = now;
  if (load.invites_return) state.full_end_time = TimePoint::min();
  state.load = load;
  state.load_expiry_time = expiry_time;
}

std::vector<RouterSample> ReferralTable::sample_routers(TimePoint now, const IpAddress& client_ip,
                                                        size_t near_count, size_t other_count,
                                                        Random& random) {
  size_t nearest_count = 0;
  return draw_routers(now, client_ip, random, [&](size_t sample_count) {
    if (nearest_count == 0) nearest_count = sample_count;
    return nearest_count == 0 ? near_count : nearest_count + other_count;
  });
}

std::vector<RouterSample> ReferralTable::sample_router_groups(TimePoint now, const IpAddress& client_ip,
                                                              size_t group_size, Random& random) {
  return draw_routers(now, client_ip, random, [&](size_t sample_count) { return sample_count + group_size; });
}

std::vector<RouterSample> ReferralTable::draw_routers(TimePoint now, const IpAddress& client_ip,
                                                      Random& random,
                                                      const std::function<size_t(size_t)>& get_max_count) {
  const std::scoped_lock lock(mutex_);
  std::vector<RouterSample> samples;
  const auto draw_group = [&](std::vector<AnnouncementPointer>& routers, int prefix_length) {
    const size_t max_count = get_max_count(samples.size());
    for (size_t index = 0; index < std::min(routers.size(), kMaxDrawsPerGroup) && samples.size() < max_count;
         ++index) {
      std::swap(routers[index], routers[index + random.sample_below(routers.size() - index)]);
      const SocketAddress& address = routers[index]->get_claim().select_address(client_ip);
      if (std::ranges::count(samples, address, &RouterSample::address) == 0 && routers[index]->is_valid())
        samples.push_back(make_sample(now, routers[index], {address, prefix_length}));
    }
  };
  const int min_length = client_ip.is_ipv4() ? kIpv4MappedPrefixLength : 0;
  for (int length = kMaxIpPrefixLength; length >= min_length; --length) {
    if (!prefix_lengths_.test(length)) continue;
    const auto entry = prefix_routers_.find(IpPrefix::from_address(client_ip, static_cast<uint8_t>(length)));
    if (entry != prefix_routers_.end()) draw_group(entry->second, length);
  }
  draw_group(family_routers_[get_family_index(client_ip)], -1);
  return samples;
}

RouterSample ReferralTable::make_sample(TimePoint now, const AnnouncementPointer& announcement,
                                        RouterSample sample) const {
  const auto item = states_.find(announcement);
  if (item == states_.end()) return sample;
  const RouterState& state = item->second;
  sample.is_busy = now < state.busy_end_time;
  sample.load = now < state.load_expiry_time
                    ? state.load
                    : PortLoad{.capacity_bps = state.load.is_filling ? 0 : state.load.capacity_bps};
  sample.full_end_time = state.full_end_time;
  return sample;
}

}  // namespace rankcast
