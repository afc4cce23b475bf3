#include "testbed/harness/corruption_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "io/file_descriptor.hpp"

namespace rankcast::testbed {

static_assert(std::atomic<double>::is_always_lock_free && std::atomic<uint64_t>::is_always_lock_free);

std::shared_ptr<CorruptionControl> map_corruption_file(const std::filesystem::path& path) {
  const FileDescriptor descriptor =
      adopt_descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), path.c_str());
  std::filesystem::resize_file(path, sizeof(CorruptionControl));
  void* mapping =
      ::mmap(nullptr, sizeof(CorruptionControl), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (mapping == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path.string());
  return {static_cast<CorruptionControl*>(mapping),
          [](CorruptionControl* control) { ::munmap(control, sizeof *control); }};
}

}  // namespace rankcast::testbed
