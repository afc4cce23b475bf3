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
  family_routers_[get_family_index(announcement->get_claim().address.ip)].push_back(announcement);
  for (const IpPrefix& prefix : announcement->get_claim().client_prefixes) {
    prefix_routers_[prefix].push_back(announcement);
    prefix_lengths_.set(prefix.length);
  }
}

void ReferralTable::remove_router(const AnnouncementPointer& announcement) {
  const std::scoped_lock lock(mutex_);
  busy_end_times_.erase(announcement);
  std::erase(family_routers_[get_family_index(announcement->get_claim().address.ip)], announcement);
  for (const IpPrefix& prefix : announcement->get_claim().client_prefixes) {
    std::erase(prefix_routers_[prefix], announcement);
    if (prefix_routers_[prefix].empty()) prefix_routers_.erase(prefix);
  }
}

void ReferralTable::mark_busy(const AnnouncementPointer& announcement, TimePoint end_time) {
  const std::scoped_lock lock(mutex_);
  busy_end_times_[announcement] = end_time;
}

std::vector<RouterSample> ReferralTable::sample_routers(TimePoint now, const IpAddress& client_ip,
                                                        size_t near_count, size_t other_count,
                                                        Random& random) {
  const std::scoped_lock lock(mutex_);
  std::vector<RouterSample> samples;
  size_t max_count = near_count;
  const auto draw_routers = [&](std::vector<AnnouncementPointer>& routers, int prefix_length) {
    const bool is_nearest_group = samples.empty();
    for (size_t index = 0; index < std::min(routers.size(), kMaxDrawsPerGroup) && samples.size() < max_count;
         ++index) {
      std::swap(routers[index], routers[index + random.sample_below(routers.size() - index)]);
      const SocketAddress& address = routers[index]->get_claim().address;
      if (std::ranges::count(samples, address, &RouterSample::address) > 0 || !routers[index]->is_valid())
        continue;
      const auto busy_end_time = busy_end_times_.find(routers[index]);
      samples.push_back(
          {address, prefix_length, busy_end_time != busy_end_times_.end() && now < busy_end_time->second});
    }
    if (is_nearest_group && !samples.empty()) max_count = samples.size() + other_count;
  };
  const int min_length = client_ip.is_ipv4() ? kIpv4MappedPrefixLength : 0;
  for (int length = kMaxIpPrefixLength; length >= min_length; --length) {
    if (!prefix_lengths_.test(length)) continue;
    const auto entry = prefix_routers_.find(IpPrefix::from_address(client_ip, static_cast<uint8_t>(length)));
    if (entry != prefix_routers_.end()) draw_routers(entry->second, length);
  }
  draw_routers(family_routers_[get_family_index(client_ip)], -1);
  return samples;
}

}  // namespace rankcast
