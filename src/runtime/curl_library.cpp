#include "runtime/curl_library.hpp"

#include <openssl/crypto.h>

#include <atomic>
#include <cstring>
#include <mutex>
#include <shared_mutex>

#include "runtime/platform.hpp"

namespace rankcast {
namespace {

struct CurlState {
  std::mutex load_mutex;
  std::optional<CurlLibrary> library;
  std::shared_mutex call_mutex;  ///< Shared by the running calls.
  std::atomic<bool> is_stopped = false;
  std::atomic<uint64_t> process_id = 0;  ///< Of the last call.
};

CurlState& get_curl_state() {
  // Threads can use it while the process exits.
  static auto* const state = new CurlState;
  return *state;
}

void stop_curl_calls() {
  CurlState& state = get_curl_state();
  state.is_stopped = true;
  // A child of fork() lacks the threads that hold the lock.
  if (state.process_id == get_platform().get_process_id()) const std::scoped_lock lock(state.call_mutex);
}

/// The exit handler of libcurl's OpenSSL would run before the destructors of the application's globals, which
/// can still own a running fetch. It cannot be disabled if the application has used that OpenSSL first.
/// Returns false if its cleanup has begun.
bool prepare_curl_openssl_for_exit() {
  const Result<void*> initialize_openssl = get_platform().load_curl_function("OPENSSL_init_crypto");
  const Result<void*> add_cleanup_handler = get_platform().load_curl_function("OPENSSL_atexit");
  if (!initialize_openssl || !add_cleanup_handler) return true;
  const auto is_openssl_usable = [&] {
    return reinterpret_cast<decltype(&OPENSSL_init_crypto)>(*initialize_openssl)(OPENSSL_INIT_NO_ATEXIT,
                                                                                 nullptr) == 1;
  };
  // A cleanup that begins before the second check may have missed the handler.
  return is_openssl_usable() &&
         reinterpret_cast<decltype(&OPENSSL_atexit)>(*add_cleanup_handler)(stop_curl_calls) == 1 &&
         is_openssl_usable();
}

Result<CurlLibrary> load_curl_functions() {
  Result<> result;
  const auto load_function = [&]<class Function>(Function& function, const char* name) {
    if (!result) return;
    result = get_platform().load_curl_function(name).map(
        [&](void* address) { function = reinterpret_cast<Function>(address); });
  };
  CurlLibrary curl{};
  decltype(&curl_global_init_mem) global_init = nullptr;
  load_function(global_init, "curl_global_init_mem");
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
  load_function(curl.getdate, "curl_getdate");
  load_function(curl.free, "curl_free");
  if (!result) return make_error(ErrorCode::kUnavailable, "cannot load libcurl: {}", result.error().message);
  CURLcode code = CURLE_FAILED_INIT;
  if (prepare_curl_openssl_for_exit()) {
    // With its own symbol scope, libcurl would pass the results of the application's strdup() to another
    // free().
    run_curl_calls([&] {
      code = global_init(CURL_GLOBAL_DEFAULT, std::malloc, std::free, std::realloc, strdup, std::calloc);
    });
  }
  if (code != CURLE_OK)
    return make_error(ErrorCode::kUnavailable, "cannot initialize libcurl: {}", curl.easy_strerror(code));
  return curl;
}

}  // namespace

Result<> load_curl_library() {
  CurlState& state = get_curl_state();
  const std::scoped_lock lock(state.load_mutex);
  if (state.library) return {};
  return load_curl_functions().map([&](const CurlLibrary& library) { state.library = library; });
}

const CurlLibrary& get_curl_library() { return *get_curl_state().library; }

bool run_curl_calls(const std::function<void()>& function) {
  CurlState& state = get_curl_state();
  state.process_id = get_platform().get_process_id();
  const std::shared_lock lock(state.call_mutex);
  if (state.is_stopped) return false;
  get_platform().call_without_pipe_signal(function);
  return true;
}

}  // namespace rankcast
