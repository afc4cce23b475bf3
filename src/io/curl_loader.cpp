#include "io/curl_loader.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <array>

namespace rankcast {
namespace {

constexpr const char* kCurlLibraryName = "libcurl.so.4";

/// Returns whether the application exports another TLS library than OpenSSL 3. Its functions would replace
/// some of those that the system's libcurl calls.
bool has_conflicting_symbols() {
  constexpr std::array kNames{"ERR_get_error", "OPENSSL_cleanse", "SSL_new"};
  return std::ranges::any_of(kNames, [](const char* name) {
    return ::dlsym(RTLD_DEFAULT, name) != ::dlvsym(RTLD_DEFAULT, name, "OPENSSL_3.0.0");
  });
}

}  // namespace

Result<void*> load_system_curl_function(const char* name) {
  void* library = ::dlopen(kCurlLibraryName, RTLD_NOW | RTLD_NOLOAD);
  // RTLD_DEEPBIND also bypasses preloaded libraries, and the sanitizers refuse it.
  if (library == nullptr)
    library = ::dlopen(kCurlLibraryName, RTLD_NOW | (has_conflicting_symbols() ? RTLD_DEEPBIND : 0));
  if (void* function = library != nullptr ? ::dlsym(library, name) : nullptr) return function;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps the message per thread.
  return make_error(ErrorCode::kUnavailable, "{}", ::dlerror());
}

}  // namespace rankcast
