// Reads of any offset and size from a descriptor with O_DIRECT.
#pragma once

#include <sys/types.h>

namespace rankcast {

/// Like pread(2), and it can also return fewer bytes than requested. If `buffer`, `size_bytes` or `offset` is
/// not a multiple of 4,096, it reads the enclosing blocks into a bounce buffer.
ssize_t pread_direct(int descriptor, void* buffer, size_t size_bytes, off_t offset);

}  // namespace rankcast
