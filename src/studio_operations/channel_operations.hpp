// Sets a channel, now or at the release of its target, and reads its history.
#pragma once

#include "studio_operations/publisher_context.hpp"

namespace rankcast {

enum class SwitchTime : uint8_t { kNow, kAtRelease };

struct ChannelOutcome {
  uint64_t channel_version = 0;  ///< Of the record that points to the target.
  ContentId content_id;          ///< Of the target.
  bool is_scheduled = false;     ///< The target is under embargo, and the channel switches at its release.
  std::vector<OriginStatus> origins;
};

ChannelOutcome set_channel(const PublisherContext& context, const std::string& channel_name,
                           const ContentReference& target, SwitchTime switch_time);

struct ChannelChange {
  uint64_t version = 0;
  std::optional<ContentReference> target;  ///< Empty if the channel was unpublished.
  std::optional<uint64_t> timestamp;       ///< Empty for a switch at the release of the target.
  PublicKey publisher_key;
  bool is_scheduled = false;  ///< It has not happened yet.
};

/// Returns the oldest change first. `max_history_timeout` limits the wait for the histories of the named
/// origins. It grows by the duration of the preceding read, which measures their distance.
std::vector<ChannelChange> list_channel_history(const PublisherContext& context,
                                                const std::string& channel_name,
                                                Duration max_history_timeout = Duration::max());

/// Returns the name to which the channel will switch. It ignores errors, because it only serves a warning.
std::optional<std::string> find_scheduled_target(const PublisherContext& context,
                                                 const std::string& channel_name);
void warn_of_cancelled_switch(const PublisherContext& context, const std::string& channel_name,
                              const std::string& target_name);

}  // namespace rankcast
