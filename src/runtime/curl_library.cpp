#include "runtime/curl_library.hpp"

#include <openssl/crypto.h>

#include "runtime/platform.hpp"

namespace rankcast {
namespace {

/// libcurl can have its own copy of OpenSSL. The exit handler of that copy would run before the destructors
/// of the application's globals, which can still own a running fetch.
void disable_curl_openssl_exit_handler() {
  const Result<void*> address = get_platform().load_curl_function("OPENSSL_init_crypto");
  if (!address) return;
  const auto initialize_openssl = reinterpret_cast<decltype(&OPENSSL_init_crypto)>(*address);
  initialize_openssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

Result<CurlLibrary> load_curl_functions() {
  Result<> result;
  const auto load_function = [&]<class Function>(Function& function, const char* name) {
    if (!result) return;
    result = get_platform().load_curl_function(name).map(
        [&](void* address) { function = reinterpret_cast<Function>(address); });
  };
  CurlLibrary curl{};
  decltype(&curl_global_init) global_init = nullptr;
  load_function(global_init, "curl_global_init");
  load_function(curl.easy_init, "curl_easy_init");
  load_function(curl.easy_setopt, "curl_easy_setopt");
  load_function(curl.easy_getinfo, "curl_easy_getinfo");
  load_function(curl.easy_strerror, "curl_easy_strerror");
  load_function(curl.easy_cleanup, "curl_easy_cleanup");
  load_function(curl.multi_init, "curl_multi_init");
  load_function(curl.multi_add_handle, "curl_multi_add_handle");
  load_function(curl.multi_remove_handle, "curl_multi_remove_handle");
  load_function(curl.multi_perform, "curl_multi_perform");
  load_function(curl.multi_poll, "curl_multi_poll");
  load_function(curl.multi_info_read, "curl_multi_info_read");
  load_function(curl.multi_cleanup, "curl_multi_cleanup");
  load_function(curl.url, "curl_url");
  load_function(curl.url_set, "curl_url_set");
  load_function(curl.url_get, "curl_url_get");
  load_function(curl.url_cleanup, "curl_url_cleanup");
  load_function(curl.free, "curl_free");
  if (!result) return make_error(ErrorCode::kUnavailable, "cannot load libcurl: {}", result.error().message);
  disable_curl_openssl_exit_handler();
  if (const CURLcode code = global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK)
    return make_error(ErrorCode::kUnavailable, "cannot initialize libcurl: {}", curl.easy_strerror(code));
  return curl;
}

}  // namespace

const Result<CurlLibrary>& load_curl_library() {
  // Threads can use it while the process exits.
  static const auto* const library = new Result<CurlLibrary>(load_curl_functions());
  return *library;
}

}  // namespace rankcast
