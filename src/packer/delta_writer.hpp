// Writes the delta segments that lead from one version to another. See journal/tree-updates.md.
#pragma once

#include "packer/base_version.hpp"
#include "packer/content_writer.hpp"

namespace rankcast {

/// The inverse of apply_patch().
Bytes make_patch(ByteSpan source, ByteSpan target);

/// Adds a patch from `base` to the encoded `index` to `footer`, if that saves much of `frame_bytes`.
Result<> write_index_patch(const TreeIndex& base, ByteSpan index, uint64_t frame_bytes, ContentWriter& writer,
                           TreeFooter& footer);

/// The source or the target of a delta.
struct DeltaVersion {
  const FileTable* files = nullptr;
  const ChunkTable* chunks = nullptr;

  /// Returns a reader of the given ranges of the stream, which are sorted and disjoint.
  std::function<Result<StreamReader>(std::span<const ByteRange>)> open_ranges;

  /// A delta from this version only copies bytes that the target has too.
  bool is_confidential = false;
};

/// The result borrows the argument.
DeltaVersion make_delta_version(const SourceTree& source);
DeltaVersion make_delta_version(const BaseVersion& base);

/// Appends the segments to `index`, which has the files of `target`. They read only those files of `base`
/// whose paths `index` has.
Result<> write_delta(const DeltaVersion& target, const DeltaVersion& base, TreeIndex& index,
                     ContentWriter& writer, size_t thread_count, PackProgress& progress);

}  // namespace rankcast
