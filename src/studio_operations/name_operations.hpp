// Unpublish, release, and the list of names that await their release.
#pragma once

#include "studio_operations/publisher_context.hpp"

namespace rankcast {

/// What an unpublish does if the name is public, and the target of a channel.
enum class LiveChannelPolicy : uint8_t { kRefuse, kForce };

/// Also frees the data that only unpublished versions have used.
NameChangeOutcome unpublish_name(const PublisherContext& context, const ContentReference& reference,
                                 LiveChannelPolicy policy);

/// `release_time` is as in Embargo. If it is 10 or more years ahead, a version of another key that has a
/// dependency under embargo only changes its key.
NameChangeOutcome release_name(const PublisherContext& context, const ContentReference& reference,
                               uint64_t release_time);

/// Returns those that the key of `context` has signed.
std::vector<Manifest> list_embargoed_builds(const PublisherContext& context, const std::string& name_prefix);

}  // namespace rankcast
