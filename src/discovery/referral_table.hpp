// The routers to which clients can be referred, by client prefix. Thread-safe: worker 0 fills it, and all
// workers read it.
#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <mutex>

#include "base/random.hpp"
#include "discovery/announcement.hpp"
#include "discovery/port_load.hpp"

namespace rankcast {

/// Checks the signatures of an announcement once, when that first matters: most routers never refer a client
/// to most others. Thread-safe.
class CheckedAnnouncement {
 public:
  CheckedAnnouncement(Announcement announcement, RootPointer root)
      : announcement_(std::move(announcement)), root_(std::move(root)) {}

  [[nodiscard]] const Announcement& get_announcement() const { return announcement_; }
  [[nodiscard]] const AddressClaim& get_claim() const { return announcement_.claim; }
  [[nodiscard]] const RootPointer& get_root() const { return root_; }
  [[nodiscard]] bool is_valid() const { return !get_signer_names().empty(); }

  /// Is empty unless the announcement is valid.
  [[nodiscard]] const std::vector<std::string>& get_signer_names() const;

 private:
  Announcement announcement_;
  RootPointer root_;
  mutable std::once_flag verification_flag_;
  mutable std::vector<std::string> signer_names_;
};

using AnnouncementPointer = std::shared_ptr<const CheckedAnnouncement>;

struct RouterSample {
  SocketAddress address;
  int prefix_length = -1;  ///< Of the prefix by which the router was found, or -1.
  bool is_busy = false;
  PortLoad load;
  TimePoint full_end_time = TimePoint::min();  ///< When its port was last reported to be no longer full.
};

class ReferralTable {
 public:
  void add_router(const AnnouncementPointer& announcement);
  void remove_router(const AnnouncementPointer& announcement);
  void mark_busy(const AnnouncementPointer& announcement, TimePoint end_time);
  void set_port_load(const AnnouncementPointer& announcement, TimePoint now, const PortLoad& load,
                     TimePoint expiry_time);

  /// Returns a random sample of at most `near_count` routers with the longest prefix of `client_ip`, followed
  /// by at most `other_count` of the next nearest. If no prefix matches, all routers are equally near.
  [[nodiscard]] std::vector<RouterSample> sample_routers(TimePoint now, const IpAddress& client_ip,
                                                         size_t near_count, size_t other_count,
                                                         Random& random);

  /// Returns a random sample of at most `group_size` routers for each prefix of `client_ip`, the longest
  /// first, and then one of all routers. No router appears twice.
  [[nodiscard]] std::vector<RouterSample> sample_router_groups(TimePoint now, const IpAddress& client_ip,
                                                               size_t group_size, Random& random);

 private:
  struct RouterState {
    TimePoint busy_end_time;
    PortLoad load;
    TimePoint load_expiry_time;
    TimePoint full_end_time = TimePoint::min();
  };

  /// `get_max_count` receives the number of samples before each group, and returns the most after it.
  std::vector<RouterSample> draw_routers(TimePoint now, const IpAddress& client_ip, Random& random,
                                         const std::function<size_t(size_t)>& get_max_count);

  /// Returns `sample` with the load of the router.
  [[nodiscard]] RouterSample make_sample(TimePoint now, const AnnouncementPointer& announcement,
                                         RouterSample sample) const;

  std::mutex mutex_;
  std::map<IpPrefix, std::vector<AnnouncementPointer>> prefix_routers_;
  std::bitset<kMaxIpPrefixLength + 1> prefix_lengths_;              ///< Those that were ever announced.
  std::array<std::vector<AnnouncementPointer>, 2> family_routers_;  ///< With an IPv6 and an IPv4 address.
  std::map<AnnouncementPointer, RouterState> states_;
};

}  // namespace rankcast
