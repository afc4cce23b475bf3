// The MirrorSource of a web server. Each connection has a thread, which also decrypts and hashes.
#pragma once

#include "client/mirror_source.hpp"
#include "mirror/http_connection.hpp"
#include "runtime/node_loop.hpp"

namespace rankcast {

/// Returns whether `address` starts with the scheme of a mirror.
bool is_mirror_url(std::string_view address);

/// Returns the URL without a trailing '/', or ErrorCode::kInvalidArgument. Requires is_mirror_url().
Result<std::string> parse_mirror_url(std::string_view url);

/// `loop` outlives the result, which starts no thread before its first request.
std::shared_ptr<MirrorSource> make_http_mirror(NodeLoop& loop, HttpOptions options);

}  // namespace rankcast
