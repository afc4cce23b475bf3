#include "io/system.hpp"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>

#include "io/file_descriptor.hpp"

namespace rankcast {

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

size_t reserve_descriptors(size_t count) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  count = std::min<size_t>(count, limit.rlim_cur);
  const FileDescriptor last_descriptor(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(count - 1)));
  return count;
}

std::filesystem::path get_program_path() {
  return std::filesystem::canonical(std::bit_cast<const char*>(::getauxval(AT_EXECFN)));
}

}  // namespace rankcast
