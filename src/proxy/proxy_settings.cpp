#include "proxy/proxy_settings.hpp"

#include <algorithm>
#include <charconv>

#include "base/digest.hpp"
#include "content/name.hpp"
#include "discovery/ip_prefix.hpp"
#include "runtime/curl_library.hpp"

namespace rankcast {
namespace {

/// The default of libcurl, which the mirrors use.
constexpr std::string_view kDefaultProxyPort = "1080";

/// A proxy of the environment is on another host, where these addresses mean that host.
constexpr std::string_view kLoopbackHosts = "localhost,127.0.0.0/8,::1";

constexpr IpPrefix kDiscardPrefix{.address = {{0x01, 0x00}}, .length = 64};

/// Returns the name and the value of the first variable that is not blank, or two empty strings.
ProxySettings::Source read_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): the library changes no variable.
    if (value != nullptr && !trim_text(value).empty()) return {name, std::string(trim_text(value))};
  }
  return {};
}

std::optional<std::string> get_url_part(CURLU* handle, CURLUPart part, unsigned flags = 0) {
  const CurlLibrary& curl = get_curl_library();
  char* text = nullptr;
  if (curl.url_get(handle, part, &text, flags) != CURLUE_OK) return std::nullopt;
  return std::unique_ptr<char, decltype(curl.free)>(text, curl.free).get();
}

/// `entry` is IP or IP/LENGTH.
bool is_address_in_range(const IpAddress& address, std::string_view entry) {
  const size_t slash_index = entry.find('/');
  const Result<IpAddress> base = parse_ip_address(entry.substr(0, slash_index));
  if (!base || slash_index == std::string_view::npos) return base == address;
  const std::string_view digits = entry.substr(slash_index + 1);
  uint8_t length = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), length);
  const int total_length = length + (base->is_ipv4() ? kIpv4MappedPrefixLength : 0);
  return error == std::errc{} && end == digits.data() + digits.size() && total_length <= kMaxIpPrefixLength &&
         IpPrefix::from_address(*base, static_cast<uint8_t>(total_length)).contains_address(address);
}

/// Returns the name in lowercase, with one leading dot and no trailing one.
std::string normalize_domain(std::string_view name) {
  if (name.starts_with("*.")) name.remove_prefix(1);
  if (name.ends_with('.')) name.remove_suffix(1);
  return fmt::format("{}{}", name.starts_with('.') ? "" : ".", to_lowercase(name));
}

std::vector<std::string_view> split_no_proxy_list(std::string_view list) {
  std::vector<std::string_view> entries;
  while (!list.empty()) {
    const std::string_view entry = list.substr(0, list.find_first_of(", \t"));
    list.remove_prefix(std::min(list.size(), entry.size() + 1));
    if (!entry.empty()) entries.push_back(entry);
  }
  return entries;
}

Result<UrlEndpoint> parse_endpoint(const std::string& url, std::string_view default_http_port) {
  RANKCAST_RETURN_IF_ERROR(load_curl_library());
  const CurlLibrary& curl = get_curl_library();
  const std::unique_ptr<CURLU, decltype(curl.url_cleanup)> handle(curl.url(), curl.url_cleanup);
  if (!handle ||
      curl.url_set(handle.get(), CURLUPART_URL, url.c_str(), CURLU_NON_SUPPORT_SCHEME) != CURLUE_OK)
    return make_error(ErrorCode::kUnavailable, "the URL is malformed");
  UrlEndpoint endpoint{to_lowercase(get_url_part(handle.get(), CURLUPART_SCHEME).value_or("")),
                       get_url_part(handle.get(), CURLUPART_HOST).value_or("")};
  std::string_view default_port = endpoint.scheme == "http" ? default_http_port : kDefaultProxyPort;
  if (endpoint.scheme == "https") default_port = "443";
  endpoint.port = get_url_part(handle.get(), CURLUPART_PORT).value_or(std::string(default_port));
  return endpoint;
}

}  // namespace

