#include "testbed/workload/corrupting_source.hpp"

#include "base/random.hpp"

namespace rankcast::testbed {
namespace {

class CorruptingSource final : public SliceSource {
 public:
  CorruptingSource(std::shared_ptr<const SliceSource> source, CorruptionControl& control)
      : source_(std::move(source)), control_(&control) {}

  [[nodiscard]] bool is_verified() const override { return source_->is_verified(); }
  [[nodiscard]] StripeCounts get_ranks() const override { return source_->get_ranks(); }

  void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const override {
    source_->encode_slices(stripe, outputs);
    const double probability = control_->probability;
    if (probability <= 0) return;
    Random random(control_->next_seed++);
    for (const SliceOutput& output : outputs) {
      if (random.sample_uniform() >= probability) continue;
      const size_t offset = random.sample_below(kSliceBytes);
      output.payload[offset] ^= static_cast<uint8_t>(1 + random.sample_below(UINT8_MAX));
    }
  }

 private:
  std::shared_ptr<const SliceSource> source_;
  CorruptionControl* control_;
};

}  // namespace

std::shared_ptr<const SliceSource> make_corrupting_source(std::shared_ptr<const SliceSource> source,
                                                          CorruptionControl& control) {
  return std::make_shared<CorruptingSource>(std::move(source), control);
}

}  // namespace rankcast::testbed
