// Results go to stdout. Logs and progress go to stderr.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace rankcast {

/// Writes `text` to stdout, and flushes it.
Result<> write_stdout(std::string_view text);

/// Writes `text` and a newline. Throws CommandError if the write fails.
void print_line(std::string_view text);

/// Returns `value` as one line. Invalid UTF-8 is replaced.
std::string format_json(const nlohmann::json& value);
void print_json(const nlohmann::json& value);

/// Returns `rows` as lines with aligned columns, without a final newline. Control characters become '?'.
std::string format_table(const std::vector<std::vector<std::string>>& rows,
                         std::string_view indentation = "");

/// Joins `words` with spaces, and quotes those that a POSIX shell would interpret.
std::string format_shell_command(std::vector<std::string> words);

}  // namespace rankcast
