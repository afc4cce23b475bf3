#include "cli/decimal_option.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

std::optional<int> parse_integer_option(const std::string& text) {
  CLI::App app;
  std::optional<int> value;
  app.add_option("--number", value)->transform(make_decimal_transform());
  app.parse(std::vector<std::string>{text, "--number"});
  return value;
}

TEST(DecimalOptionTest, IgnoresLeadingZerosAndSpaces) {
  for (const auto& [text, expected] : std::map<std::string, int>{
           {"010", 10}, {"09", 9}, {"-010", -10}, {"+7", 7}, {"000", 0}, {" 12\r\n", 12}})
    EXPECT_EQ(parse_integer_option(text), expected) << text;
}

TEST(DecimalOptionTest, RefusesOtherTexts) {
  for (const char* text : {"", " ", "0x10", "1.5", "1e2", "+-1", "1 2", "true", "18446744073709551616"})
    EXPECT_THROW(parse_integer_option(text), CLI::ValidationError) << text;
}

}  // namespace
}  // namespace rankcast
