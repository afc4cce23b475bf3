#include "cli/output.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/command_error.hpp"

namespace rankcast {

Result<> write_stdout(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) return {};
  return make_error(ErrorCode::kIo, "cannot write to stdout: {}", std::generic_category().message(errno));
}

void print_line(std::string_view text) { get_or_throw(write_stdout(fmt::format("{}\n", text))); }

std::string format_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void print_json(const nlohmann::json& value) { print_line(format_json(value)); }

std::string format_table(const std::vector<std::vector<std::string>>& rows, std::string_view indentation) {
  std::vector<size_t> column_widths;
  for (const std::vector<std::string>& row : rows) {
    column_widths.resize(std::max(column_widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      column_widths[column] = std::max(column_widths[column], row[column].size());
    }
  }
  std::vector<std::string> lines;
  for (const std::vector<std::string>& row : rows) {
    std::string& line = lines.emplace_back(indentation);
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}", row[column], column_widths[column] + 2);
    }
    line.erase(line.find_last_not_of(' ') + 1);
    std::ranges::replace_if(line, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

std::string format_shell_command(std::vector<std::string> words) {
  const auto is_literal = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::ranges::count(std::string_view("/._-:@+,"), character) > 0;
  };
  for (std::string& word : words) {
    if (!word.empty() && std::ranges::all_of(word, is_literal)) continue;
    std::string quoted_word = "'";
    for (const char character : word)
      quoted_word += character == '\'' ? std::string("'\\''") : std::string(1, character);
    word = quoted_word + "'";
  }
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace rankcast
