// All that the client library needs from an operating system. docs/porting.md describes how to implement it.
#pragma once

#include "base/address.hpp"
#include "base/digest.hpp"
#include "base/file_system.hpp"
#include "base/identifiers.hpp"
#include "base/serialization.hpp"
#include "base/time.hpp"

namespace rankcast {

class NodeLoop;

class Thread {
 public:
  /// Waits for the end of the thread, unless it is detached.
  virtual ~Thread() = default;
  virtual void detach() = 0;
};

struct NetworkInterface {
  std::string name;

  /// False only for wired Ethernet. The kernel cannot tell a phone's hotspot from a home's Wi-Fi, and a
  /// tunnel can cross any link.
  bool may_be_metered = true;

  bool operator==(const NetworkInterface&) const = default;
};

/// Every method is thread-safe. An exhausted resource is a std::system_error.
class Platform {
 public:
  /// Never decreases, and has a resolution of 100 us or better.
  virtual TimePoint get_current_time() = 0;

  /// Returns microseconds since the Unix epoch.
  virtual uint64_t get_unix_timestamp() = 0;

  /// Returns bytes from a cryptographically secure generator.
  virtual Digest generate_random_seed() = 0;

  /// `name` is a literal of at most 15 characters. The stack needs 256 KiB.
  virtual std::unique_ptr<Thread> start_thread(const char* name, std::function<void()> function) = 0;

  /// Returns how many threads of this process can run at the same time.
  virtual size_t get_core_count() { return 1; }

  /// Must differ in a child of fork(), which has none of its parent's threads.
  virtual uint64_t get_process_id() { return 0; }

  virtual FileSystem& get_file_system() = 0;

  /// Returns `path` as an absolute path without symbolic links. Its last components need not exist.
  virtual Result<std::filesystem::path> resolve_path(const std::filesystem::path& path) = 0;

  /// Most platforms return make_socket_loop() with their SocketDriver.
  virtual std::unique_ptr<NodeLoop> make_node_loop() = 0;

  /// Accepts what inet_pton() accepts. `text` has no null character.
  virtual std::optional<IpAddress> parse_ip_address(const std::string& text) = 0;

  /// Blocks. Returns at least one address, or ErrorCode::kUnavailable.
  virtual Result<std::vector<IpAddress>> look_up_host(const std::string& host) = 0;

  /// Addresses without a route are tried last.
  virtual bool has_route(const SocketAddress& /*address*/) { return true; }

  /// Returns the interfaces that have a route to the Internet, for interface=auto and interface=all.
  virtual std::vector<NetworkInterface> list_network_interfaces() { return {}; }

  virtual size_t get_max_interface_name_bytes() { return 255; }

  /// Returns a value that changes if the interface is created again, or 0 if it does not exist.
  virtual unsigned get_interface_index(const std::string& /*interface_name*/) { return 0; }

  /// Returns the address to which a socket must be bound to use the routes of the interface, if any.
  virtual std::optional<IpAddress> find_source_address(const std::string& /*interface_name*/) { return {}; }

  /// Returns the address of a function of libcurl 7.87 or later. Without it, a fetch cannot use HTTP.
  virtual Result<void*> load_curl_function(const char* /*name*/) {
    return make_error(ErrorCode::kUnavailable, "this platform does not have it");
  }

  /// Calls `function`, in which a write to a closed socket must fail without a signal.
  virtual void call_without_pipe_signal(const std::function<void()>& function) { function(); }

 protected:
  ~Platform() = default;
};

/// The target that RANKCAST_PLATFORM_TARGET names defines it. Threads can use the object while the process
/// exits.
Platform& get_platform();

inline TimePoint get_current_time() { return get_platform().get_current_time(); }
inline uint64_t get_unix_timestamp() { return get_platform().get_unix_timestamp(); }
inline Digest generate_random_seed() { return get_platform().generate_random_seed(); }

inline NodeId generate_node_id() {
  return NodeId{load_big_endian(generate_random_seed().data(), sizeof(NodeId))};
}

}  // namespace rankcast
