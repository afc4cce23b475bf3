// Replaces the compiled fmt library, of which Debian has no archive. Without inlining, the header-only form
// emits each function that these calls reach. The other files keep the compiled form, which builds faster.
#define FMT_HEADER_ONLY
#include <fmt/format.h>

namespace rankcast {

void instantiate_fmt_functions() { fmt::print(stderr, "{}", fmt::format("{}", 0)); }

}  // namespace rankcast
