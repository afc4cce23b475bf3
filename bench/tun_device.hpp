// TUN devices, through which the link emulators carry any IP traffic.
#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include "io/file_descriptor.hpp"

namespace rankcast {

/// Moves the calling thread into the network namespace. `extra_flags` are IFF_ values.
inline FileDescriptor open_tun_device(const std::string& namespace_name, const std::string& device_name,
                                      int extra_flags = 0) {
  const std::string path = "/run/netns/" + namespace_name;
  throw_if_failed(setns(adopt_descriptor(open(path.c_str(), O_RDONLY), path.c_str()).get(), CLONE_NEWNET),
                  "setns");
  FileDescriptor device = adopt_descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun");
  ifreq request{};
  request.ifr_flags = static_cast<int16_t>(IFF_TUN | IFF_NO_PI | extra_flags);
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  throw_if_failed(ioctl(device.get(), TUNSETIFF, &request), "TUNSETIFF");
  return device;
}

}  // namespace rankcast
