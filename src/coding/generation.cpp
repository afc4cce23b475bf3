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
  static_assert(sizeof(ChecksumTable) <= CodingBuffer::kMetadataBytes);
  if (void* metadata = buffer_.find_metadata()) checksums_ = new (metadata) ChecksumTable{};
}

std::span<CachedChecksum> Generation::get_cached_checksums(StripeIndex stripe) const {
  if (checksums_ == nullptr) return {};
  return (*checksums_)[stripe];
}

void Generation::encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const {
  if (bytes_.empty() || outputs.empty()) {
    return;
  }
  assert(ranks_[stripe] > 0);
  const StripeView view(buffer_.get_bytes(), stripe);
  CombinationBatch batch(view);
  for (const SliceOutput& output : outputs) {
    if (output.seed < ranks_[stripe]) {
      uint8_t* padding = std::copy_n(view.get_slot(output.seed), view.get_width(), output.payload);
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
    if (checksums_ != nullptr) __builtin_prefetch(&(*checksums_)[stripe][seed]);
  }
}

}  // namespace rankcast
