#include "bench/router/pattern_catalog.hpp"

#include "coding/coefficients.hpp"
#include "coding/stripe_view.hpp"

namespace rankcast {
namespace {

constexpr size_t kUnitOffsetBytes = 16;

/// The coding kernels read and write whole vector registers.
constexpr size_t kVectorPaddingBytes = 64;

}  // namespace

PatternCatalog::PatternCatalog(std::vector<std::shared_ptr<const Manifest>> manifests,
                               std::vector<std::string> names, Bytes pattern)
    : manifests_(std::move(manifests)),
      names_(std::move(names)),
      pattern_(std::move(pattern)),
      unit_bytes_(std::min<size_t>(manifests_.at(0)->size_bytes, kGenerationBytes)),
      units_per_content_(std::max<size_t>(manifests_[0]->size_bytes / kGenerationBytes, 1)) {
  const auto has_other_size = [this](const auto& manifest) {
    return manifest->size_bytes != unit_bytes_ * units_per_content_;
  };
  if (unit_bytes_ == 0 || unit_bytes_ % kSegmentBytes != 0 || std::ranges::any_of(manifests_, has_other_size))
    throw std::runtime_error("the contents must have one size, in whole generations or a few whole segments");
  if (pattern_.size() < (kUnitOffsetBytes * (get_unit_count() - 1)) + unit_bytes_)
    throw std::runtime_error(fmt::format("--pattern-file is too short for {} generations", get_unit_count()));
  pattern_.resize(pattern_.size() + kVectorPaddingBytes);
}

std::optional<size_t> PatternCatalog::verify_slice(size_t unit_index, const ReceivedSlice& slice) const {
  const StripeView view(MutableByteSpan(pattern_).subspan(unit_index * kUnitOffsetBytes, unit_bytes_),
                        slice.stripe);
  std::array<uint8_t, kSliceBytes + kVectorPaddingBytes> combination;
  const uint8_t* expected_bytes = combination.data();
  if (slice.coefficients.empty() && slice.seed < unit_bytes_ / kSegmentBytes) {
    expected_bytes = view.get_slot(slice.seed);
  } else {
    Coefficients coefficients = expand_seed(slice.seed);
    std::ranges::copy(slice.coefficients, coefficients.begin());
    view.combine_slots(std::span(&coefficients, 1), std::array{combination.data()});
  }
  if (std::memcmp(expected_bytes, slice.payload.data(), view.get_width()) != 0) return std::nullopt;
  return view.get_width();
}

}  // namespace rankcast
