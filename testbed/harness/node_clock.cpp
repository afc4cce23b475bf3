#include "testbed/harness/node_clock.hpp"

#include <fmt/core.h>

#include "testbed/harness/shared_file.hpp"

// The program contains the library, so that it needs no other file than `rankcast`.
asm(".pushsection .rodata\n"
    "clock_library_begin: .incbin \"" RANKCAST_CLOCK_LIBRARY
    "\"\n"
    "clock_library_end:\n"
    ".popsection");

// NOLINTBEGIN: the assembler defines these names.
extern "C" [[gnu::visibility("hidden")]] const char clock_library_begin[], clock_library_end[];
// NOLINTEND

namespace rankcast::testbed {
namespace {

/// Children inherit the descriptor. Unlike a file in the work directory, it also loads with `noexec` mounts.
FileDescriptor create_clock_library() {
  FileDescriptor library = adopt_descriptor(::memfd_create("clock-offset", 0), "memfd_create");
  const std::string_view bytes(&clock_library_begin[0], &clock_library_end[0]);
  throw_if_failed(::write(library.get(), bytes.data(), bytes.size()), "write");
  return library;
}

/// Returns NAME=VALUE, followed by the variable's current elements.
std::string prepend_to_variable(const char* name, std::string_view value) {
  const char* current_value = ::secure_getenv(name);
  return fmt::format("{}={}:{}", name, value, current_value != nullptr ? current_value : "");
}

}  // namespace

NodeClock::NodeClock(const std::filesystem::path& control_path, Command& command)
    : control_(map_shared_file<ClockControl>(control_path)) {
  static const FileDescriptor kLibrary = create_clock_library();
  command.environment = {prepend_to_variable("LD_PRELOAD", fmt::format("/proc/self/fd/{}", kLibrary.get())),
                         prepend_to_variable("ASAN_OPTIONS", "verify_asan_link_order=0"),
                         fmt::format("{}={}", kClockControlVariable, control_path.string())};
}

}  // namespace rankcast::testbed
