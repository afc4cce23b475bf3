#include "io/system.hpp"

#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/serialization.hpp"

namespace rankcast {

Digest generate_random_seed() {
  Digest seed{};
  if (::getentropy(seed.data(), seed.size()) != 0) {
    throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return seed;
}

NodeId generate_node_id() { return NodeId{load_big_endian(generate_random_seed().data(), sizeof(NodeId))}; }

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace rankcast
