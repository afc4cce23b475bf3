// Bounds the file descriptors of an HTTP server, which libevent 2.1 does not. A new connection displaces the
// oldest, so idle connections can neither starve the store of descriptors nor block a health check.
#pragma once

#include <event2/bufferevent.h>
#include <event2/listener.h>

#include <deque>

#include "admin/libevent_handles.hpp"

namespace rankcast {

class ConnectionLimiter {
 public:
  /// `listener` is bound to `http`, and both outlive the limiter.
  ConnectionLimiter(evhttp& http, evconnlistener& listener);
  ConnectionLimiter(const ConnectionLimiter&) = delete;
  ConnectionLimiter& operator=(const ConnectionLimiter&) = delete;

  /// Call it after each iteration of the event loop. The server accepts one connection between two calls.
  /// Returns that connection, or nullptr.
  bufferevent* enforce_limit();

 private:
  bufferevent* add_connection(event_base* base);

  evconnlistener* listener_;
  std::deque<LibeventHandle<bufferevent>> connections_;  ///< One reference to each, oldest first.
  bool has_new_connection_ = false;
};

}  // namespace rankcast
