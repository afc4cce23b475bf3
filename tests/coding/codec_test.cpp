#include <gmock/gmock.h>

#include "coding/coefficients.hpp"
#include "coding/error_locator.hpp"
#include "tests/coding/reference_codec.hpp"

namespace rankcast {
namespace {

struct Slice {
  StripeIndex stripe = 0;
  std::optional<CoefficientSeed> seed;
  Coefficients coefficients{};
  Bytes payload = Bytes(kSliceBytes, 0xEE);
};

bool add_slice(Decoder& decoder, const Slice& slice, uint16_t source_tag = 0) {
  return slice.seed ? decoder.add_slice(slice.stripe, *slice.seed, slice.payload, source_tag)
                    : decoder.add_slice(slice.stripe, slice.coefficients, slice.payload, source_tag);
}

std::vector<Slice> encode_slices(const SliceSource& source, StripeIndex stripe,
                                 const std::vector<CoefficientSeed>& seeds) {
  std::vector<Slice> slices(seeds.size(), Slice{.stripe = stripe});
  std::vector<SliceOutput> outputs(seeds.size());
  for (size_t index = 0; index < seeds.size(); ++index) {
    outputs[index] = {seeds[index], slices[index].payload.data(), slices[index].coefficients.data()};
  }
  source.encode_slices(stripe, outputs);
  return slices;
}

/// The parameter is the size of the generation and the seed of the test.
class CodecTest : public testing::TestWithParam<size_t> {
 protected:
  StripeIndex sample_stripe() {
    const size_t stripe_count = std::min(kStripeCount, (content_.size() + kSliceBytes - 1) / kSliceBytes);
    return static_cast<StripeIndex>(random_.sample_below(stripe_count));
  }

  /// Mixes segments, seeded combinations and sparse explicit combinations, which are often dependent.
  Slice sample_slice(double segment_probability) {
    Slice slice{.stripe = sample_stripe()};
    if (random_.sample_uniform() < segment_probability) {
      slice.seed = random_.sample_below(kGenerationSize);
    } else if (random_.sample_below(2) == 0) {
      slice.seed = static_cast<CoefficientSeed>(random_());
    }
    if (slice.seed) {
      slice.coefficients = expand_seed(*slice.seed);
    } else {
      slice.coefficients[random_.sample_below(kGenerationSize)] = static_cast<uint8_t>(random_());
      slice.coefficients[random_.sample_below(kGenerationSize)] = static_cast<uint8_t>(random_());
    }
    slice.payload = reference::encode_slice(content_, slice.stripe, slice.coefficients);
    return slice;
  }

