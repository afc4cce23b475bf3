#include "tree/delta_codec.hpp"

#include <utility>

#include "tree/frame.hpp"

namespace rankcast {
namespace {

uint64_t encode_zigzag(uint64_t difference) { return (difference << 1) ^ (0 - (difference >> 63)); }
uint64_t decode_zigzag(uint64_t value) { return (value >> 1) ^ (0 - (value & 1)); }

}  // namespace

void DeltaEncoder::add_literals(ByteSpan target) {
  literals_.insert(literals_.end(), target.begin(), target.end());
  pending_literal_bytes_ += target.size();
}

void DeltaEncoder::add_instruction(ByteRange source) {
  if (pending_literal_bytes_ == 0 && !instructions_.empty() &&
      instructions_.back().source.get_end() == source.offset) {
    instructions_.back().source.size_bytes += source.size_bytes;
  } else {
    instructions_.push_back({std::exchange(pending_literal_bytes_, 0), source});
  }
}

void DeltaEncoder::add_exact_copy(ByteRange source) {
  add_instruction(source);
  pending_gap_bytes_ += source.size_bytes;
}

void DeltaEncoder::add_approximate_copy(uint64_t source_offset, ByteSpan source, ByteSpan target) {
  add_instruction({source_offset, source.size()});
  for (size_t index = 0; index < source.size(); ++index) {
    if (source[index] == target[index]) {
      ++pending_gap_bytes_;
    } else {
      ByteWriter(gaps_).write_varint(std::exchange(pending_gap_bytes_, 0));
      differences_.push_back(static_cast<uint8_t>(target[index] - source[index]));
    }
  }
}

Bytes DeltaEncoder::encode_delta() const {
  Bytes literal_sizes;
  Bytes copy_sizes;
  Bytes seeks;
  uint64_t source_end = 0;
  for (const auto& [literal_bytes, source] : instructions_) {
    ByteWriter(literal_sizes).write_varint(literal_bytes);
    ByteWriter(copy_sizes).write_varint(source.size_bytes);
    ByteWriter(seeks).write_varint(encode_zigzag(source.offset - source_end - literal_bytes));
    source_end = source.get_end();
  }
  Bytes delta;
  ByteWriter writer(delta);
  for (const ByteSpan column :
       std::initializer_list<ByteSpan>{literal_sizes, copy_sizes, seeks, gaps_, differences_}) {
    writer.write_sized_bytes(column);
  }
  writer.write_bytes(literals_);
  return delta;
}

DeltaDecoder::DeltaDecoder(ByteSpan delta, SourceReader read_source)
    : read_source_(std::move(read_source)),
      literals_(delta),
      literal_sizes_(literals_.read_sized_bytes()),
      copy_sizes_(literals_.read_sized_bytes()),
      seeks_(literals_.read_sized_bytes()),
      gaps_(literals_.read_sized_bytes()),
      differences_(literals_.read_sized_bytes()) {
  read_gap();
}

void DeltaDecoder::read_instruction() {
  if (copy_sizes_.get_remaining_size() == 0) {
    remainder_ = {.literal_bytes = literals_.get_remaining_size()};
    return;
  }
  remainder_.literal_bytes = literal_sizes_.read_varint(literals_.get_remaining_size());
  remainder_.source.size_bytes = copy_sizes_.read_varint(kMaxContentBytes);
  remainder_.source.offset += remainder_.literal_bytes + decode_zigzag(seeks_.read_varint());
}

void DeltaDecoder::read_gap() {
  gap_bytes_ = gaps_.get_remaining_size() > 0 ? gaps_.read_varint() : std::numeric_limits<uint64_t>::max();
}

void DeltaDecoder::add_differences(MutableByteSpan bytes) {
  while (gap_bytes_ < bytes.size()) {
    bytes[gap_bytes_] += differences_.read_integer<uint8_t>();
    bytes = bytes.subspan(gap_bytes_ + 1);
    read_gap();
  }
  gap_bytes_ -= bytes.size();
}

Result<> DeltaDecoder::decode_bytes(MutableByteSpan target) {
  while (!target.empty()) {
    if (remainder_.literal_bytes + remainder_.source.size_bytes == 0) read_instruction();
    const ByteSpan literals =
        literals_.read_bytes(std::min<uint64_t>(remainder_.literal_bytes, target.size()));
    std::ranges::copy(literals, target.begin());
    remainder_.literal_bytes -= literals.size();
    target = target.subspan(literals.size());

    const MutableByteSpan copy =
        target.first(std::min<uint64_t>(remainder_.source.size_bytes, target.size()));
    if (literals.empty() && copy.empty()) return make_format_error("delta");
    if (!copy.empty()) RANKCAST_RETURN_IF_ERROR(read_source_(remainder_.source.offset, copy));
    add_differences(copy);
    remainder_.source.offset += copy.size();
    remainder_.source.size_bytes -= copy.size();
    target = target.subspan(copy.size());
  }
  return {};
}

Result<Bytes> apply_patch(ByteSpan patch, ByteSpan source) {
  ByteReader reader(patch);
  Bytes target(reader.read_varint(kMaxFrameBytes));
  DeltaDecoder decoder(reader.read_remainder(),
                       [&](uint64_t offset, MutableByteSpan destination) -> Result<> {
                         if (offset > source.size() || destination.size() > source.size() - offset)
                           return make_format_error("patch");
                         std::copy_n(source.begin() + offset, destination.size(), destination.begin());
                         return {};
                       });
  RANKCAST_RETURN_IF_ERROR(decoder.decode_bytes(target));
  return target;
}

}  // namespace rankcast
