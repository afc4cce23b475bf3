#include "io/system.hpp"

#include <sys/auxv.h>
#include <unistd.h>

#include <bit>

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

std::filesystem::path get_program_path() {
  return std::filesystem::canonical(std::bit_cast<const char*>(::getauxval(AT_EXECFN)));
}

}  // namespace rankcast
