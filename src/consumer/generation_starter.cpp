#include "consumer/generation_starter.hpp"

#include "consumer/parent_affinity.hpp"

namespace rankcast {
namespace {

bool is_rejecting_content(const NextHop* hop) {
  return hop->last_nack_reason && covers_content(*hop->last_nack_reason);
}

}  // namespace

void GenerationStarter::start_generations(TimePoint now) {
  auto& contents = tables_->fetches.get_contents();
  auto entry = contents.upper_bound(last_started_content_id_);
  for (size_t skipped_count = 0; skipped_count < contents.size(); ++entry) {
    if (entry == contents.end()) entry = contents.begin();
    if (start_generation(now, entry->second)) {
      last_started_content_id_ = entry->first;
      skipped_count = 0;
    } else {
      ++skipped_count;
    }
  }
}

bool GenerationStarter::start_generation(TimePoint now, ContentFetch& content) {
  if (!tables_->fetches.can_start_generation(now, content, tables_->hops.get_min_rtt())) return false;
  std::vector<NextHop*> hops = tables_->hops.list_usable_hops(now, content);
  if (content.pending.empty() && content.ranges.size() == 1)
    remove_late_hops(hops, content.count_unstarted_slices());
  hops = select_hops_for_new_generation(std::move(hops), tables_->fetches.get_decoder_count());
  if (hops.empty()) return false;
  // Rejected demand occupies no window. Without this check each retry during an outage would start another
  // generation, and all of them would be requested at once when the route returns.
  if (content.active_count > 0 && std::ranges::all_of(hops, is_rejecting_content)) return false;
  GenerationFetch& fetch = tables_->fetches.start_generation(content);
  if (tables_->faces->get_options().role == Role::kRouter) {
    if (NextHop* parent = select_preferred_parent(fetch.key, hops)) hops = {parent};
  }
  if (!content.layout.is_hash_page(fetch.key.index))
    sender_->send_interests(now, fetch, hops, InterestSender::Priority::kNormal);
  return true;
}

}  // namespace rankcast
