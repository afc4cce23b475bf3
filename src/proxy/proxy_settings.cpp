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
std::pair<std::string, std::string> read_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): the library changes no variable.
    if (value != nullptr && !trim_text(value).empty()) return {name, std::string(trim_text(value))};
  }
  return {};
}

/// Returns the name of a proxy variable whose credentials have an unencoded delimiter, or an empty string.
std::string find_ambiguous_variable() {
  for (const char* name : {"http_proxy", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"}) {
    const std::string url = read_first_variable({name}).second;
    const size_t scheme_end = url.find("://");
    const size_t credentials_end = url.rfind('@');
    if (credentials_end != std::string::npos &&
        url.find_first_of(
            "/?#@", scheme_end != std::string::npos && scheme_end == url.find(':') ? scheme_end + 3 : 0) <
            credentials_end)
      return name;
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

/// libcurl accepts a '*' only as the whole list.
std::string format_curl_no_proxy_list(std::string_view list) {
  std::string text;
  for (const std::string_view entry : split_no_proxy_list(list)) {
    if (entry == "*") return "*";
    text += fmt::format("{}{}", text.empty() ? "" : ",", entry.substr(entry.starts_with("*.") ? 1 : 0));
  }
  return text;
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
  if (to_lowercase(option) == kNoProxyOption) return ProxySettings{.is_from_option = true};
  ProxySettings settings{.no_proxy_list = read_first_variable({"no_proxy", "NO_PROXY"}).second};
  settings.curl_no_proxy_list = format_curl_no_proxy_list(settings.no_proxy_list);
  if (!option.empty()) {
    const Result<HttpProxy> proxy = parse_proxy_url(option);
    if (!proxy)
      return make_error(proxy.error().code, "cannot use the proxy option: {}", proxy.error().message);
    settings.proxy = *proxy;
    settings.is_from_option = true;
    return settings;
  }
  settings.ambiguous_variable_name = find_ambiguous_variable();
  const auto [name, url] = read_first_variable({"https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"});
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
