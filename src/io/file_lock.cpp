#include "io/file_lock.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>

#include <mutex>
#include <set>

#include "io/file_descriptor.hpp"

namespace rankcast {
namespace {

struct LockedDescriptors {
  std::mutex mutex;
  std::set<int> values;
};

LockedDescriptors& get_locked_descriptors();

/// Runs in the child. The numbers stay in use, so that a destructor there closes nothing else.
void detach_locked_descriptors() {
  const FileDescriptor placeholder(::open("/", O_PATH | O_CLOEXEC));
  for (const int descriptor : get_locked_descriptors().values)
    ::dup3(placeholder.get(), descriptor, O_CLOEXEC);
  get_locked_descriptors().mutex.unlock();
}

/// Is never destroyed, because threads can use it while the process exits.
LockedDescriptors& get_locked_descriptors() {
  static LockedDescriptors* const kDescriptors = [] {
    auto* descriptors = new LockedDescriptors;
    ::pthread_atfork([] { get_locked_descriptors().mutex.lock(); },
                     [] { get_locked_descriptors().mutex.unlock(); }, detach_locked_descriptors);
    return descriptors;
  }();
  return *kDescriptors;
}

}  // namespace

FileLock::~FileLock() {
  if (!is_locked_) return;
  // A child that has not run its fork handlers, or that is older than the lock, still shares the file.
  ::flock(descriptor_, LOCK_UN);
  const std::scoped_lock lock(get_locked_descriptors().mutex);
  get_locked_descriptors().values.erase(descriptor_);
}

int FileLock::try_lock() {
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) != 0) return errno;
  const std::scoped_lock lock(get_locked_descriptors().mutex);
  is_locked_ = true;
  get_locked_descriptors().values.insert(descriptor_);
  return 0;
}

}  // namespace rankcast
