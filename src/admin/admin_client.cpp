#include "admin/admin_client.hpp"

#include <nlohmann/json.hpp>

#include "admin/libevent_handles.hpp"

namespace rankcast {
namespace {

constexpr ssize_t kMaxResponseBytes = ssize_t{64} << 20;

/// Bounds the recursion of the code that formats a status.
constexpr int kMaxNestingDepth = 16;

struct Exchange {
  LibeventHandle<event_base> base = create_event_base();
  int status_code = 0;  ///< 0 without a response.
  std::string body;
};

void handle_response(evhttp_request* request, void* argument) {
  auto& exchange = *static_cast<Exchange*>(argument);
  event_base_loopbreak(exchange.base.get());
  if (request == nullptr) return;
  exchange.status_code = evhttp_request_get_response_code(request);
  evbuffer* input = evhttp_request_get_input_buffer(request);
  exchange.body.resize(evbuffer_get_length(input));
  evbuffer_remove(input, exchange.body.data(), exchange.body.size());
}

void run_exchange(Exchange& exchange, const SocketAddress& address, const std::string& path,
                  Duration timeout) {
  const auto connection = adopt_libevent_object(
      evhttp_connection_base_new(exchange.base.get(), nullptr, address.ip.to_string().c_str(), address.port),
      evhttp_connection_free);
  evhttp_connection_set_max_headers_size(connection.get(), kMaxResponseBytes);
  evhttp_connection_set_max_body_size(connection.get(), kMaxResponseBytes);
  auto request = adopt_libevent_object(evhttp_request_new(handle_response, &exchange), evhttp_request_free);
  evhttp_add_header(evhttp_request_get_output_headers(request.get()), "Host", address.to_string().c_str());
  evhttp_make_request(connection.get(), request.release(), EVHTTP_REQ_GET, path.c_str());
  const timeval limit{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  event_base_loopexit(exchange.base.get(), &limit);
  event_base_dispatch(exchange.base.get());
}

}  // namespace

Result<std::string> request_text(const SocketAddress& address, const std::string& path, Duration timeout) {
  Exchange exchange;
  run_exchange(exchange, address, path, timeout);
  if (exchange.status_code == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "no HTTP response from {}; expected the --admin address of a daemon",
                      address.to_string());
  }
  if (exchange.status_code != HTTP_OK) {
    return make_error(ErrorCode::kUnavailable, "http://{}{} returned HTTP status {}", address.to_string(),
                      path, exchange.status_code);
  }
  return std::move(exchange.body);
}

Result<nlohmann::json> request_status(const SocketAddress& address, Duration timeout) {
  const Result<std::string> body = request_text(address, "/status", timeout);
  RANKCAST_RETURN_IF_ERROR(body);
  const auto is_within_depth_limit = [](int depth, auto /*event*/, const auto& /*value*/) {
    return depth < kMaxNestingDepth;
  };
  nlohmann::json status = nlohmann::json::parse(*body, is_within_depth_limit, false);
  if (!status.is_object()) {
    return make_error(ErrorCode::kOther, "http://{}/status did not return a JSON object",
                      address.to_string());
  }
  return status;
}

}  // namespace rankcast
