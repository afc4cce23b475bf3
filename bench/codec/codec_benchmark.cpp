// Throughput of the encoder and the decoder on one core. RANKCAST_CODING_KERNEL selects the kernel.
#include <fmt/core.h>

#include "base/random.hpp"
#include "bench/cpu_rate.hpp"
#include "coding/decoder.hpp"
#include "coding/kernel.hpp"

namespace rankcast {
namespace {

constexpr size_t kUncachedGenerationCount = 2048;

struct Slice {
  StripeIndex stripe = 0;
  CoefficientSeed seed = 0;
  std::array<uint8_t, kSliceBytes> payload{};
};

std::shared_ptr<const Generation> make_random_generation(Random& random) {
  auto generation = Generation::allocate(kGenerationBytes);
  std::ranges::generate(generation->get_mutable_bytes(), [&] { return static_cast<uint8_t>(random()); });
  return generation;
}

CoefficientSeed sample_dense_seed(Random& random) {
  return static_cast<CoefficientSeed>(random() | kGenerationSize);
}

double measure_encoder(std::span<const std::shared_ptr<const Generation>> generations, size_t batch_size) {
  Random random(2);
  std::vector<Slice> slices(batch_size);
  std::vector<SliceOutput> outputs(batch_size);
  return measure_gbps_per_core([&] {
    for (size_t index = 0; index < batch_size; ++index) {
      outputs[index] = {.seed = sample_dense_seed(random), .payload = slices[index].payload.data()};
    }
    const auto stripe = static_cast<StripeIndex>(random.sample_below(kStripeCount));
    generations[random.sample_below(generations.size())]->encode_slices(stripe, outputs);
    return batch_size * kSliceBytes;
  });
}

/// Returns the source segments that survive `loss_rate`, then enough random combinations to decode.
std::vector<Slice> make_received_slices(const Generation& generation, double loss_rate, Random& random) {
  std::vector<Slice> slices;
  Decoder decoder(kGenerationBytes, PayloadMode::kOmitted);
  for (CoefficientSeed segment = 0; !decoder.is_complete(); ++segment) {
    for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
      const bool is_repair = segment >= kGenerationSize;
      Slice slice{.stripe = stripe, .seed = is_repair ? sample_dense_seed(random) : segment};
      if ((is_repair || random.sample_uniform() >= loss_rate) &&
          decoder.add_slice(stripe, slice.seed, {}, 0)) {
        generation.encode_slices(stripe, std::array{SliceOutput{slice.seed, slice.payload.data()}});
        slices.push_back(slice);
      }
    }
  }
  return slices;
}

std::shared_ptr<const Generation> decode_slices(const std::vector<Slice>& slices, PayloadMode mode) {
  Decoder decoder(kGenerationBytes, mode);
  for (const Slice& slice : slices) {
    decoder.add_slice(slice.stripe, slice.seed, slice.payload, 0);
  }
  return decoder.finish_generation();
}

double measure_decoder(const std::vector<Slice>& slices, PayloadMode mode) {
  return measure_gbps_per_core([&] { return decode_slices(slices, mode)->get_size(); });
}

int run_benchmark() {
  Random random(1);
  std::vector<std::shared_ptr<const Generation>> generations(kUncachedGenerationCount);
  std::ranges::generate(generations, [&] { return make_random_generation(random); });
  fmt::print("kernel {}; Gbit/s of payload per core\n", get_coding_kernel().name);
  for (const size_t batch_size : {1, 4, 32}) {
    fmt::print("encode {:2} dense slices per call: {:6.1f} from cache, {:6.1f} from DRAM\n", batch_size,
               measure_encoder(std::span(generations).first(1), batch_size),
               measure_encoder(generations, batch_size));
  }
  for (const int coded_percent : {0, 1, 5, 10, 100}) {
    const auto slices = make_received_slices(*generations[0], coded_percent / 100.0, random);
    if (!std::ranges::equal(decode_slices(slices, PayloadMode::kIncluded)->get_bytes(),
                            generations[0]->get_bytes())) {
      fmt::print(stderr, "error: the decoded bytes differ from the source at {}% coded slices\n",
                 coded_percent);
      return 1;
    }
    fmt::print("decode with {:3}% coded slices:   {:6.1f} with payload, {:6.1f} without\n", coded_percent,
               measure_decoder(slices, PayloadMode::kIncluded),
               measure_decoder(slices, PayloadMode::kOmitted));
  }
  return 0;
}

}  // namespace
}  // namespace rankcast

int main() { return rankcast::run_benchmark(); }
