// Gives a file a new name that must be free, on a FUSE driver that has neither an exclusive rename nor hard
// links.
#pragma once

#include <cstdint>

namespace rankcast {

enum class ExclusiveCopyResult : uint8_t {
  kCopied,       ///< The copy is synced. The source still exists.
  kOccupied,     ///< Another program has created or written the destination.
  kUnavailable,  ///< The source is no regular file on FUSE, or the copy has failed and is removed.
};

/// It only appends to the destination, and so overwrites no byte that another program writes there meanwhile.
ExclusiveCopyResult copy_exclusively(const char* source_path, const char* destination_path);

}  // namespace rankcast
