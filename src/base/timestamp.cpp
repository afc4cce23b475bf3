#include "base/timestamp.hpp"

#include <fmt/chrono.h>

#include <regex>

#include "base/time.hpp"

namespace rankcast {

std::string format_timestamp(uint64_t timestamp) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(static_cast<std::time_t>(timestamp / 1'000'000)));
}

Result<uint64_t> parse_timestamp(std::string_view text) {
  static const std::regex kPattern(R"((\d{4})-(\d\d)-(\d\d)[Tt ]([01]\d|2[0-3]):([0-5]\d):([0-5]\d|60))"
                                   R"((?:\.(\d{1,9}))?(?:[Zz]|([+-])([01]\d|2[0-3]):([0-5]\d)))");
  std::match_results<std::string_view::const_iterator> match;
  if (std::regex_match(text.begin(), text.end(), match, kPattern)) {
    const auto get_number = [&](size_t index) { return match[index].matched ? std::stoi(match[index]) : 0; };
    const std::chrono::year_month_day date = std::chrono::year(get_number(1)) / get_number(2) / get_number(3);
    const auto fraction = 1us * std::stoi((match.str(7) + "000000").substr(0, 6));
    const auto utc_offset = (match[8] == "-" ? -1 : 1) * (1h * get_number(9) + 1min * get_number(10));
    const auto time = std::chrono::sys_days(date).time_since_epoch() + 1h * get_number(4) +
                      1min * get_number(5) + 1s * get_number(6) + fraction - utc_offset;
    if (date.ok() && time >= 0s) return static_cast<uint64_t>(time / 1us);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid time '{}': expected RFC 3339 with an offset, such as 2030-03-01T17:00:00Z or "
                    "2030-03-01T18:00:00+01:00",
                    text);
}

}  // namespace rankcast
