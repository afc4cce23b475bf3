// Unpublish, release and channel set.
#pragma once

#include "publishing/publisher_context.hpp"

namespace rankcast {

/// What an unpublish does if the name is public, and the target of a channel.
enum class LiveChannelPolicy : uint8_t { kRefuse, kForce };

/// Also frees the data that only unpublished versions have used.
NameChangeOutcome unpublish_name(const PublisherContext& context, const ContentReference& reference,
                                 LiveChannelPolicy policy);

/// `release_time` is as in Embargo.
NameChangeOutcome release_name(const PublisherContext& context, const ContentReference& reference,
                               uint64_t release_time);

struct ChannelOutcome {
  uint64_t channel_version = 0;
  ContentId content_id;  ///< Of the target.
  std::vector<OriginStatus> origins;
};

ChannelOutcome set_channel(const PublisherContext& context, const std::string& channel_name,
                           const ContentReference& target);

}  // namespace rankcast
