// The functions of libcurl. The platform loads it on first use, so that only a fetch that needs HTTP depends
// on it.
#pragma once

#include <curl/curl.h>

#include <functional>

#include "base/result.hpp"

namespace rankcast {

struct CurlLibrary {
  decltype(&curl_easy_init) easy_init;
  decltype(&curl_easy_setopt) easy_setopt;
  decltype(&curl_easy_getinfo) easy_getinfo;
  decltype(&curl_easy_strerror) easy_strerror;
  decltype(&curl_easy_cleanup) easy_cleanup;
  decltype(&curl_multi_init) multi_init;
  decltype(&curl_multi_add_handle) multi_add_handle;
  decltype(&curl_multi_remove_handle) multi_remove_handle;
  decltype(&curl_multi_perform) multi_perform;
  decltype(&curl_multi_poll) multi_poll;
  decltype(&curl_multi_info_read) multi_info_read;
  decltype(&curl_multi_cleanup) multi_cleanup;
  decltype(&curl_url) url;
  decltype(&curl_url_set) url_set;
  decltype(&curl_url_get) url_get;
  decltype(&curl_url_cleanup) url_cleanup;
  decltype(&curl_getdate) getdate;
  decltype(&curl_free) free;
};

/// Thread-safe. After a success, the library is initialized, and stays loaded. After an error, which is
/// ErrorCode::kUnavailable, the next call tries again.
Result<> load_curl_library();

/// Requires a successful load_curl_library().
const CurlLibrary& get_curl_library();

/// Every call of libcurl that can use TLS or write to a socket belongs in `function`, which must not block.
/// Returns false without calling it once the application has ended libcurl's OpenSSL, as it may at its exit.
bool run_curl_calls(const std::function<void()>& function);

}  // namespace rankcast
