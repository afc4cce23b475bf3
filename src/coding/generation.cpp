#include "coding/generation.hpp"

#include <cassert>

#include "coding/coefficients.hpp"
#include "coding/stripe_view.hpp"

namespace rankcast {

std::shared_ptr<Generation> Generation::allocate(size_t size_bytes, PayloadMode mode) {
  return std::make_shared<Generation>(size_bytes, mode == PayloadMode::kIncluded
                                                      ? CodingBuffer(get_padded_size(size_bytes))
                                                      : CodingBuffer());
}

std::shared_ptr<Generation> Generation::copy_from(ByteSpan bytes) {
  auto generation = allocate(bytes.size());
  std::ranges::copy(bytes, generation->get_mutable_bytes().begin());
  return generation;
}

Generation::Generation(size_t size_bytes, CodingBuffer buffer)
    : size_bytes_(size_bytes),
      ranks_(get_full_ranks(size_bytes)),
      buffer_(std::move(buffer)),
      bytes_(buffer_.get_bytes().first(std::min(size_bytes, buffer_.get_bytes().size()))) {
  assert(size_bytes <= kGenerationBytes);
  std::ranges::fill(buffer_.get_bytes().subspan(bytes_.size()), 0);
}

void Generation::store_shared_pieces(SharedPieces pieces) {
  shared_buffer_ = CodingBuffer(pieces.count * kSegmentBytes);
  std::vector<Coefficients> matrix(pieces.count);
  std::vector<uint8_t*> outputs(pieces.count);
  for (size_t index = 0; index < pieces.count; ++index) {
    matrix[index] = expand_seed(pieces.first_seed + index);
    outputs[index] = &shared_buffer_.get_bytes()[index * kSegmentBytes];
  }
  std::array<const uint8_t*, kGenerationSize> segments{};
  for (size_t index = 0; index < kGenerationSize; ++index) segments[index] = &bytes_[index * kSegmentBytes];
  get_coding_kernel().multiply_matrix({matrix, segments, outputs, kSegmentBytes});
  shared_pieces_ = pieces;
}

void Generation::encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const {
  if (bytes_.empty() || outputs.empty()) {
    return;
  }
  assert(ranks_[stripe] > 0);
  const StripeView view(buffer_.get_bytes(), stripe);
  SliceBatch batch(view);
  for (const SliceOutput& output : outputs) {
    const size_t piece = output.seed - shared_pieces_.first_seed;
    if (output.seed < ranks_[stripe] || piece < shared_pieces_.count) {
      const uint8_t* slot = output.seed < ranks_[stripe]
                                ? view.get_slot(output.seed)
                                : StripeView(shared_buffer_.get_bytes(), stripe).get_slot(piece);
      uint8_t* padding = std::copy_n(slot, view.get_width(), output.payload);
      std::fill(padding, output.payload + kSliceBytes, 0);
    } else {
      batch.add_slice(expand_seed(output.seed), output.payload);
    }
  }
  batch.flush_slices();
}

void Generation::prefetch_slice(StripeIndex stripe, CoefficientSeed seed) const {
  if (!bytes_.empty() && seed < ranks_[stripe]) {
    StripeView(buffer_.get_bytes(), stripe).prefetch_slot(seed);
  } else if (const size_t piece = seed - shared_pieces_.first_seed; piece < shared_pieces_.count) {
    StripeView(shared_buffer_.get_bytes(), stripe).prefetch_slot(piece);
  }
}

}  // namespace rankcast
