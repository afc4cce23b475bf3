// An LD_PRELOAD library that adds an offset to the wall clock of one process. It includes the kernel's
// receive timestamps, which are on the same clock and which libfaketime leaves unchanged.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

#include "testbed/clock_offset/clock_control.hpp"

// NOLINTBEGIN: the definitions must match those of the C library, and use its macros.
namespace {

using rankcast::testbed::ClockControl;

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

const ClockControl* clock_control = nullptr;

[[gnu::constructor]] void map_clock_control() {
  const char* path = std::getenv(rankcast::testbed::kClockControlVariable);
  const int descriptor = path != nullptr ? ::open(path, O_RDWR | O_CLOEXEC) : -1;
  if (descriptor < 0) return;
  void* mapping = ::mmap(nullptr, sizeof(ClockControl), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  ::close(descriptor);
  if (mapping == MAP_FAILED) return;
  auto* control = static_cast<ClockControl*>(mapping);
  control->is_library_loaded = true;
  clock_control = control;
}

template <class Function>
Function* find_next_definition(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

void add_offset(timespec& time) {
  if (clock_control == nullptr) return;
  const int64_t time_ns = (time.tv_sec * kNanosecondsPerSecond) + time.tv_nsec + clock_control->offset_ns;
  time = {.tv_sec = time_ns / kNanosecondsPerSecond, .tv_nsec = time_ns % kNanosecondsPerSecond};
}

void add_offset_to_timestamps(msghdr& message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec time{};
    std::memcpy(&time, CMSG_DATA(control), sizeof time);
    add_offset(time);
    std::memcpy(CMSG_DATA(control), &time, sizeof time);
  }
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static auto* const next = find_next_definition<int(clockid_t, timespec*)>("clock_gettime");
  const int result = next(clock_id, time);
  if (result == 0 && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) add_offset(*time);
  return result;
}

int gettimeofday(timeval* time, void* /*time_zone*/) noexcept {
  timespec now{};
  const int result = clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(time, &now);
  return result;
}

time_t time(time_t* destination) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (destination != nullptr) *destination = now.tv_sec;
  return now.tv_sec;
}

ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  static auto* const next = find_next_definition<ssize_t(int, msghdr*, int)>("recvmsg");
  const ssize_t size_bytes = next(descriptor, message, flags);
  if (size_bytes >= 0) add_offset_to_timestamps(*message);
  return size_bytes;
}

int recvmmsg(int descriptor, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  static auto* const next = find_next_definition<int(int, mmsghdr*, unsigned, int, timespec*)>("recvmmsg");
  const int count = next(descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) add_offset_to_timestamps(messages[index].msg_hdr);
  return count;
}
}
#pragma GCC visibility pop
// NOLINTEND
