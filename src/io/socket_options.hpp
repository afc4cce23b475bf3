// Socket options that UDP and TCP have in common.
#pragma once

#include <net/if.h>
#include <sys/socket.h>

#include "base/result.hpp"
#include "io/file_descriptor.hpp"

namespace rankcast {

template <class Value>
bool set_option(int descriptor, int level, int name, const Value& value) {
  return ::setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

/// Does nothing if `interface_name` is empty.
inline Result<> bind_to_interface(int descriptor, const std::string& interface_name) {
  if (interface_name.empty()) return {};
  const unsigned interface_index = ::if_nametoindex(interface_name.c_str());
  if (interface_index != 0 && set_option(descriptor, SOL_SOCKET, SO_BINDTOIFINDEX, interface_index))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot use network interface {}: {}", interface_name,
                    describe_errno());
}

}  // namespace rankcast
