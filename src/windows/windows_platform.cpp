// The Platform of Windows 10 version 1803 and later.
#include "io/native_lookup.hpp"
#include "runtime/socket_loop.hpp"
#include "runtime/standard_platform.hpp"
#include "windows/network_adapters.hpp"
#include "windows/windows_file_system.hpp"
#include "windows/windows_path.hpp"
#include "windows/winsock_driver.hpp"
// It needs windows.h.
#include <bcrypt.h>

namespace rankcast {
namespace {

class WindowsPlatform final : public StandardPlatform {
 public:
  WindowsPlatform() {
    // Otherwise files would get wrong names. See cmake/mingw.cmake.
    const std::string text = "\xC3\xA9";
    if (std::filesystem::path(text) / text.c_str() / std::string_view(text) != L"\u00E9/\u00E9/\u00E9")
      throw std::system_error(ERROR_NO_UNICODE_TRANSLATION, std::system_category(),
                              "std::filesystem::path does not decode UTF-8 in this program; use the DLL");
    WSADATA data{};
    if (const int error_code = ::WSAStartup(MAKEWORD(2, 2), &data); error_code != 0)
      throw std::system_error(error_code, std::system_category(), "WSAStartup");
    // The thread of a DNS lookup can outlive its fetch, so FreeLibrary() must not unload this code.
    HMODULE module = nullptr;
    ::GetModuleHandleExW(GET_MODULE_HANDLE_EX_FLAG_PIN | GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS,
                         reinterpret_cast<LPCWSTR>(&get_platform), &module);
  }

  /// Consoles align their probes by this clock, and MinGW's system_clock advances only every 15.6 ms.
  uint64_t get_unix_timestamp() override {
    FILETIME time{};
    ::GetSystemTimePreciseAsFileTime(&time);
    return (std::bit_cast<uint64_t>(time) - kUnixEpochTicks) / 10;
  }

  Digest generate_random_seed() override {
    Digest seed{};
    check_windows_call(
        BCRYPT_SUCCESS(::BCryptGenRandom(nullptr, seed.data(), seed.size(), BCRYPT_USE_SYSTEM_PREFERRED_RNG)),
        "BCryptGenRandom");
    return seed;
  }

  size_t get_core_count() override { return ::GetActiveProcessorCount(ALL_PROCESSOR_GROUPS); }

  FileSystem& get_file_system() override { return *file_system_; }

  Result<std::filesystem::path> resolve_path(const std::filesystem::path& path) override {
    return resolve_windows_path(path);
  }

  std::unique_ptr<NodeLoop> make_node_loop() override { return make_socket_loop(make_winsock_driver()); }

  std::optional<IpAddress> parse_ip_address(const std::string& text) override {
    return parse_native_address(text);
  }

  Result<std::vector<IpAddress>> look_up_host(const std::string& host) override {
    return look_up_native_addresses(host, describe_windows_error);
  }

  std::vector<NetworkInterface> list_network_interfaces() override {
    std::vector<NetworkInterface> interfaces;
    std::ranges::copy_if(list_network_adapters(), std::back_inserter(interfaces),
                         &NetworkAdapter::has_gateway);
    return interfaces;
  }

  unsigned get_interface_index(const std::string& interface_name) override {
    return find_adapter_index(interface_name);
  }

  /// Searches the directory of the program and that of the system, but not the current one or PATH.
  Result<void*> load_curl_function(const char* name) override {
    HMODULE library = ::LoadLibraryExW(L"libcurl.dll", nullptr, LOAD_LIBRARY_SEARCH_DEFAULT_DIRS);
    if (FARPROC function = library != nullptr ? ::GetProcAddress(library, name) : nullptr)
      return reinterpret_cast<void*>(function);
    return make_error(ErrorCode::kUnavailable, "libcurl.dll: {}", describe_windows_error(::GetLastError()));
  }

 private:
  std::unique_ptr<FileSystem> file_system_ = make_windows_file_system();
};

}  // namespace

Platform& get_platform() {
  static auto* const platform = new WindowsPlatform;
  return *platform;
}

}  // namespace rankcast
