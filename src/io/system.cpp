#include "io/system.hpp"

#include <unistd.h>

#include "base/serialization.hpp"
#include "io/file_descriptor.hpp"

namespace rankcast {

Digest generate_random_seed() {
  Digest seed{};
  throw_if_failed(::getentropy(seed.data(), seed.size()), "getentropy");
  return seed;
}

NodeId generate_node_id() { return NodeId{load_big_endian(generate_random_seed().data(), sizeof(NodeId))}; }

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace rankcast
