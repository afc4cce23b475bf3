#include "runtime/exception_text.hpp"

#include <system_error>

namespace rankcast {
namespace {

std::string_view get_error_hint(const std::error_code& code) {
  if (code == std::errc::too_many_files_open) return "; raise the limit of open files (ulimit -n)";
  if (code == std::errc::function_not_supported) return "; Linux 5.11 or later is required";
  if (code == std::errc::resource_unavailable_try_again)
    return ": cannot start a thread or process; check the limits of processes and memory (ulimit -u and -v)";
  return "";
}

}  // namespace

std::string describe_exception(const std::exception& exception) {
  if (dynamic_cast<const std::bad_alloc*>(&exception) != nullptr) return kOutOfMemoryMessage;
  std::string text = exception.what();
  if (const auto* error = dynamic_cast<const std::system_error*>(&exception))
    text += get_error_hint(error->code());
  return text;
}

}  // namespace rankcast
