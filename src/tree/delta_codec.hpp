// The decoded frame of a delta segment: literals, and approximate copies from the source, as in bsdiff.
#pragma once

#include <functional>

#include "base/result.hpp"
#include "tree/byte_range.hpp"

namespace rankcast {

/// Produces `literal_bytes` literals, and then the bytes of `source` plus their differences.
struct DeltaInstruction {
  uint64_t literal_bytes = 0;
  ByteRange source;
};

/// Describes the target from its start to its end.
class DeltaEncoder {
 public:
  void add_literals(ByteSpan target);
  void add_exact_copy(ByteRange source);

  /// `source` and `target` have the same size.
  void add_approximate_copy(uint64_t source_offset, ByteSpan source, ByteSpan target);

  /// Continues a copy by one byte, to which `difference` is added.
  void add_changed_byte(uint64_t source_offset, uint8_t difference);

  /// The caller may translate the source offsets.
  [[nodiscard]] std::span<DeltaInstruction> get_instructions() { return instructions_; }
  [[nodiscard]] Bytes encode_delta() const;

 private:
  void add_instruction(ByteRange source);

  std::vector<DeltaInstruction> instructions_;
  Bytes literals_;
  Bytes gaps_;
  Bytes differences_;
  uint64_t pending_literal_bytes_ = 0;
  uint64_t pending_gap_bytes_ = 0;
};

/// A parsed delta, from which any range of the target can be produced.
class DeltaTable {
 public:
  /// Must add the source from an offset to the destination, modulo 256. It may do so later.
  using CopyHandler = std::function<void(uint64_t source_offset, MutableByteSpan destination)>;

  /// Borrows `delta`. Fails unless it has `target_bytes`, and copies only from a source of `source_bytes`.
  static Result<DeltaTable> parse(ByteSpan delta, uint64_t source_bytes, uint64_t target_bytes);

  /// Adds the target from `target_offset` to `destination`, modulo 256. Sums need no order, so a source that
  /// is itself the target of a delta can be added in the same way, without a copy of it.
  void add_target(uint64_t target_offset, MutableByteSpan destination, const CopyHandler& handle_copy) const;

  /// Returns a delta with the same source whose target is `target_range`.
  [[nodiscard]] Bytes encode_part(ByteRange target_range) const;

 private:
  /// A range of the target that is all literals, or one copy.
  struct Run {
    ByteRange range;
    uint64_t offset = 0;  ///< In the literals or in the source.
    bool is_literal = false;
  };

  /// Calls `visit` with the part of each run that overlaps `target_range`.
  template <class Visitor>
  void visit_runs(ByteRange target_range, const Visitor& visit) const;
  [[nodiscard]] size_t find_difference(uint64_t target_offset) const;
  void locate_differences(ByteReader& gaps);

  std::vector<Run> runs_;
  ByteSpan literals_;
  ByteSpan differences_;
  std::vector<uint32_t> difference_offsets_;  ///< In the target.
};

/// Adds `source` to `destination`, which has the same size, modulo 256.
void add_byte_values(ByteSpan source, MutableByteSpan destination);

/// Applies a patch to a source in memory. A patch is the size of its target, followed by a delta.
Result<Bytes> apply_patch(ByteSpan patch, ByteSpan source);

}  // namespace rankcast
