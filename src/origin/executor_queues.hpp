// The Executor queues of an origin. Each kind of work has its own, so that an fsync never delays a read.
#pragma once

#include "origin_protocol/generation_server.hpp"

namespace rankcast {

/// Record writes, and the creation and removal of content files, which depend on each other's order.
inline constexpr size_t kMetadataQueue = kFirstReadQueue + kReadQueueCount;
inline constexpr size_t kScrubQueue = kMetadataQueue + 1;

/// A transfer uses one group: a queue each for scanning, writing and hashing.
inline constexpr size_t kFirstTransferQueue = kScrubQueue + 1;
inline constexpr size_t kQueuesPerTransferGroup = 3;
inline constexpr size_t kTransferGroupCount = 2;

/// Verifies the generations of all transfers, which would otherwise take half of the network thread.
inline constexpr size_t kGenerationVerificationQueue =
    kFirstTransferQueue + (kQueuesPerTransferGroup * kTransferGroupCount);

inline constexpr size_t kOriginQueueCount = kGenerationVerificationQueue + 1;

}  // namespace rankcast
