// Ownership of libevent objects.
#pragma once

#include <event2/buffer.h>
#include <event2/event.h>
#include <event2/http.h>

#include <memory>
#include <stdexcept>

namespace rankcast {

template <class Object>
using LibeventHandle = std::unique_ptr<Object, void (*)(Object*)>;

/// Throws if `object` is null, which means that memory or file descriptors are exhausted.
template <class Object>
LibeventHandle<Object> adopt_libevent_object(Object* object, void (*free_object)(Object*)) {
  if (object == nullptr) throw std::runtime_error("cannot allocate a libevent object");
  return {object, free_object};
}

}  // namespace rankcast
