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

class DeltaDecoder {
 public:
  /// Fills the destination from an offset of the source, or fails.
  using SourceReader = std::function<Result<>(uint64_t offset, MutableByteSpan destination)>;

  /// Borrows `delta`.
  DeltaDecoder(ByteSpan delta, SourceReader read_source);

  /// Fills `target` with the next bytes. No further call may follow a failure.
  Result<> decode_bytes(MutableByteSpan target);

 private:
  void read_instruction();
  void read_gap();
  void add_differences(MutableByteSpan bytes);

  SourceReader read_source_;
  ByteReader literals_;
  ByteReader literal_sizes_;
  ByteReader copy_sizes_;
  ByteReader seeks_;
  ByteReader gaps_;
  ByteReader differences_;
  DeltaInstruction remainder_;  ///< Of the current instruction.
  uint64_t gap_bytes_ = 0;      ///< Copied bytes before the next difference.
};

/// Applies a patch to a source in memory. A patch is the size of its target, followed by a delta.
Result<Bytes> apply_patch(ByteSpan patch, ByteSpan source);

}  // namespace rankcast
