#include "library/fetch_queue.hpp"

#include <algorithm>

namespace rankcast::client {

FetchQueue::MemberId FetchQueue::add_member(int priority) {
  const std::scoped_lock lock(mutex_);
  members_[next_member_id_] = {priority};
  return next_member_id_++;
}

void FetchQueue::remove_member(MemberId member_id) {
  const std::scoped_lock lock(mutex_);
  members_.erase(member_id);
  if (active_member_id_ == member_id) active_member_id_.reset();
}

void FetchQueue::set_priority(MemberId member_id, int priority) {
  const std::scoped_lock lock(mutex_);
  if (const auto member = members_.find(member_id); member != members_.end())
    member->second.priority = priority;
}

bool FetchQueue::update_member(MemberId member_id, bool needs_network) {
  const std::scoped_lock lock(mutex_);
  members_.at(member_id).needs_network = needs_network;
  // Among equal members, it returns the first.
  const auto next_member = std::ranges::max_element(members_, {}, [](const auto& member) {
    return std::pair(member.second.needs_network, member.second.priority);
  });
  if (active_member_id_ == member_id) active_member_id_.reset();
  if (needs_network && next_member->first == member_id && !active_member_id_) active_member_id_ = member_id;
  return active_member_id_ == member_id;
}

void FetchQueue::set_rate_limit(std::optional<double> rate_limit_bps) {
  const std::scoped_lock lock(mutex_);
  rate_limit_bps_ = rate_limit_bps;
}

std::optional<double> FetchQueue::get_rate_limit() const {
  const std::scoped_lock lock(mutex_);
  return rate_limit_bps_;
}

uint64_t FetchQueue::add_traffic(const std::string& label, uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  return traffic_bytes_[label] += size_bytes;
}

}  // namespace rankcast::client
