// Ownership of libevent objects.
#pragma once

#include <event2/buffer.h>
#include <event2/event.h>
#include <event2/http.h>
#include <sys/eventfd.h>

#include <array>
#include <memory>

#include "io/file_descriptor.hpp"

namespace rankcast {

template <class Object>
using LibeventHandle = std::unique_ptr<Object, void (*)(Object*)>;

/// Throws if `object` is null, which means that memory or file descriptors are exhausted.
template <class Object>
LibeventHandle<Object> adopt_libevent_object(Object* object, void (*free_object)(Object*)) {
  if (object == nullptr)
    throw std::system_error(errno, std::generic_category(), "cannot create an HTTP endpoint");
  return {object, free_object};
}

/// Throws unless descriptors are free for the base and one socket, because libevent would exit the process.
inline LibeventHandle<event_base> create_event_base() {
  for (std::array<FileDescriptor, 4> descriptors; FileDescriptor & descriptor : descriptors) {
    descriptor = adopt_descriptor(::eventfd(0, EFD_CLOEXEC), "eventfd");
  }
  return adopt_libevent_object(event_base_new(), event_base_free);
}

}  // namespace rankcast
