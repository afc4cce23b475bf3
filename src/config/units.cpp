#include "config/units.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "content/name.hpp"

namespace rankcast {
namespace {

constexpr double kMaxQuantity = 1e18;
constexpr std::string_view kPrefixLetters = "kmgt";

/// A number, multiplied by the prefix of its unit, such as k or Gi.
struct Quantity {
  double value = 0;
  bool has_prefix = false;
  std::string_view unit;  ///< Without the prefix.
};

std::optional<Quantity> parse_quantity(std::string_view text) {
  text = trim_text(text);
  Quantity quantity;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), quantity.value);
  if (error != std::errc{}) return std::nullopt;
  quantity.unit = trim_text({number_end, text.end()});
  const std::string unit = to_lowercase(quantity.unit);
  if (const size_t prefix_index = kPrefixLetters.find(unit[0]); prefix_index != std::string_view::npos) {
    const bool is_binary = unit[1] == 'i';
    quantity.value *= std::pow(is_binary ? 1024 : 1000, prefix_index + 1);
    quantity.has_prefix = true;
    quantity.unit.remove_prefix(is_binary ? 2 : 1);
  }
  if (std::isnan(quantity.value) || quantity.value < 0 || quantity.value > kMaxQuantity) return std::nullopt;
  return quantity;
}

std::string format_quantity(double value, std::string_view unit) {
  if (value < 999.5) return fmt::format("{:.0f} {}", value, unit);
  constexpr std::string_view kPrefixes = "kMGTPE";
  size_t prefix_index = 0;
  for (value /= 1000; value >= 999.95 && prefix_index + 1 < kPrefixes.size(); ++prefix_index) value /= 1000;
  return fmt::format("{:.1f} {}{}", value, kPrefixes[prefix_index], unit);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::optional<Quantity> quantity = parse_quantity(text);
  if (quantity &&
      (to_lowercase(quantity->unit) == "b" || (quantity->unit.empty() && !quantity->has_prefix))) {
    return static_cast<uint64_t>(std::llround(quantity->value));
  }
  if (quantity && quantity->unit.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the size \"{}\" is ambiguous: use a full unit, such as GB (10^9 bytes) or GiB (2^30 bytes)", text);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size \"{}\": expected a value such as 500MB or 8GiB", text);
}

Result<double> parse_rate(std::string_view text) {
  if (const std::optional<Quantity> quantity = parse_quantity(text)) {
    const std::string unit = to_lowercase(quantity->unit);
    if (quantity->unit == "B/s" || quantity->unit == "Bps") return quantity->value * 8;
    if (unit == "bit" || unit == "bit/s" || quantity->unit == "bps") return quantity->value;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid rate \"{}\": expected a value such as 20Mbit/s (bits) or 2.5MB/s (bytes)", text);
}

std::string format_size(uint64_t size_bytes) { return format_quantity(static_cast<double>(size_bytes), "B"); }

std::string format_rate(double bits_per_second) { return format_quantity(bits_per_second, "bit/s"); }

std::string format_duration(Duration duration) {
  if (duration < 10s) return fmt::format("{:.1f} s", to_seconds(duration));
  if (duration < 1min) return fmt::format("{} s", duration / 1s);
  if (duration < 1h) return fmt::format("{} min {:02} s", duration / 1min, duration % 1min / 1s);
  return fmt::format("{} h {:02} min", duration / 1h, duration % 1h / 1min);
}

}  // namespace rankcast
