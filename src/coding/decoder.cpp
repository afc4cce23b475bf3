#include "coding/decoder.hpp"

#include <cassert>

#include "coding/coefficients.hpp"
#include "coding/stripe_view.hpp"

namespace rankcast {

Decoder::Decoder(size_t size_bytes, PayloadMode mode)
    : size_bytes_(size_bytes), missing_slice_count_(sum_counts(get_full_ranks(size_bytes))), mode_(mode) {
  assert(size_bytes <= kGenerationBytes);
  std::ranges::transform(get_full_ranks(size_bytes), tableaus_.begin(),
                         [](Rank full_rank) { return StripeTableau(full_rank); });
}

bool Decoder::add_slice(StripeIndex stripe, CoefficientSeed seed, ByteSpan payload, uint16_t source_tag) {
  if (!can_accept_slice(stripe, payload)) {
    return false;
  }
  const bool is_segment = seed < kGenerationSize;
  StripeTableau& tableau = tableaus_[stripe];
  const auto slot = is_segment ? tableau.add_segment(seed) : tableau.add_combination(expand_seed(seed));
  if (!slot) {
    return false;
  }
  if (mode_ == PayloadMode::kIncluded) {
    store_payload({.seed = seed, .source_tag = source_tag, .stripe = stripe}, is_segment ? seed : *slot,
                  *slot, payload);
  }
  increment_rank(stripe);
  return true;
}

bool Decoder::add_slice(StripeIndex stripe, const Coefficients& coefficients, ByteSpan payload,
                        uint16_t source_tag) {
  if (!can_accept_slice(stripe, payload)) {
    return false;
  }
  const auto slot = tableaus_[stripe].add_combination(coefficients);
  if (!slot) {
    return false;
  }
  if (mode_ == PayloadMode::kIncluded) {
    explicit_coefficients_.push_back(coefficients);
    store_payload({.source_tag = source_tag, .stripe = stripe, .has_explicit_coefficients = true}, *slot,
                  *slot, payload);
  }
  increment_rank(stripe);
  return true;
}

void Decoder::remove_source(uint16_t source_tag) {
  assert(mode_ == PayloadMode::kIncluded);
  // Any completion of the received subspace reproduces the received slices.
  constexpr std::array<uint8_t, kSliceBytes> kZeroPayload{};
  for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
    for (CoefficientSeed segment = 0; segment < kGenerationSize; ++segment)
      add_slice(stripe, segment, kZeroPayload, source_tag);
  }
  const std::vector<StoredSlice> slices = list_slices(*finish_generation());
  *this = Decoder(size_bytes_);
  for (const StoredSlice& slice : slices) {
    if (slice.source_tag == source_tag) continue;
    add_slice(slice.stripe, slice.coefficients, slice.payload,
              static_cast<uint16_t>(slice.source_tag - (slice.source_tag > source_tag ? 1 : 0)));
  }
}

std::shared_ptr<const Generation> Decoder::finish_generation() {
  assert(is_complete());
  if (buffer_.get_bytes().size() > size_bytes_) {
    const ByteSpan padding = buffer_.get_bytes().subspan(size_bytes_);
    decoded_padding_.assign(padding.begin(), padding.end());
  }
  return std::make_shared<Generation>(size_bytes_, std::move(buffer_));
}

std::shared_ptr<const PartialGeneration> Decoder::make_partial_generation() const {
  return std::make_shared<PartialGeneration>(tableaus_, buffer_);
}

// Payloads are not kept, but every recorded slice is a slice of `decoded`.
std::vector<StoredSlice> Decoder::list_slices(const Generation& decoded) const {
  return encode_records(decoded, decoded_padding_);
}

std::vector<uint16_t> Decoder::find_corrupt_slices(const Generation& decoded,
                                                   const Generation& correct) const {
  const std::vector<StoredSlice> slices = list_slices(decoded);
  const std::vector<StoredSlice> correct_slices = encode_records(correct, {});
  std::vector<uint16_t> source_tags;
  for (size_t index = 0; index < slices.size(); ++index) {
    if (slices[index].payload != correct_slices[index].payload) {
      source_tags.push_back(slices[index].source_tag);
    }
  }
  return source_tags;
}

std::vector<StoredSlice> Decoder::encode_records(const Generation& generation, ByteSpan padding) const {
  if (records_.empty()) {
    return {};
  }
  assert(generation.get_bytes().size() == size_bytes_);
  const CodingBuffer buffer(get_padded_size(size_bytes_));
  std::ranges::copy(generation.get_bytes(), buffer.get_bytes().begin());
  const MutableByteSpan buffer_padding = buffer.get_bytes().subspan(size_bytes_);
  std::ranges::fill(buffer_padding, 0);
  std::ranges::copy(padding, buffer_padding.begin());

  std::vector<StoredSlice> slices;
  slices.reserve(records_.size());
  auto next_coefficients = explicit_coefficients_.begin();
  for (const SliceRecord& record : records_) {
    const Coefficients row =
        record.has_explicit_coefficients ? *next_coefficients++ : expand_seed(record.seed);
    slices.push_back({record.stripe, record.source_tag, row});
    StripeView(buffer.get_bytes(), record.stripe)
        .combine_slots({&row, 1}, std::array{slices.back().payload.data()});
  }
  return slices;
}

bool Decoder::can_accept_slice(StripeIndex stripe, ByteSpan payload) const {
  return stripe < kStripeCount && !tableaus_[stripe].is_complete() &&
         (mode_ == PayloadMode::kOmitted || payload.size() == kSliceBytes);
}

void Decoder::store_payload(const SliceRecord& record, size_t slot, size_t displacement_slot,
                            ByteSpan payload) {
  if (records_.empty()) {
    buffer_ = CodingBuffer(get_padded_size(size_bytes_));
    records_.reserve(missing_slice_count_);
  }
  records_.push_back(record);
  const StripeView view(buffer_.get_bytes(), record.stripe);
  if (displacement_slot != slot) {
    std::copy_n(view.get_slot(slot), view.get_width(), view.get_slot(displacement_slot));
  }
  // Segments arrive in order. A store that misses the CPU cache delays the following packet's loads.
  const size_t next_slot = slot + 2;
  if (next_slot * kSegmentBytes < size_bytes_) view.prefetch_slot(next_slot);
  std::copy_n(payload.data(), view.get_width(), view.get_slot(slot));
}

void Decoder::increment_rank(StripeIndex stripe) {
  ++ranks_[stripe];
  --missing_slice_count_;
  if (tableaus_[stripe].is_complete()) {
    if (mode_ == PayloadMode::kIncluded) {
      solve_stripe(stripe);
    }
    tableaus_[stripe].mark_solved();
  }
}

void Decoder::solve_stripe(StripeIndex stripe) {
  struct alignas(64) SolvedSlot {
    std::array<uint8_t, kSliceBytes> bytes;
  };
  std::array<SolvedSlot, kGenerationSize> solved_slots;
  std::array<uint8_t*, kGenerationSize> outputs{};
  std::ranges::transform(solved_slots, outputs.begin(), [](SolvedSlot& slot) { return slot.bytes.data(); });

  const StripeView view(buffer_.get_bytes(), stripe);
  view.combine_slots(tableaus_[stripe].get_rows(), outputs);
  size_t row = 0;
  for_each_bit(tableaus_[stripe].get_coded_slots(),
               [&](size_t slot) { std::copy_n(outputs[row++], view.get_width(), view.get_slot(slot)); });
}

}  // namespace rankcast
