// The Platform of Linux.
#include <dlfcn.h>
#include <link.h>
#include <net/if.h>
#include <netdb.h>
#include <pthread.h>

#include "io/blocked_signal.hpp"
#include "io/cgroups.hpp"
#include "io/curl_loader.hpp"
#include "io/event_loop.hpp"
#include "io/native_lookup.hpp"
#include "io/network_interfaces.hpp"
#include "io/posix_file_system.hpp"
#include "io/routing_tables.hpp"
#include "runtime/standard_platform.hpp"

namespace rankcast {
namespace {

/// Keeps a plug-in that links librankcast.a loaded after dlclose(): the thread of a DNS lookup can outlive
/// its fetch, and OpenSSL runs a destructor at the exit of each thread that has used it.
[[gnu::constructor]] void pin_shared_object() {
  Dl_info symbol{};
  void* object = nullptr;
  if (::dladdr1(reinterpret_cast<void*>(&pin_shared_object), &symbol, &object, RTLD_DL_LINKMAP) == 0) return;
  // The name of the main program is empty, for which dlopen() opens no file.
  ::dlopen(static_cast<link_map*>(object)->l_name, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
}

class LinuxPlatform final : public StandardPlatform {
 public:
  Digest generate_random_seed() override {
    Digest seed{};
    throw_if_failed(::getentropy(seed.data(), seed.size()), "getentropy");
    return seed;
  }

  std::unique_ptr<Thread> start_thread(const char* name, std::function<void()> function) override {
    return StandardPlatform::start_thread(name, [name, function = std::move(function)] {
      ::pthread_setname_np(::pthread_self(), name);
      function();
    });
  }

  size_t get_core_count() override { return count_usable_cpus(); }

  uint64_t get_process_id() override { return ::getpid(); }

  FileSystem& get_file_system() override { return file_system_; }

  Result<std::filesystem::path> resolve_path(const std::filesystem::path& path) override try {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIo, "cannot write {}: {}", path.string(), error.code().message());
  }

  std::unique_ptr<NodeLoop> make_node_loop() override { return std::make_unique<EventLoop>(); }

  std::optional<IpAddress> parse_ip_address(const std::string& text) override {
    return parse_native_address(text);
  }

  Result<std::vector<IpAddress>> look_up_host(const std::string& host) override {
    return look_up_native_addresses(host, ::gai_strerror);
  }

  /// Connecting a UDP socket looks up the route and sends nothing.
  bool has_route(const SocketAddress& address) override {
    NativeAddress native = to_native_address(address);
    const FileDescriptor descriptor(::socket(native.get()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    return descriptor.is_valid() && ::connect(descriptor.get(), native.get(), native.size_bytes) == 0;
  }

  std::vector<NetworkInterface> list_network_interfaces() override {
    return rankcast::list_network_interfaces();
  }

  size_t get_max_interface_name_bytes() override { return IFNAMSIZ - 1; }

  unsigned get_interface_index(const std::string& interface_name) override {
    return ::if_nametoindex(interface_name.c_str());
  }

  std::optional<IpAddress> find_source_address(const std::string& interface_name) override {
    return find_policy_source_address(interface_name);
  }

  Result<void*> load_curl_function(const char* name) override { return load_system_curl_function(name); }

  void call_without_pipe_signal(const std::function<void()>& function) override {
    const BlockedSignal signal(SIGPIPE);
    function();
    signal.discard_signal();
  }

 private:
  PosixFileSystem file_system_{SyncSupport::kOptional};
};

}  // namespace

Platform& get_platform() {
  static auto* const platform = new LinuxPlatform;
  return *platform;
}

}  // namespace rankcast
