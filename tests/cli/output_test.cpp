#include "cli/output.hpp"

#include <gmock/gmock.h>

#include "cli/progress_bar.hpp"

namespace rankcast {
namespace {

/// Returns the output for a 100 MB transfer that advances at 80 Mbit/s for `duration`.
std::string record_progress(ProgressStyle style, Duration duration) {
  std::array<char, 4096> buffer{};
  std::FILE* stream = ::fmemopen(buffer.data(), buffer.size(), "w");
  ProgressBar bar(style, stream);
  for (Duration elapsed_time{}; elapsed_time <= duration; elapsed_time += 500ms) {
    const uint64_t size_bytes = elapsed_time / 100ns;
    bar.add_sample(TimePoint(elapsed_time),
                   {.label = "fetching",
                    .completed_bytes = size_bytes,
                    .total_bytes = 100'000'000,
                    .paths = {{"fibre", size_bytes * 3 / 4}, {"phone", size_bytes / 4}}});
  }
  bar.clear_line();
  std::fclose(stream);
  return buffer.data();
}

TEST(ProgressBarTest, PlainLinesShowRatesAndRemainingTime) {
  EXPECT_EQ(
      record_progress(ProgressStyle::kPlainLines, 6s),
      "fetching 0%  0 B of 100.0 MB\n"
      "fetching 50%  50.0 MB of 100.0 MB  80.0 Mbit/s  5.0 s left  fibre: 60.0 Mbit/s  phone: 20.0 Mbit/s\n");
}

TEST(ProgressBarTest, TerminalStyleErasesEachLineThatItHasDrawn) {
  const std::string output = record_progress(ProgressStyle::kTerminal, 5s);
  EXPECT_THAT(output, testing::HasSubstr("fetching [======      ] 50%"));
  EXPECT_THAT(output, testing::EndsWith("\n  phone: 20.0 Mbit/s\r\x1b[K\x1b[A\r\x1b[K\x1b[A\r\x1b[K"));
}

TEST(ProgressBarTest, QuietStylePrintsNothing) { EXPECT_EQ(record_progress(ProgressStyle::kQuiet, 6s), ""); }

TEST(OutputTest, TableAlignsColumnsAndReplacesControlCharacters) {
  EXPECT_EQ(format_table({{"name", "size"}, {"a\x1b[0m\n", "1"}}, "  "), "  name    size\n  a?[0m?  1");
}

TEST(OutputTest, ShellCommandQuotesSpecialCharacters) {
  EXPECT_EQ(format_shell_command({"/bin/x", "--via", "[::1]:1", "it's $HOME", ""}),
            R"(/bin/x --via '[::1]:1' 'it'\''s $HOME' '')");
}

}  // namespace
}  // namespace rankcast