Result<HttpProxy> parse_proxy_url(std::string_view url) {
  const auto syntax_error = make_error(ErrorCode::kInvalidArgument,
                                       "expected http://[USER:PASSWORD@]HOST:PORT, with percent-encoding for "
                                       "special characters in USER and PASSWORD");
  url = trim_text(url);
  if (to_lowercase(url).starts_with("http://")) url.remove_prefix(url.find("://") + 3);
  if (url.ends_with('/')) url.remove_suffix(1);
  // After an unencoded delimiter, the start of a password would be read as the port, which messages show.
  if (url.find_first_of(std::string_view("/?#\0", 4)) != std::string_view::npos) return syntax_error;

  RANKCAST_RETURN_IF_ERROR(load_curl_library());
  const CurlLibrary& curl = get_curl_library();
  const std::unique_ptr<CURLU, decltype(curl.url_cleanup)> handle(curl.url(), curl.url_cleanup);
  HttpProxy proxy{.url = fmt::format("http://{}", url)};
  if (curl.url_set(handle.get(), CURLUPART_URL, proxy.url.c_str(), 0) != CURLUE_OK) return syntax_error;
  proxy.address =
      fmt::format("{}:{}", get_url_part(handle.get(), CURLUPART_HOST).value_or(""),
                  get_url_part(handle.get(), CURLUPART_PORT).value_or(std::string(kDefaultProxyPort)));
  if (parse_host_and_port(proxy.address).value_or(HostAndPort{}).port == 0) return syntax_error;
  if (url.find('@') == std::string_view::npos) return proxy;
  proxy.credentials =
      fmt::format("{}:{}", get_url_part(handle.get(), CURLUPART_USER, CURLU_URLDECODE).value_or(""),
                  get_url_part(handle.get(), CURLUPART_PASSWORD, CURLU_URLDECODE).value_or(""));
  return proxy;
}

Result<UrlEndpoint> parse_url_endpoint(const std::string& url) { return parse_endpoint(url, "80"); }

Result<std::optional<MirrorProxy>> ProxySettings::select_mirror_proxy(const UrlEndpoint& server) const {
  const Source& source = server.scheme == "https" ? https_mirror_source : http_mirror_source;
  if (source.url.empty() || is_host_in_no_proxy_list(mirror_no_proxy_list, server.host)) return std::nullopt;
  const bool has_scheme =
      source.url.find("://") == source.url.find(':') && source.url.find(':') != std::string::npos;
  const std::string url = has_scheme ? source.url : "http://" + source.url;
  const Result<UrlEndpoint> endpoint = parse_endpoint(url, kDefaultProxyPort);
  // After an unencoded delimiter, a part of the password would be read as the host or port.
  const size_t credentials_end = url.rfind('@');
  if (endpoint && (credentials_end == std::string::npos ||
                   url.find_first_of("/?#@", url.find("://") + 3) == credentials_end))
    return MirrorProxy{url, *endpoint};
  return make_error(
      ErrorCode::kUnavailable,
      "the proxy URL in the variable {} is malformed; percent-encode its user name and password",
      source.variable_name);
}

bool is_host_in_no_proxy_list(std::string_view list, std::string_view host) {
  const Result<IpAddress> address = parse_ip_address(host);
  const std::string domain = normalize_domain(host);
  return std::ranges::any_of(split_no_proxy_list(list), [&](std::string_view entry) {
    return entry == "*" ||
           (address ? is_address_in_range(*address, entry) : domain.ends_with(normalize_domain(entry)));
  });
}

Result<ProxySettings> load_proxy_settings(std::string_view option) {
  option = trim_text(option);
  if (to_lowercase(option) == kNoProxyOption) return ProxySettings{};
  ProxySettings settings{.no_proxy_list = read_first_variable({"no_proxy", "NO_PROXY"}).url};
  settings.mirror_no_proxy_list = settings.no_proxy_list;
  if (!option.empty()) {
    const Result<HttpProxy> proxy = parse_proxy_url(option);
    if (!proxy)
      return make_error(proxy.error().code, "cannot use the proxy option: {}", proxy.error().message);
    settings.proxy = *proxy;
    settings.http_mirror_source.url = settings.https_mirror_source.url = proxy->url;
    return settings;
  }
  // A web server sets HTTP_PROXY for its CGI programs from a field of the request, so that is not read.
  settings.http_mirror_source = read_first_variable({"http_proxy", "all_proxy", "ALL_PROXY"});
  settings.https_mirror_source =
      read_first_variable({"https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"});
  const auto& [name, url] = settings.https_mirror_source;
  if (url.empty()) return settings;
  settings.no_proxy_list += fmt::format(",{}", kLoopbackHosts);
  // Other programs share the variable, and may support its scheme. It must not prevent a fetch over UDP.
  if (const Result<HttpProxy> proxy = parse_proxy_url(url)) {
    settings.proxy = *proxy;
  } else {
    settings.error_message = fmt::format("the variable {} is ignored: {}", name, proxy.error().message);
  }
  return settings;
}

SocketAddress make_placeholder_address(const HostAndPort& router) {
  SocketAddress address{.ip = kDiscardPrefix.address, .port = router.port};
  const auto interface_id = std::span(address.ip.bytes).subspan(kDiscardPrefix.length / 8);
  std::copy_n(compute_sha256(as_byte_span(router.host)).begin(), interface_id.size(), interface_id.begin());
  return address;
}

bool is_placeholder_address(const SocketAddress& address) {
  return kDiscardPrefix.contains_address(address.ip);
}

}  // namespace rankcast
