#include "io/system.hpp"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>

#include "io/file_descriptor.hpp"

namespace rankcast {
namespace {

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Duration get_thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }
Duration get_process_cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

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
