#include "io/process_token.hpp"

#include <charconv>
#include <iterator>
#include <sstream>
#include <vector>

#include "io/posix_file_system.hpp"

namespace rankcast {
namespace {

/// In /proc/PID/stat, counted from the field that follows the command name.
constexpr size_t kProcessStateField = 0;
constexpr size_t kThreadCountField = 17;
constexpr size_t kStartTimeField = 19;

}  // namespace

std::string read_process_token(pid_t process_id) {
  const std::string status = read_text_file(fmt::format("/proc/{}/stat", process_id)).value_or("");
  std::istringstream stream(status.substr(status.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeField ||
      (fields[kProcessStateField] == "Z" && fields[kThreadCountField] == "1"))
    return {};
  const std::string boot_id = read_text_file("/proc/sys/kernel/random/boot_id").value_or("");
  return fmt::format("{}-{}-{}", process_id, fields[kStartTimeField], boot_id.substr(0, boot_id.find('-')));
}

bool is_process_token_valid(std::string_view token) {
  pid_t process_id = 0;
  std::from_chars(token.data(), token.data() + token.size(), process_id);
  return process_id > 0 && read_process_token(process_id) == token;
}

}  // namespace rankcast
