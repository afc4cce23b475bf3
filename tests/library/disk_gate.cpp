#include "tests/library/disk_gate.hpp"

#include <dirent.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

namespace rankcast {
namespace {

struct GateState {
  std::mutex mutex;
  std::condition_variable release_signal;
  DiskGate::Filter filter;  ///< Is empty while no gate exists.
  std::thread::id test_thread_id;
  uint64_t held_count = 0;
  uint64_t previous_held_count = 0;
  uint64_t released_count = 0;
};

GateState& get_gate_state() {
  static GateState state;
  return state;
}

bool is_callback_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::string_view(name.data()) == "rankcast-fetch";
}

void pass_gate(DiskAccess access, int descriptor) {
  GateState& state = get_gate_state();
  std::unique_lock lock(state.mutex);
  if (!state.filter || std::this_thread::get_id() == state.test_thread_id || is_callback_thread()) return;
  std::error_code error;
  if (!state.filter(access,
                    std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error)))
    return;
  const uint64_t number = ++state.held_count;
  state.release_signal.wait(lock, [&] { return state.released_count >= number; });
}

}  // namespace

DiskGate::DiskGate(Filter filter) {
  GateState& state = get_gate_state();
  const std::scoped_lock lock(state.mutex);
  state.filter = std::move(filter);
  state.test_thread_id = std::this_thread::get_id();
}

DiskGate::~DiskGate() {
  GateState& state = get_gate_state();
  const std::scoped_lock lock(state.mutex);
  state.filter = nullptr;
  state.released_count = state.previous_held_count = state.held_count;
  state.release_signal.notify_all();
}

void DiskGate::release_older_operations() {
  GateState& state = get_gate_state();
  const std::scoped_lock lock(state.mutex);
  state.released_count = std::exchange(state.previous_held_count, state.held_count);
  state.release_signal.notify_all();
}

}  // namespace rankcast

// NOLINTBEGIN: the linker's option --wrap defines these names.
#define RANKCAST_WRAP_FUNCTION(type, name, parameters, arguments, access, descriptor) \
  extern "C" type __real_##name parameters;                                           \
  extern "C" type __wrap_##name parameters;                                           \
  extern "C" type __wrap_##name parameters {                                          \
    rankcast::pass_gate(rankcast::DiskAccess::access, descriptor);                    \
    return __real_##name arguments;                                                   \
  }

RANKCAST_WRAP_FUNCTION(int, fdatasync, (int file), (file), kSync, file)
RANKCAST_WRAP_FUNCTION(int, fsync, (int file), (file), kSync, file)
RANKCAST_WRAP_FUNCTION(int, syncfs, (int file), (file), kSync, file)
RANKCAST_WRAP_FUNCTION(dirent*, readdir, (DIR * directory), (directory), kRead, dirfd(directory))
RANKCAST_WRAP_FUNCTION(ssize_t, pread, (int file, void* data, size_t size_bytes, off_t offset),
                       (file, data, size_bytes, offset), kRead, file)
RANKCAST_WRAP_FUNCTION(ssize_t, pwrite, (int file, const void* data, size_t size_bytes, off_t offset),
                       (file, data, size_bytes, offset), kWrite, file)
// NOLINTEND
