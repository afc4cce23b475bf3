// Parses arbitrary proxy URLs, no_proxy lists, and the headers of proxies and mirrors.
#include "mirror/http_response.hpp"
#include "proxy/tunnel_socket.hpp"
#include "runtime/curl_library.hpp"

namespace rankcast {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteSpan bytes(data, size);
  const std::string_view text = as_string_view(bytes);
  if (const Result<HttpProxy> proxy = parse_proxy_url(text))
    RANKCAST_ASSERT(parse_host_and_port(proxy->address).has_value());
  for (const std::string_view host : {std::string_view("edge.test"), {"192.0.2.1"}, text.substr(0, size / 2)})
    std::ignore = is_host_in_no_proxy_list(text, host);

  if (load_curl_library()) {
    const ProxySettings settings{.https_mirror_source = {.url = std::string(text)}};
    std::ignore = settings.select_mirror_proxy({"https", "cdn.test", "443"});
    for (const char* prefix : {"", "HTTP/", "Content-Range", "Content-Range:", "Date:", "Retry-After:"}) {
      ResponseHeader header;
      header.add_line(prefix + std::string(text));
      RANKCAST_ASSERT(header.get_retry_delay() >= 0s && header.get_retry_delay() <= 10min);
    }
  }

  // The division into segments does not change the result.
  const Result<std::optional<int>> status = ConnectResponseParser().add_bytes(bytes);
  ConnectResponseParser parser;
  Result<std::optional<int>> divided_status = parser.add_bytes(bytes.first(size / 2));
  if (divided_status && !*divided_status) divided_status = parser.add_bytes(bytes.subspan(size / 2));
  RANKCAST_ASSERT(status.value_or(0) == divided_status.value_or(0));
  return 0;
}

}  // namespace rankcast
