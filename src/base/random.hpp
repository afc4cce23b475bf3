// Seeded random sources. Protocol logic has no other randomness, so one seed gives one simulation trace.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/digest.hpp"
#include "base/serialization.hpp"

namespace rankcast {

/// SplitMix64: fast and predictable. For coefficients, jitter and sampling, never for secrets.
class Random {
 public:
  using result_type = uint64_t;  // NOLINT(readability-identifier-naming): UniformRandomBitGenerator

  explicit constexpr Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }

  constexpr uint64_t operator()() {
    uint64_t value = state_ += 0x9E3779B97F4A7C15ULL;
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9ULL;
    value = (value ^ (value >> 27)) * 0x94D049BB133111EBULL;
    return value ^ (value >> 31);
  }

  /// Returns a value in [0, bound). `bound` must be positive.
  constexpr uint64_t sample_below(uint64_t bound) { return (*this)() % bound; }

  /// Returns a value in [0, 1).
  constexpr double sample_uniform() { return static_cast<double>((*this)() >> 11) * 0x1.0p-53; }

  /// Returns a value in [low, high] whose logarithm is uniform. Equal bounds also consume one sample.
  double sample_log_uniform(double low, double high) {
    const double exponent = sample_uniform();
    return low == high ? low : std::min(high, low * std::pow(high / low, exponent));
  }

 private:
  uint64_t state_;
};

/// SHA-256 in counter mode: unpredictable if `seed` is. The programs seed it from the kernel.
class SecureRandom {
 public:
  explicit SecureRandom(const Digest& seed) { std::ranges::copy(seed, block_.begin()); }

  Digest generate_digest() {
    store_big_endian(&block_[kDigestBytes], ++counter_, sizeof counter_);
    return compute_sha256(block_);
  }

  uint64_t generate_integer() { return load_big_endian(generate_digest().data(), sizeof(uint64_t)); }

 private:
  std::array<uint8_t, kDigestBytes + sizeof(uint64_t)> block_{};
  uint64_t counter_ = 0;
};

}  // namespace rankcast
