#include "admin/connection_limiter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "io/file_descriptor.hpp"

namespace rankcast {
namespace {

constexpr int kMinConnectionLimit = 4;
constexpr int kMaxConnectionLimit = 64;
constexpr int kDescriptorsPerConnection = 16;
constexpr timeval kAcceptRetryDelay{.tv_usec = 250'000};

void enable_listener(evutil_socket_t /*descriptor*/, short /*events*/, void* listener) {
  evconnlistener_enable(static_cast<evconnlistener*>(listener));
}

/// The connection stays in the kernel's queue, so an immediate retry would be a busy loop.
void handle_accept_error(evconnlistener* listener, void* /*http*/) {
  thread_local uint64_t error_count = 0;
  if (std::has_single_bit(++error_count)) {
    spdlog::warn("the admin endpoint cannot accept a connection: {} (failure {} of this run)",
                 describe_errno(), error_count);
  }
  evconnlistener_disable(listener);
  event_base_once(evconnlistener_get_base(listener), -1, EV_TIMEOUT, enable_listener, listener,
                  &kAcceptRetryDelay);
}

/// bufferevent_free() clears the callbacks.
bool is_released_by_server(const LibeventHandle<bufferevent>& connection) {
  bufferevent_event_cb event_callback = nullptr;
  bufferevent_getcb(connection.get(), nullptr, nullptr, &event_callback, nullptr);
  return event_callback == nullptr;
}

}  // namespace

ConnectionLimiter::ConnectionLimiter(evhttp& http, evconnlistener& listener) : listener_(&listener) {
  evconnlistener_set_error_cb(&listener, handle_accept_error);
  evhttp_set_bevcb(
      &http,
      [](event_base* base, void* limiter) {
        return static_cast<ConnectionLimiter*>(limiter)->add_connection(base);
      },
      this);
}

bufferevent* ConnectionLimiter::add_connection(event_base* base) {
  evconnlistener_disable(listener_);
  has_new_connection_ = true;
  connections_.push_back(
      adopt_libevent_object<bufferevent>(bufferevent_socket_new(base, -1, BEV_OPT_CLOSE_ON_FREE),
                                         [](bufferevent* connection) { bufferevent_decref(connection); }));
  bufferevent_incref(connections_.back().get());
  return connections_.back().get();
}

bufferevent* ConnectionLimiter::enforce_limit() {
  std::erase_if(connections_, is_released_by_server);
  if (!std::exchange(has_new_connection_, false)) return nullptr;
  const int limit =
      std::clamp(::getdtablesize() / kDescriptorsPerConnection, kMinConnectionLimit, kMaxConnectionLimit);
  for (; std::ssize(connections_) > limit; connections_.pop_front()) {
    bufferevent_trigger_event(connections_.front().get(), BEV_EVENT_READING | BEV_EVENT_TIMEOUT, 0);
  }
  evconnlistener_enable(listener_);
  return connections_.back().get();
}

}  // namespace rankcast
