#include "wire/crc32c.hpp"

#include <array>
#include <cstring>

#include "base/geometry.hpp"

#if defined(__x86_64__)
#include <immintrin.h>
#define RANKCAST_TARGET_CRC [[gnu::target("sse4.2")]]
#define RANKCAST_TARGET_FOLDING [[gnu::target("sse4.2,avx512f,vpclmulqdq")]]
#elif defined(__ARM_FEATURE_CRC32)
#include <arm_acle.h>
#define RANKCAST_TARGET_CRC
#endif

namespace rankcast {
namespace {

/// Returns the register after `bit_count` zero bits, which multiplies it by x^bit_count.
constexpr uint32_t shift_crc(uint32_t crc, size_t bit_count) {
  constexpr uint32_t kReflectedPolynomial = 0x82F63B78;
  for (; bit_count > 0; --bit_count) crc = (crc >> 1) ^ ((crc & 1) * kReflectedPolynomial);
  return crc;
}

using CrcTable = std::array<uint32_t, 256>;

/// Tabulates shift_crc() for the values of one byte of the register. The function is linear.
constexpr CrcTable make_crc_table(size_t byte_index, size_t bit_count) {
  CrcTable table{};
  for (uint32_t bit = 1; bit < table.size(); bit *= 2) {
    const uint32_t product = shift_crc(bit << (8 * byte_index), bit_count);
    for (uint32_t lower_bits = 0; lower_bits < bit; ++lower_bits)
      table[bit + lower_bits] = product ^ table[lower_bits];
  }
  return table;
}

/// Applies shift_crc() for a fixed number of zero bytes.
class CrcShifter {
 public:
  explicit constexpr CrcShifter(size_t size_bytes)
      : tables_{make_crc_table(0, 8 * size_bytes), make_crc_table(1, 8 * size_bytes),
                make_crc_table(2, 8 * size_bytes), make_crc_table(3, 8 * size_bytes)} {}

  [[nodiscard]] uint32_t shift_value(uint32_t crc) const {
    return tables_[0][crc & 0xFF] ^ tables_[1][(crc >> 8) & 0xFF] ^ tables_[2][(crc >> 16) & 0xFF] ^
           tables_[3][crc >> 24];
  }

