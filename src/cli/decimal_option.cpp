#include "cli/decimal_option.hpp"

#include <fmt/format.h>

#include <charconv>

#include "content/name.hpp"

namespace rankcast {

CLI::Validator make_decimal_transform() {
  const auto normalize_integer = [](std::string& text) -> std::string {
    std::string_view digits = trim_text(text);
    const bool is_negative = digits.starts_with('-');
    if (is_negative || digits.starts_with('+')) digits.remove_prefix(1);
    uint64_t magnitude = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), magnitude);
    if (error != std::errc{} || end != digits.end())
      return fmt::format("expected a decimal integer, found \"{}\"", text);
    text = fmt::format("{}{}", is_negative ? "-" : "", magnitude);
    return {};
  };
  return {normalize_integer, ""};
}

}  // namespace rankcast
