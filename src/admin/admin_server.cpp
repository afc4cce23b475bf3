#include "admin/admin_server.hpp"

#include <event2/listener.h>
#include <sys/eventfd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/connection_injector.hpp"
#include "admin/connection_limiter.hpp"
#include "admin/libevent_handles.hpp"
#include "admin/prometheus_format.hpp"
#include "admin/status_checks.hpp"
#include "cli/output.hpp"
#include "io/file_descriptor.hpp"
#include "io/native_address.hpp"
#include "io/tcp_socket.hpp"

namespace rankcast {
namespace {

constexpr int kIdleTimeoutSeconds = 10;
constexpr ssize_t kMaxRequestPartBytes = 8192;
constexpr const char* kPlainTextType = "text/plain; charset=utf-8";

constexpr NativeAddress kAutomaticUnixAddress{{.sin6_family = AF_UNIX}, sizeof(sa_family_t)};

struct Response {
  int status_code = HTTP_OK;
  std::string body;
  const char* content_type = kPlainTextType;
};

Response make_response(const Result<std::string>& body, const char* content_type) {
  if (!body) return {.status_code = HTTP_SERVUNAVAIL, .body = body.error().message + "\n"};
  return {.body = *body, .content_type = content_type};
}

Response make_check_response(const Result<>& result) {
  return make_response(result.map([] { return std::string("ok\n"); }), kPlainTextType);
}

Response route_request(AdminSource& source, evhttp_cmd_type method, std::string_view path) {
  if (method != EVHTTP_REQ_GET && method != EVHTTP_REQ_HEAD) {
    return {.status_code = HTTP_BADMETHOD, .body = "the admin endpoint is read-only\n"};
  }
  if (path == "/metrics") {
    return make_response(source.collect_metrics().map(format_prometheus_text),
                         "text/plain; version=0.0.4; charset=utf-8");
  }
  if (path == "/status") return make_response(source.get_status().map(format_json), "application/json");
  if (path == "/livez") return make_check_response(source.check_liveness());
  if (path == "/healthz") return make_check_response(source.check_health());
  if (path == "/readyz")
    return make_check_response(
        source.check_liveness().and_then([&] { return source.get_status(); }).and_then(check_readiness));
  return {.status_code = HTTP_NOTFOUND, .body = "expected /metrics, /status, /healthz, /livez or /readyz\n"};
}

void handle_request(evhttp_request* request, void* source) {
  const evhttp_cmd_type method = evhttp_request_get_command(request);
  const char* path = evhttp_uri_get_path(evhttp_request_get_evhttp_uri(request));
  const Response response =
      route_request(*static_cast<AdminSource*>(source), method, path != nullptr ? path : "");
  evhttp_add_header(evhttp_request_get_output_headers(request), "Content-Type", response.content_type);
  evhttp_add_header(evhttp_request_get_output_headers(request), "Allow", "GET, HEAD");
  if (method != EVHTTP_REQ_HEAD) {
    evbuffer_add(evhttp_request_get_output_buffer(request), response.body.data(), response.body.size());
  }
  evhttp_send_reply(request, response.status_code, nullptr, nullptr);
}

void handle_stop_event(evutil_socket_t /*descriptor*/, short /*events*/, void* base) {
  event_base_loopbreak(static_cast<event_base*>(base));
}

}  // namespace

struct AdminServer::State {
  LibeventHandle<event_base> base = create_event_base();
  LibeventHandle<evhttp> http = adopt_libevent_object(evhttp_new(base.get()), evhttp_free);
  FileDescriptor stop_descriptor = adopt_descriptor(::eventfd(0, EFD_CLOEXEC), "eventfd");
  LibeventHandle<event> stop_event = adopt_libevent_object(
      event_new(base.get(), stop_descriptor.get(), EV_READ, handle_stop_event, base.get()), event_free);
  std::unique_ptr<ConnectionLimiter> limiter;
  std::shared_ptr<ConnectionInjector> injector;
  std::jthread thread;
};

Result<std::unique_ptr<AdminServer>> AdminServer::start_server(const std::optional<SocketAddress>& address,
                                                               AdminSource& source) {
  auto state = std::make_unique<State>();
  NativeAddress native = address ? to_native_address(*address) : kAutomaticUnixAddress;
  evconnlistener* listener = evconnlistener_new_bind(
      state->base.get(), nullptr, nullptr, LEV_OPT_CLOSE_ON_FREE | LEV_OPT_CLOSE_ON_EXEC | LEV_OPT_REUSEABLE,
      SOMAXCONN, native.get(), static_cast<int>(native.size_bytes));
  if (listener == nullptr) {
    return make_error(ErrorCode::kIo, "cannot bind the admin endpoint to {}: {}",
                      address ? address->to_string() : "a Unix socket", describe_errno());
  }
  evhttp* http = state->http.get();
  evhttp_bind_listener(http, listener);
  state->limiter = std::make_unique<ConnectionLimiter>(*http, *listener);
  evhttp_set_timeout(http, kIdleTimeoutSeconds);
  evhttp_set_max_headers_size(http, kMaxRequestPartBytes);
  evhttp_set_max_body_size(http, kMaxRequestPartBytes);
  evhttp_set_gencb(http, handle_request, &source);
  event_add(state->stop_event.get(), nullptr);
  const int descriptor = evconnlistener_get_fd(listener);
  if (!address) state->injector = std::make_shared<ConnectionInjector>(descriptor);
  return std::unique_ptr<AdminServer>(
      new AdminServer(std::move(state), address ? get_bound_address(descriptor) : SocketAddress{}));
}

AdminServer::AdminServer(std::unique_ptr<State> state, const SocketAddress& address)
    : state_(std::move(state)), address_(address) {
  state_->thread = std::jthread([base = state_->base.get(), state = state_.get()] {
    while (event_base_loop(base, EVLOOP_ONCE) == 0 && event_base_got_break(base) == 0) {
      bufferevent* connection = state->limiter->enforce_limit();
      if (connection != nullptr && state->injector) state->injector->replace_placeholder(*connection);
    }
  });
}

std::function<void(FileDescriptor)> AdminServer::make_connection_handler() const {
  return std::bind_front(&ConnectionInjector::inject_connection, state_->injector);
}

AdminServer::~AdminServer() { ::eventfd_write(state_->stop_descriptor.get(), 1); }

}  // namespace rankcast
