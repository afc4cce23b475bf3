#include "io/path_pinner.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace rankcast {
namespace {

/// Unlike /proc/self, it exists after the main thread has ended.
constexpr const char* kDescriptorDirectory = "/proc/thread-self/fd";

}  // namespace

PathPinner::PathPinner(const std::filesystem::path& root, std::set<std::string, std::less<>> followed_links)
    : root_(::access(kDescriptorDirectory, F_OK) == 0 ? (root / "").native() : ""),
      followed_links_(std::move(followed_links)) {}

PinnedPath PathPinner::pin_path(const std::filesystem::path& path) const {
  const std::string_view text = path.native();
  if (root_.empty() || !text.starts_with(root_)) return {.path = path};
  const std::string_view relative_path = text.substr(root_.size());
  PinnedPath pinned;
  std::string directory = root_;
  size_t begin = 0;
  for (size_t end = 0; (end = relative_path.find('/', begin)) != std::string_view::npos; begin = end + 1) {
    const int link_flag = followed_links_.contains(relative_path.substr(0, end)) ? 0 : O_NOFOLLOW;
    directory += relative_path.substr(begin, end - begin);
    const int descriptor = ::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC | link_flag);
    if (descriptor < 0) return {.error_number = errno};
    pinned.parent = FileDescriptor(descriptor);
    directory = fmt::format("{}/{}/", kDescriptorDirectory, descriptor);
  }
  pinned.path = directory.append(relative_path.substr(begin));
  return pinned;
}

}  // namespace rankcast
