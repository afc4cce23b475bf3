// Shares lock-free atomics between the harness and one of its processes.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <filesystem>
#include <memory>

#include "io/file_descriptor.hpp"

namespace rankcast::testbed {

static_assert(std::atomic<double>::is_always_lock_free && std::atomic<uint64_t>::is_always_lock_free);

/// Maps the file, which is created with zeros if it does not exist. Throws std::system_error.
template <class Value>
std::shared_ptr<Value> map_shared_file(const std::filesystem::path& path) {
  const FileDescriptor descriptor =
      adopt_descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), path.c_str());
  std::filesystem::resize_file(path, sizeof(Value));
  void* mapping = ::mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (mapping == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path.string());
  return {static_cast<Value*>(mapping), [](Value* value) { ::munmap(value, sizeof *value); }};
}

}  // namespace rankcast::testbed