 private:
  std::array<CrcTable, 4> tables_;
};

uint32_t compute_crc_by_table(ByteSpan bytes, uint32_t crc) {
  static constexpr CrcTable kTable = make_crc_table(0, 8);
  for (const uint8_t byte : bytes) crc = (crc >> 8) ^ kTable[(crc ^ byte) & 0xFF];
  return crc;
}

#ifdef RANKCAST_TARGET_CRC
#ifdef __x86_64__
RANKCAST_TARGET_CRC inline uint64_t add_crc_word(uint64_t crc, uint64_t word) {
  return _mm_crc32_u64(crc, word);
}
RANKCAST_TARGET_CRC inline uint32_t add_crc_byte(uint32_t crc, uint8_t byte) {
  return _mm_crc32_u8(crc, byte);
}
#else
inline uint64_t add_crc_word(uint64_t crc, uint64_t word) { return __crc32cd(crc, word); }
inline uint32_t add_crc_byte(uint32_t crc, uint8_t byte) { return __crc32cb(crc, byte); }
#endif

inline uint64_t load_crc_word(const uint8_t* source) {
  uint64_t word = 0;
  std::memcpy(&word, source, sizeof word);
  return word;
}

/// The instruction has a latency of 3 cycles, so it works on 3 streams at once. A slice is two such blocks.
RANKCAST_TARGET_CRC uint32_t compute_crc_by_instruction(ByteSpan bytes, uint32_t initial_value) {
  constexpr size_t kStreamBytes = 200;
  static constexpr CrcShifter kShifter(kStreamBytes);
  uint64_t crc = initial_value;
  for (; bytes.size() >= 3 * kStreamBytes; bytes = bytes.subspan(3 * kStreamBytes)) {
    uint64_t second_crc = 0;
    uint64_t third_crc = 0;
    for (size_t offset = 0; offset < kStreamBytes; offset += 8) {
      crc = add_crc_word(crc, load_crc_word(&bytes[offset]));
      second_crc = add_crc_word(second_crc, load_crc_word(&bytes[kStreamBytes + offset]));
      third_crc = add_crc_word(third_crc, load_crc_word(&bytes[(2 * kStreamBytes) + offset]));
    }
    crc = kShifter.shift_value(kShifter.shift_value(crc) ^ second_crc) ^ third_crc;
  }
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) crc = add_crc_word(crc, load_crc_word(bytes.data()));
  for (const uint8_t byte : bytes) crc = add_crc_byte(crc, byte);
  return crc;
}
#endif

#ifdef RANKCAST_TARGET_FOLDING
/// Returns 64 bytes that have the same effect on the CRC as `vector` has `kDistanceBytes` earlier.
template <size_t kDistanceBytes>
RANKCAST_TARGET_FOLDING inline __m512i fold_vector(__m512i vector) {
  // A product of reflected operands of 64 and 32 bits has an additional factor of x^33.
  constexpr int64_t kFirstFactor = shift_crc(0x80000000, (8 * kDistanceBytes) + 64 - 33);
  constexpr int64_t kSecondFactor = shift_crc(0x80000000, (8 * kDistanceBytes) - 33);
  const __m512i factors = _mm512_set4_epi64(kSecondFactor, kFirstFactor, kSecondFactor, kFirstFactor);
  return _mm512_clmulepi64_epi128(vector, factors, 0x00) ^ _mm512_clmulepi64_epi128(vector, factors, 0x11);
}

RANKCAST_TARGET_FOLDING uint32_t compute_crc_by_folding(ByteSpan bytes, uint32_t crc) {
  if (bytes.size() < 256) return compute_crc_by_instruction(bytes, crc);
  __m512i first = _mm512_loadu_si512(bytes.data()) ^ _mm512_maskz_set1_epi32(1, static_cast<int>(crc));
  __m512i second = _mm512_loadu_si512(&bytes[64]);
  __m512i third = _mm512_loadu_si512(&bytes[128]);
  for (bytes = bytes.subspan(192); bytes.size() >= 192; bytes = bytes.subspan(192)) {
    first = fold_vector<192>(first) ^ _mm512_loadu_si512(bytes.data());
    second = fold_vector<192>(second) ^ _mm512_loadu_si512(&bytes[64]);
    third = fold_vector<192>(third) ^ _mm512_loadu_si512(&bytes[128]);
  }
  __m512i sum = fold_vector<128>(first) ^ fold_vector<64>(second) ^ third;
  for (; bytes.size() >= 64; bytes = bytes.subspan(64))
    sum = fold_vector<64>(sum) ^ _mm512_loadu_si512(bytes.data());
  uint64_t folded_crc = 0;
  for (int index = 0; index < 8; ++index) folded_crc = add_crc_word(folded_crc, sum[index]);
  _mm256_zeroupper();  // GCC omits it before a tail call.
  return compute_crc_by_instruction(bytes, folded_crc);
}
#endif

}  // namespace

std::vector<decltype(&compute_crc32c)> list_crc32c_functions() {
  std::vector<decltype(&compute_crc32c)> functions;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq"))
    functions.push_back(compute_crc_by_folding);
  if (__builtin_cpu_supports("sse4.2")) functions.push_back(compute_crc_by_instruction);
#elif defined(RANKCAST_TARGET_CRC)
  functions.push_back(compute_crc_by_instruction);
#endif
  functions.push_back(compute_crc_by_table);
  return functions;
}

uint32_t compute_crc32c(ByteSpan bytes, uint32_t initial_value) {
  static const auto kFunction = list_crc32c_functions().front();
  return kFunction(bytes, initial_value);
}

uint32_t append_payload_crc32c(uint32_t prefix_crc, uint32_t payload_crc) {
  static const CrcShifter kShifter(kSliceBytes);
  return kShifter.shift_value(prefix_crc) ^ payload_crc;
}

}  // namespace rankcast
