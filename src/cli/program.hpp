// What the main() of every program does: it prepares the process, parses the command line, and turns each
// failure on any thread into a message and an exit code.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace rankcast {

struct ProgramDefinition {
  const char* name = "";
  const char* description = "";
  std::function<void(CLI::App&)> add_commands;
};

/// Runs the callback of the selected subcommand, and returns the exit code. A failure prints "error: MESSAGE"
/// to stderr and, if `arguments` has --json, an object with "error" and "exit_code" to stdout.
int run_program(const ProgramDefinition& program, std::span<char*> arguments);

}  // namespace rankcast
