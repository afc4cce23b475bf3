// The newest announcement of every router in the network, in the order in which this node has learned them.
#pragma once

#include <set>

#include "discovery/discovery_messages.hpp"
#include "discovery/referral_table.hpp"

namespace rankcast {

class AnnouncementLog {
 public:
  struct Entry {
    AnnouncementPointer announcement;
    TimePoint expiry_time;
    uint64_t announcement_version = 0;
    uint64_t version = 0;  ///< Of the last change. It exceeds `announcement_version` after a withdrawal.
    std::optional<FaceId> source_face_id;  ///< Has delivered the last change.
    std::optional<NodeId> validator_id;    ///< From any copy. Release 0.5.0 does not relay it.

    [[nodiscard]] TimePoint get_arrival_time() const {
      return expiry_time - announcement->get_announcement().lifetime;
    }
    [[nodiscard]] bool is_withdrawn() const { return version > announcement_version; }
  };

  /// Keeps the announcements that are not withdrawn in `table`, unless that is nullptr.
  explicit AnnouncementLog(ReferralTable* table) : table_(table) {}

  void add_announcement(TimePoint now, const AnnouncementPointer& announcement,
                        std::optional<FaceId> source_face_id);

  /// The entry stays until it expires, so that a neighbor with an old log cannot bring it back.
  void add_withdrawal(const Withdrawal& withdrawal, std::optional<FaceId> source_face_id);

  /// Withdraws the announcements that the node has validated, and its own unless that follows `silence_time`.
  void withdraw_node(NodeId node_id, TimePoint silence_time);

  /// Withdraws the announcements of the address of `claim` by other runs.
  void withdraw_other_runs(const AddressClaim& claim);
  void mark_busy(AnnouncerId announcer_id, TimePoint end_time);

  /// Checks all announcements against `root`, and withdraws those with a signer in `revoked_names`. Later
  /// ones of such a signer are dropped.
  void set_trust(const RootPointer& root, std::set<std::string> revoked_names);

  /// Returns when to call it again.
  TimePoint remove_expired_entries(TimePoint now);

  [[nodiscard]] const Entry* find_entry(AnnouncerId announcer_id) const;

  /// Returns the entry with the lowest version above `version`, or nullptr.
  [[nodiscard]] const Entry* find_next_change(uint64_t version) const;
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] size_t count_announced_routers() const { return entries_.size() - withdrawn_count_; }
  [[nodiscard]] uint64_t get_drop_count() const { return drop_count_; }

 private:
  void withdraw_entry(AnnouncerId announcer_id, Entry& entry, std::optional<FaceId> source_face_id = {});
  void remove_entries(const std::function<bool(const Entry&)>& is_selected);
  void record_change(AnnouncerId announcer_id, Entry& entry);
  void stop_referrals(const Entry& entry);
  [[nodiscard]] bool has_revoked_signer(const CheckedAnnouncement& announcement) const;

  ReferralTable* table_;
  std::map<AnnouncerId, Entry> entries_;
  std::map<uint64_t, AnnouncerId> changes_;  ///< By Entry::version.
  std::set<std::string> revoked_names_;
  uint64_t version_ = 0;
  size_t withdrawn_count_ = 0;
  uint64_t drop_count_ = 0;
  TimePoint expiry_check_time_;
};

}  // namespace rankcast
