// Produces the pieces of one delta segment. A source that is only in the spool is not built: the copied
// ranges are expanded through its delta, down to local and staged pieces.
#pragma once

#include "update/download/delta_spool.hpp"

namespace rankcast {

struct SegmentContext {
  const FileTable* files = nullptr;
  const LocalPieces* local = nullptr;
  StagedPieces* staged = nullptr;
  DeltaSpool* spool = nullptr;
};

/// It blocks. A piece whose sources cannot be read or spooled, or have changed since the scan, stays missing.
Result<> apply_segment(const SegmentContext& context, const ScheduledSegment& segment, ByteSpan delta);

}  // namespace rankcast