  /// Returns `count` out of 224 consecutive seeds.
  std::vector<CoefficientSeed> sample_recoding_seeds(size_t count) {
    std::vector<CoefficientSeed> seeds(224);
    const uint64_t block_start = random_.sample_below(1000) << 16;
    std::iota(seeds.begin(), seeds.end(), block_start + random_.sample_below(65'000));
    std::ranges::shuffle(seeds, random_);
    seeds.resize(count);
    return seeds;
  }

  Random random_{GetParam()};
  Bytes content_ = reference::make_random_bytes(GetParam(), random_);
};

TEST_P(CodecTest, EncoderMatchesReference) {
  const auto generation = Generation::copy_from(content_);
  for (StripeIndex stripe = 0; stripe < kStripeCount && generation->get_ranks()[stripe] > 0; ++stripe) {
    std::vector<CoefficientSeed> seeds(70);
    std::iota(seeds.begin(), seeds.end(), 0);
    std::ranges::shuffle(seeds, random_);
    const auto slices = encode_slices(*generation, stripe, seeds);
    for (size_t index = 0; index < seeds.size(); ++index) {
      ASSERT_EQ(slices[index].payload, reference::encode_slice(content_, stripe, expand_seed(seeds[index])));
    }
  }
}

TEST_P(CodecTest, DecoderAgreesWithReferenceOnInnovationAndRestoresContent) {
  for (const double segment_probability : {0.0, 0.5, 0.95, 1.0}) {
    Decoder decoder(content_.size());
    Decoder decoder_without_payload(content_.size(), PayloadMode::kOmitted);
    std::vector trackers(kStripeCount, reference::RankTracker(get_full_ranks(content_.size())[0]));
    while (!decoder.is_complete()) {
      const Slice slice = sample_slice(segment_probability);
      const bool is_innovative = trackers[slice.stripe].add_row(slice.coefficients);
      ASSERT_EQ(add_slice(decoder, slice), is_innovative);
      ASSERT_EQ(add_slice(decoder_without_payload, slice), is_innovative);
    }
    EXPECT_EQ(decoder.get_ranks(), get_full_ranks(content_.size()));
    EXPECT_TRUE(std::ranges::equal(decoder.finish_generation()->get_bytes(), content_));
    EXPECT_EQ(decoder_without_payload.finish_generation()->get_size(), content_.size());
  }
}

TEST_P(CodecTest, RecodedSlicesAreCorrectAndSpanTheReceivedSubspace) {
  Decoder relay(content_.size());
  while (!relay.is_complete()) {
    for (size_t count = 1 + (sum_counts(get_full_ranks(content_.size())) / 3); count > 0; --count) {
      add_slice(relay, sample_slice(0.5));
    }
    const auto partial = relay.make_partial_generation();
    Decoder receiver(content_.size());
    for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
      const auto seeds = sample_recoding_seeds(partial->get_ranks()[stripe]);
      for (const Slice& slice : encode_slices(*partial, stripe, seeds)) {
        ASSERT_EQ(slice.payload, reference::encode_slice(content_, stripe, slice.coefficients));
        ASSERT_TRUE(add_slice(receiver, slice));
        ASSERT_FALSE(add_slice(relay, slice));
      }
    }
    ASSERT_EQ(receiver.get_ranks(), relay.get_ranks());
  }
}

TEST(RecodingTest, TwoSeedRangesThatSelectTheSameRowsAreIndependent) {
  constexpr CoefficientSeed kRank = 16;
  Decoder relay(kGenerationBytes, PayloadMode::kOmitted);
  for (CoefficientSeed seed = 0; seed < kRank; ++seed) relay.add_slice(0, seed, {}, 0);
  Decoder receiver(kGenerationBytes, PayloadMode::kOmitted);
  for (CoefficientSeed index = 0; index < kRank; ++index) {
    Coefficients coefficients{};
    const SliceOutput output{.seed = (index / 2) + (index % 2 * 224'000),
                             .coefficients = coefficients.data()};
    relay.make_partial_generation()->encode_slices(0, {&output, 1});
    EXPECT_TRUE(receiver.add_slice(0, coefficients, {}, 0)) << index;
  }
}

TEST_P(CodecTest, FindsExactlyTheCorruptSlices) {
  for (const double corruption_probability : {0.0, 0.02, 0.3, 1.0}) {
    Decoder decoder(content_.size());
    std::vector<uint16_t> expected_tags;
    for (uint16_t tag = 0; !decoder.is_complete(); ++tag) {
      Slice slice = sample_slice(0.5);
      const bool is_corrupt = random_.sample_uniform() < corruption_probability;
      const size_t remaining_bytes = std::min(content_.size(), kSegmentBytes) - (slice.stripe * kSliceBytes);
      slice.payload[random_.sample_below(std::min(kSliceBytes, remaining_bytes))] ^= is_corrupt ? 0x40 : 0;
      if (add_slice(decoder, slice, tag) && is_corrupt) {
        expected_tags.push_back(tag);
      }
    }
    const auto decoded = decoder.finish_generation();
    EXPECT_EQ(decoder.find_corrupt_slices(*decoded, *Generation::copy_from(content_)), expected_tags);
  }
}

TEST_P(CodecTest, ErrorLocatorRemovesWrongSlicesAndWrongCheckSlices) {
  for (const size_t error_interval : {5, 40}) {
    size_t slice_count = 0;
    const auto corrupt_slice = [&](Slice slice) {
      if (slice_count++ % error_interval == 0)
        slice.payload = reference::make_random_bytes(kSliceBytes, random_);
      return slice;
    };
    Decoder decoder(content_.size());
    while (!decoder.is_complete()) add_slice(decoder, corrupt_slice(sample_slice(0.5)));
    ErrorLocator locator(content_.size(), decoder.list_slices(*decoder.finish_generation()));
    const auto source = Generation::copy_from(content_);
    for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
      for (CoefficientSeed seed = 100; locator.get_ranks()[stripe] < source->get_ranks()[stripe]; ++seed) {
        const Slice slice = corrupt_slice(encode_slices(*source, stripe, {seed})[0]);
        ASSERT_TRUE(locator.add_slice(stripe, expand_seed(seed), slice.payload, 0));
      }
    }
    EXPECT_TRUE(std::ranges::equal(locator.make_decoder().finish_generation()->get_bytes(), content_));
  }
}

TEST_P(CodecTest, RemovingASourceKeepsOnlyTheSlicesOfTheOthers) {
  const size_t full_rank = sum_counts(get_full_ranks(content_.size()));
  for (const size_t slice_count : {full_rank / 3, full_rank - 1, 2 * full_rank}) {
    Decoder decoder(content_.size());
    size_t correct_count = 0;
    for (size_t index = 0; index < slice_count; ++index) {
      const auto tag = static_cast<uint16_t>(index % 3);
      Slice slice = sample_slice(0.5);
      if (tag == 1) slice.payload = reference::make_random_bytes(kSliceBytes, random_);
      if (add_slice(decoder, slice, tag) && tag != 1) ++correct_count;
    }
    decoder.remove_source(1);
    EXPECT_EQ(sum_counts(decoder.get_ranks()), correct_count);
    while (!decoder.is_complete()) add_slice(decoder, sample_slice(0.5));
    const auto decoded = decoder.finish_generation();
    EXPECT_TRUE(std::ranges::equal(decoded->get_bytes(), content_));
    for (const StoredSlice& slice : decoder.list_slices(*decoded)) EXPECT_LE(slice.source_tag, 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, CodecTest,
                         testing::Values(1, 31, 1170, 1171, 1172, 7027, 8191, 8192, 8193, 20'000, 100'001,
                                         253'953, 262'143, 262'144));

TEST(CoefficientsTest, SeedExpansionMatchesTestVectors) {
  EXPECT_EQ(expand_seed(2), (Coefficients{0, 0, 1}));
  // 6457827717110365317, the first output of SplitMix64 for this state, is 0x599ED017FB08FC85.
  EXPECT_THAT(format_hex(expand_seed(1'234'567)), testing::StartsWith("85fc08fb17d09e59"));
  for (CoefficientSeed seed = kGenerationSize; seed < 1000; ++seed) {
    ASSERT_THAT(expand_seed(seed), testing::Each(testing::Ne(0)));
  }
}

TEST(ErrorLocatorTest, AcceptsALimitedNumberOfWellFormedSlices) {
  Random random(1);
  ErrorLocator locator(100, std::array{StoredSlice{.coefficients = {1}}});
  EXPECT_FALSE(locator.add_slice(0, {1}, Bytes(100), 0));
  EXPECT_FALSE(locator.add_slice(1, {1}, Bytes(kSliceBytes), 0));
  EXPECT_FALSE(locator.add_slice(kStripeCount, {1}, Bytes(kSliceBytes), 0));
  size_t slice_count = 0;
  while (locator.add_slice(0, {1}, reference::make_random_bytes(kSliceBytes, random), 0)) ++slice_count;
  EXPECT_EQ(slice_count, ErrorLocator::kMaxInitialCheckSlices);
  EXPECT_TRUE(locator.make_decoder().is_complete());
}

TEST(DecoderTest, EmptyGenerationIsComplete) {
  Decoder decoder(0);
  ASSERT_TRUE(decoder.is_complete());
  EXPECT_TRUE(decoder.finish_generation()->get_bytes().empty());
}

TEST(DecoderTest, IgnoresMalformedSlices) {
  Decoder decoder(100);
  const Bytes payload(kSliceBytes);
  EXPECT_FALSE(decoder.add_slice(1, 0, payload, 0));
  EXPECT_FALSE(decoder.add_slice(kStripeCount, 0, payload, 0));
  EXPECT_FALSE(decoder.add_slice(0, 1, payload, 0));
  EXPECT_FALSE(decoder.add_slice(0, Coefficients{}, payload, 0));
  EXPECT_FALSE(decoder.add_slice(0, 0, ByteSpan(payload).first(100), 0));
  EXPECT_EQ(decoder.get_ranks(), StripeCounts{});
}

TEST(DecoderTest, CorruptPaddingDoesNotPropagateToEncodedSlices) {
  const Bytes content(kSegmentBytes + 1, 7);
  Decoder decoder(content.size());
  for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
    decoder.add_slice(stripe, 0, reference::encode_slice(content, stripe, expand_seed(0)), 0);
    decoder.add_slice(stripe, 1, Bytes(kSliceBytes, 7), 0);
  }
  const auto generation = decoder.finish_generation();
  ASSERT_TRUE(std::ranges::equal(generation->get_bytes(), content));
  EXPECT_EQ(encode_slices(*generation, 3, {99})[0].payload,
            reference::encode_slice(content, 3, expand_seed(99)));
}

}  // namespace
}  // namespace rankcast
