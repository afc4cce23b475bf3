#include "tree/delta_codec.hpp"

#include <utility>

#include "tree/frame.hpp"

namespace rankcast {
namespace {

uint64_t encode_zigzag(uint64_t difference) { return (difference << 1) ^ (0 - (difference >> 63)); }
uint64_t decode_zigzag(uint64_t value) { return (value >> 1) ^ (0 - (value & 1)); }

/// Like ByteReader::read_varint(). It is inline for the gaps below 128, which are most of a program's delta.
uint64_t read_gap(ByteReader& gaps) {
  ByteReader remainder = gaps;
  const auto byte = remainder.read_integer<uint8_t>();
  if (byte > INT8_MAX) return gaps.read_varint();
  gaps = remainder;
  return byte;
}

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

void DeltaEncoder::add_changed_byte(uint64_t source_offset, uint8_t difference) {
  add_instruction({source_offset, 1});
  ByteWriter(gaps_).write_varint(std::exchange(pending_gap_bytes_, 0));
  differences_.push_back(difference);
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

Result<DeltaTable> DeltaTable::parse(ByteSpan delta, uint64_t source_bytes, uint64_t target_bytes) {
  if (target_bytes > kMaxFrameBytes) return make_format_error("delta");
  ByteReader reader(delta);
  ByteReader literal_sizes(reader.read_sized_bytes());
  ByteReader copy_sizes(reader.read_sized_bytes());
  ByteReader seeks(reader.read_sized_bytes());
  ByteReader gaps(reader.read_sized_bytes());
  DeltaTable table;
  table.differences_ = reader.read_sized_bytes();
  table.literals_ = reader.read_remainder();
  uint64_t target_end = 0;
  const auto add_run = [&](uint64_t size_bytes, uint64_t offset, bool is_literal) {
    if (size_bytes > 0) table.runs_.push_back({{target_end, size_bytes}, offset, is_literal});
    target_end += size_bytes;
    return offset + size_bytes;
  };
  uint64_t literal_end = 0;
  uint64_t source_end = 0;
  while (copy_sizes.get_remaining_size() > 0) {
    const uint64_t literal_bytes = literal_sizes.read_varint(table.literals_.size() - literal_end);
    literal_end = add_run(literal_bytes, literal_end, true);
    const uint64_t offset = source_end + literal_bytes + decode_zigzag(seeks.read_varint());
    if (offset > source_bytes || target_end > target_bytes) return make_format_error("delta");
    source_end = add_run(copy_sizes.read_varint(source_bytes - offset), offset, false);
  }
  add_run(table.literals_.size() - literal_end, literal_end, true);
  if (target_end != target_bytes) return make_format_error("delta");
  table.locate_differences(gaps);
  if (!reader.is_valid() || !literal_sizes.is_complete() || !copy_sizes.is_complete() ||
      !seeks.is_complete() || !gaps.is_complete()) {
    return make_format_error("delta");
  }
  return table;
}

void DeltaTable::locate_differences(ByteReader& gaps) {
  difference_offsets_.resize(differences_.size());
  auto next_run = runs_.begin();
  ByteRange remainder;  // Of the current copy.
  for (uint32_t& offset : difference_offsets_) {
    uint64_t gap_bytes = read_gap(gaps);
    while (gap_bytes >= remainder.size_bytes) {
      gap_bytes -= remainder.size_bytes;
      next_run = std::ranges::find(next_run, runs_.end(), false, &Run::is_literal);
      if (next_run == runs_.end()) {
        gaps.set_invalid();
        return;
      }
      remainder = next_run++->range;
    }
    offset = remainder.offset + gap_bytes;
    remainder = {offset + 1, remainder.size_bytes - gap_bytes - 1};
  }
}

template <class Visitor>
void DeltaTable::visit_runs(ByteRange target_range, const Visitor& visit) const {
  auto run = std::ranges::upper_bound(runs_, target_range.offset, {},
                                      [](const Run& other) { return other.range.get_end(); });
  for (; run != runs_.end() && run->range.offset < target_range.get_end(); ++run) {
    const ByteRange range = intersect_ranges(run->range, target_range);
    visit(Run{range, run->offset + range.offset - run->range.offset, run->is_literal});
  }
}

size_t DeltaTable::find_difference(uint64_t target_offset) const {
  return std::ranges::lower_bound(difference_offsets_, target_offset) - difference_offsets_.begin();
}

void DeltaTable::add_target(uint64_t target_offset, MutableByteSpan destination,
                            const CopyHandler& handle_copy) const {
  visit_runs({target_offset, destination.size()}, [&](const Run& run) {
    const MutableByteSpan part = destination.subspan(run.range.offset - target_offset, run.range.size_bytes);
    run.is_literal ? add_byte_values(literals_.subspan(run.offset, part.size()), part)
                   : handle_copy(run.offset, part);
  });
  const size_t end_index = find_difference(target_offset + destination.size());
  for (size_t index = find_difference(target_offset); index < end_index; ++index)
    destination[difference_offsets_[index] - target_offset] += differences_[index];
}

Bytes DeltaTable::encode_part(ByteRange target_range) const {
  DeltaEncoder encoder;
  size_t index = find_difference(target_range.offset);
  visit_runs(target_range, [&](const Run& run) {
    if (run.is_literal) {
      encoder.add_literals(literals_.subspan(run.offset, run.range.size_bytes));
      return;
    }
    uint64_t source_offset = run.offset;
    for (; index < differences_.size() && difference_offsets_[index] < run.range.get_end(); ++index) {
      const uint64_t changed_offset = run.offset + difference_offsets_[index] - run.range.offset;
      encoder.add_exact_copy({source_offset, changed_offset - source_offset});
      encoder.add_changed_byte(changed_offset, differences_[index]);
      source_offset = changed_offset + 1;
    }
    encoder.add_exact_copy({source_offset, run.offset + run.range.size_bytes - source_offset});
  });
  return encoder.encode_delta();
}

void add_byte_values(ByteSpan source, MutableByteSpan destination) {
  std::transform(source.begin(), source.end(), destination.begin(), destination.begin(), std::plus());
}

Result<Bytes> apply_patch(ByteSpan patch, ByteSpan source) {
  ByteReader reader(patch);
  const uint64_t target_bytes = reader.read_varint();
  return DeltaTable::parse(reader.read_remainder(), source.size(), target_bytes)
      .map([&](const DeltaTable& table) {
        Bytes target(target_bytes);
        table.add_target(0, target, [&](uint64_t offset, MutableByteSpan destination) {
          add_byte_values(source.subspan(offset, destination.size()), destination);
        });
        return target;
      });
}

}  // namespace rankcast
