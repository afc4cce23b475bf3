// Decides when the mirrors of one fetch supply its record and its generations. See docs/mirrors.md.
#pragma once

#include "client/client_connection.hpp"
#include "client/lookup_repeater.hpp"
#include "client/mirror_path.hpp"

namespace rankcast {

struct MirrorDemand {
  bool needs_routers = false;         ///< The fetch expects a record or Data.
  size_t remaining_count = 0;         ///< The generations that it is known to lack.
  bool is_waiting_at_router = false;  ///< For a release or a channel, at a router that reaches the origins.
};

class MirrorSet {
 public:
  /// `connection` and `listener` outlive the set.
  MirrorSet(ClientConnection& connection, const FetchOptions& options, MirrorListener& listener);

  /// Call it after PathSet::poll(), and before Resolver::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now, const MirrorDemand& demand);

  /// Ends all traffic.
  void end_requests(TimePoint now);
  void cancel_content(const ContentId& content_id);

  /// Makes the mirrors answer again, after a time in which the fetch has not listened.
  void discard_records();

  /// Returns whether the routers have stopped delivering, and a mirror may do so.
  [[nodiscard]] bool replaces_routers() const { return replaces_routers_; }

  [[nodiscard]] bool can_look_up_name() const {
    return replaces_routers_ && find_usable_mirror(0) < mirrors_.size();
  }

  /// Like NameLookup. It asks one mirror after the other, and requires can_look_up_name(). It fails if no
  /// mirror has the record, and the request to one has failed.
  void look_up_name(const std::string& name, const LookupRepeater::AttemptHandler& handler);
  void cancel_lookup() { lookup_request_.reset(); }

  /// Returns why the console lacks the key of a restricted name, while only mirrors could supply that.
  [[nodiscard]] const Error* find_refusal() const;
  [[nodiscard]] TimePoint get_progress_time() const;

  /// Returns nullptr if the path has routers.
  [[nodiscard]] const MirrorPath* find_mirror(PathIndex index) const;

 private:
  void add_new_mirrors();
  void update_router_state(TimePoint now, const MirrorDemand& demand);
  void update_refusal();

  /// A router that reaches the origins knows better than any mirror.
  [[nodiscard]] bool are_mirrors_overruled() const { return refusal_code_ || resolver_->has_current_path(); }
  void update_resolver(TimePoint now);

  /// Without a router, only a mirror's refusal shows that the token has expired.
  void renew_refused_token(TimePoint now);

  /// Returns whether the routers make the fetch wait for longer than the mirror's record permits.
  [[nodiscard]] bool is_wait_too_long(TimePoint now, const MirrorPath& mirror) const;
  void start_requests(TimePoint now, MirrorPath& mirror, size_t remaining_count);

  /// If `mirror` works and is idle, moves to it one request with which a much slower one delays the fetch.
  void take_slow_requests(TimePoint now, MirrorPath& mirror, size_t remaining_count);
  void continue_lookup(size_t mirror_index, const std::string& name,
                       const LookupRepeater::AttemptHandler& handler, const Result<RecordPointer>& result);

  /// Returns the index of the first mirror that has the record of the fetch, or the number of mirrors.
  [[nodiscard]] size_t find_usable_mirror(size_t first_index) const;

  PathSet* paths_;
  Consumer* consumer_;
  Resolver* resolver_;
  MirrorListener* listener_;
  std::shared_ptr<Credentials> credentials_;
  MirrorRecordQuery query_;
  std::deque<MirrorPath> mirrors_;
  size_t known_path_count_ = 0;
  MirrorRequest lookup_request_;

  std::optional<TimePoint> poll_time_;
  std::optional<TimePoint> listening_start_time_;  ///< Of the fetch, or after discard_records().
  TimePoint router_progress_time_;                 ///< Consumer::get_last_progress_time() at the last poll.
  TimePoint stall_start_time_;
  bool replaces_routers_ = false;
  bool is_waiting_for_turn_ = false;
  std::optional<ErrorCode> refusal_code_;  ///< It outlasts the failover from the router that has refused.
  std::shared_ptr<const Token> refused_token_;
  bool is_awaiting_token_ = false;
  TimePoint next_renewal_time_ = TimePoint::min();
  Duration total_wait_{};         ///< For turns at full ports.
  TimePoint paced_request_time_;  ///< The start of the last request.
  TimePoint pacing_time_;         ///< Under a rate limit, no request starts before it.
};

}  // namespace rankcast
