#include "library/connection.hpp"

#include "library/exception.hpp"

namespace rankcast::client {
namespace {

constexpr Duration kProgressInterval = 100ms;
constexpr Duration kWaitingProgressInterval = 1s;

}  // namespace

Connection::Connection(std::vector<Path> paths, std::string proxy_option)
    : paths_(std::move(paths)),
      proxy_option_(std::move(proxy_option)),
      proxy_(std::make_shared<ProxyClient>(unwrap_result(load_proxy_settings(proxy_option_)))) {
  loop_->set_proxy(proxy_);
  loop_->add_recurring_task(kProgressInterval, [this](TimePoint now) {
    detect_system_sleep(now);
    if (report_progress_) report_progress_();
    return node_->get_resolution().is_waiting ? kWaitingProgressInterval : kProgressInterval;
  });
}

Connection::~Connection() {
  if (!idle_thread_) return;
  is_closing_ = true;
  loop_->wake_node();
  idle_thread_.reset();
}

void Connection::detect_system_sleep(TimePoint now) {
  const Duration offset = std::chrono::microseconds(get_unix_timestamp()) - now.time_since_epoch();
  if (wall_clock_offset_ && offset > *wall_clock_offset_ + kSuspensionThreshold)
    node_->handle_suspension(now);
  wall_clock_offset_ = offset;
}

void Connection::start_fetch(const FetchOptions& options, FetchOutput& output) {
  // A session keeps its token until the expiry, and the next fetch can be that of another player.
  if (options.credentials) is_reusable_ = false;
  if (node_) {
    node_->start_next_fetch(options, output);
    return;
  }
  node_ = std::make_unique<FetchNode>(options, output);
  connector_ = std::make_unique<PathConnector>(*loop_, *node_, *proxy_);
  // One missing interface is a link that can appear later. If all are missing, the configuration is wrong.
  Result<> result;
  bool has_socket = false;
  for (const Path& path : paths_) {
    result = connector_->add_path(path);
    has_socket = has_socket || result.has_value();
  }
  if (!has_socket) unwrap_result(result);
}

void Connection::run_fetch(const std::atomic<bool>& is_cancel_requested,
                           std::function<void()> report_progress) {
  report_progress_ = std::move(report_progress);
  loop_->run_node(*node_, [&] {
    if (is_cancel_requested) node_->cancel_fetch();
    return node_->get_result().has_value();
  });
  report_progress_ = nullptr;
  connector_->remember_routers();
}

void Connection::add_path(const Path& path) {
  is_reusable_ = false;
  std::ignore = connector_->add_path(path);
}

void Connection::remove_path(PathIndex index) {
  is_reusable_ = false;
  connector_->remove_path(index);
}

void Connection::start_idle_thread() {
  is_idle_ = true;
  idle_thread_ = get_platform().start_thread("rankcast-idle", [this] {
    try {
      loop_->run_node(*node_, [this] {
        if (is_closing_) node_->close_connection();
        return is_closing_ || !is_idle_ || node_->is_connection_closed();
      });
    } catch (const std::exception&) {
      is_reusable_ = false;  // The next fetch opens a new connection, and reports the error if it persists.
    }
  });
}

void Connection::stop_idle_thread() {
  is_idle_ = false;
  loop_->wake_node();
  idle_thread_.reset();
}

}  // namespace rankcast::client
