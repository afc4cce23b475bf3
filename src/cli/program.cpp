#include "cli/program.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "base/version.hpp"
#include "cli/output.hpp"
#include "cli/process.hpp"
#include "config/command_error.hpp"
#include "runtime/exception_text.hpp"

namespace rankcast {
namespace {

bool prints_json_errors = false;

int report_error(const CommandError& error) {
  const int exit_code = static_cast<int>(error.get_code());
  std::string json_line;
  if (prints_json_errors) {
    nlohmann::json report{{"error", error.what()}, {"exit_code", exit_code}};
    if (error.get_details() != nullptr) report.update(*error.get_details());
    json_line = format_json(report) + "\n";
  }
  std::fprintf(stderr, "error: %s\n", error.what());
  std::ignore = write_stdout(json_line);
  return exit_code;
}

/// Allocates no memory.
int report_out_of_memory() {
  const int exit_code = static_cast<int>(ErrorCode::kOther);
  std::fprintf(stderr, "error: %s\n", kOutOfMemoryMessage);
  if (prints_json_errors)
    std::printf("{\"error\":\"%s\",\"exit_code\":%d}\n", kOutOfMemoryMessage, exit_code);
  std::fflush(stdout);
  return exit_code;
}

/// Lets std::bad_alloc pass, because the conversion allocates.
CommandError convert_current_exception() {
  try {
    throw;
  } catch (const CommandError& error) {
    return error;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const CLI::ParseError& error) {
    return CommandError(
        {ErrorCode::kInvalidArgument, fmt::format("{}\n  run with --help for usage", error.what())});
  } catch (const std::exception& error) {
    return CommandError({.message = describe_exception(error)});
  }
}

int report_current_exception() {
  try {
    return report_error(convert_current_exception());
  } catch (const std::bad_alloc&) {
    return report_out_of_memory();
  }
}

/// An exception has left a thread other than the main one.
[[noreturn]] void handle_termination() {
  if (!std::current_exception()) std::abort();
  static std::recursive_mutex mutex;
  mutex.lock();  // Several threads can fail at once, and only one reports.
  std::_Exit(report_current_exception());
}

void configure_logging(const std::string& program_name) {
  spdlog::set_default_logger(spdlog::stderr_color_mt(program_name));
  spdlog::set_pattern("%^%l%$: %v");
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
  log_handler = [](LogLevel level, std::string_view message) {
    constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
    spdlog::log(kLevels.at(static_cast<size_t>(level)), message);
  };
}

void run_command(const ProgramDefinition& program, std::span<char*> arguments) {
  CLI::App app(program.description, program.name);
  app.set_version_flag("--version", fmt::format("{} {}", program.name, get_release_version()));
  app.allow_windows_style_options(false);  // A name starts with a slash.
  app.require_subcommand(0, 1);
  program.add_commands(app);
  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::Success& request) {
    std::ostringstream text;  // The help or the version.
    app.exit(request, text);
    get_or_throw(write_stdout(text.str()));
    return;
  }
  if (!app.get_subcommands().empty()) return;
  std::cerr << app.help();
  throw CommandError({ErrorCode::kInvalidArgument, "a subcommand is required"});
}

}  // namespace

int run_program(const ProgramDefinition& program, std::span<char*> arguments) {
  // An invalid command line can end the parser before it reaches --json.
  const auto options_end = std::ranges::find(arguments, std::string_view("--"));
  prints_json_errors = std::find(arguments.begin(), options_end, std::string_view("--json")) != options_end;
  std::set_terminate(handle_termination);
  try {
    prepare_standard_streams();
    configure_logging(program.name);
    run_command(program, arguments);
    return 0;
  } catch (const std::exception&) {
    return report_current_exception();
  }
}

}  // namespace rankcast
