// Runs a FetchSession on its own thread. Calls from other threads become tasks of its event loop.
#include "rankcast/fetch.hpp"

#include <future>

#include "library/connection_pool.hpp"
#include "library/exception.hpp"
#include "library/fetch_session.hpp"
#include "library/interface_paths.hpp"
#include "library/path_syntax.hpp"
#include "library/transfer_control.hpp"
#include "runtime/exception_text.hpp"

namespace rankcast::client {
namespace {

/// Includes removed paths.
constexpr size_t kMaxPathCount = 1024;

constexpr Duration kInterfaceCheckInterval = 500ms;

void validate_path_count(size_t path_count) {
  check_argument(path_count <= kMaxPathCount, "a fetch can have at most {} paths", kMaxPathCount);
}

Outcome convert_exception(const std::exception_ptr& exception) noexcept try {
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    return {Status::kOtherError, describe_exception(error)};
  }
} catch (const std::bad_alloc&) {
  return {Status::kOtherError, "out of memory"};  // A string this short needs no allocation.
}

}  // namespace

class Fetch::Implementation {
 public:
  /// `pool` may be null.
  Implementation(const std::shared_ptr<ConnectionPool>& pool, Options options)
      : options_(std::move(options)),
        interface_paths_(options_.paths, [] { return get_platform().list_network_interfaces(); }),
        pool_(pool),
        control_(options_.queue ? options_.queue->state_ : nullptr, options_),
        path_count_(options_.paths.size()) {
    validate_path_count(path_count_);
    std::ranges::for_each(options_.paths, validate_path);
    connection_ = pool ? pool->take_connection(options_.paths, options_.proxy)
                       : std::make_unique<Connection>(options_.paths, options_.proxy);
    session_ =
        std::make_shared<FetchSession>(*connection_, options_, pool ? ConnectionPool::kKeepAliveTime : 0s);
    apply_settings();
    progress_ = get_session_progress();
    thread_ = get_platform().start_thread("rankcast-fetch", [this] { run_thread(); });
  }

  /// Runs `command` on the fetch's thread, unless the fetch has ended.
  void post_command(std::function<void(Connection&)> command) {
    const std::scoped_lock lock(connection_mutex_);
    if (!connection_) return;
    // The task can stay queued until the connection serves another fetch.
    connection_->get_loop().post_task([connection = connection_.get(), session = std::weak_ptr(session_),
                                       command = std::move(command)](TimePoint /*now*/) {
      if (!session.expired()) command(*connection);
    });
  }

  void post_setting(std::function<void(TransferControl&)> change_setting) {
    post_command([this, change_setting = std::move(change_setting)](Connection& /*connection*/) {
      change_setting(control_);
      apply_settings();
    });
  }

  /// Allocates nothing, because the destructor calls it.
  void request_cancellation() {
    is_cancel_requested_ = true;
    const std::scoped_lock lock(connection_mutex_);
    if (connection_) connection_->get_loop().wake_node();
  }

  size_t add_path(const Path& path) {
    validate_path(path);
    const std::scoped_lock lock(mutex_);
    validate_path_count(path_count_ + 1);
    post_command([path](Connection& connection) { connection.add_path(path); });
    return path_count_++;
  }

  void remove_path(size_t index) {
    const std::scoped_lock lock(mutex_);
    check_argument(index < path_count_, "the fetch has no path with index {}", index);
    post_command([index](Connection& connection) { connection.remove_path(index); });
  }

 private:
  friend class Fetch;

  void run_thread() {
    Outcome outcome;
    std::exception_ptr exception;
    try {
      outcome = session_->run_fetch(is_cancel_requested_, [this] {
        follow_interfaces();
        apply_settings();
        publish_progress();
      });
      control_.share_budgets(connection_->get_node());
      publish_progress();
    } catch (const std::exception&) {
      exception = std::current_exception();
    }
    // Whoever sees the outcome may start another fetch with the same output and connection.
    release_resources(!exception && outcome.status == Status::kOk);
    outcome_promise_.set_value(exception ? convert_exception(exception) : std::move(outcome));
    if (options_.on_outcome) options_.on_outcome(outcome_.get());
  }

  void release_resources(bool is_successful) {
    std::unique_lock lock(connection_mutex_);
    std::unique_ptr<Connection> connection = std::move(connection_);
    lock.unlock();
    control_.leave_queue();
    session_.reset();
    const std::shared_ptr<ConnectionPool> pool = pool_.lock();
    if (pool && is_successful) pool->return_connection(std::move(connection));
  }

  void follow_interfaces() {
    const TimePoint start_time = get_current_time();
    if (start_time < interface_check_time_) return;
    interface_paths_.update_paths(std::bind_front(&Implementation::add_path, this),
                                  std::bind_front(&Implementation::remove_path, this));
    // A check blocks the transfer while it reads every route, of which a host can have a million.
    constexpr int kIntervalPerCheckDuration = 50;
    interface_check_time_ =
        start_time + std::max<Duration>(kInterfaceCheckInterval,
                                        kIntervalPerCheckDuration * (get_current_time() - start_time));
  }

  void apply_settings() { control_.apply_settings(*session_, connection_->get_node()); }

  [[nodiscard]] Progress get_session_progress() const {
    Progress progress = session_->get_progress();
    progress.is_queued = control_.is_queued();
    return progress;
  }

  void publish_progress() {
    const Progress progress = get_session_progress();
    {
      const std::scoped_lock lock(mutex_);
      progress_ = progress;
      turn_ = session_->get_turn();
    }
    if (options_.on_progress) options_.on_progress(progress);
  }

  uint64_t process_id_ = get_platform().get_process_id();
  Options options_;
  InterfacePaths interface_paths_;
  TimePoint interface_check_time_;
  std::weak_ptr<ConnectionPool> pool_;
  TransferControl control_;
  std::mutex connection_mutex_;
  std::unique_ptr<Connection> connection_;  ///< Null after the fetch has ended.
  std::shared_ptr<FetchSession> session_;
  std::atomic<bool> is_cancel_requested_ = false;
  std::promise<Outcome> outcome_promise_;
  std::shared_future<Outcome> outcome_ = outcome_promise_.get_future();

  std::mutex mutex_;  ///< Guards the next three members.
  Progress progress_;
  std::optional<Turn> turn_;
  size_t path_count_;

  std::unique_ptr<Thread> thread_;
};

Client::Client()
    : pool_(new ConnectionPool, [process_id = get_platform().get_process_id()](const ConnectionPool* pool) {
        if (process_id == get_platform().get_process_id()) delete pool;  // See ~Fetch().
      }) {}

Queue::Queue() : state_(std::make_shared<FetchQueue>()) {}

void Queue::set_rate_limit(std::optional<double> rate_limit_bps) {
  validate_rate_limit(rate_limit_bps);
  state_->set_rate_limit(rate_limit_bps);
}

Fetch::Fetch(Options options) : Fetch(nullptr, std::move(options)) {}

Fetch::Fetch(const Client& client, Options options) : Fetch(client.pool_, std::move(options)) {}

Fetch::Fetch(const std::shared_ptr<ConnectionPool>& pool, Options options) try
    : implementation_(std::make_unique<Implementation>(pool, std::move(options))) {
} catch (const std::system_error& error) {
  throw Exception(Status::kOtherError, describe_exception(error));
}

Fetch::~Fetch() {
  // A forked child that calls exit() would wait for its parent's threads, and delete its parent's files.
  if (implementation_->process_id_ != get_platform().get_process_id()) {
    std::ignore = implementation_.release();
    return;
  }
  cancel_transfer();
  implementation_->thread_.reset();  // The callbacks may use this object until they return.
}

size_t Fetch::add_path(const Path& path) { return implementation_->add_path(path); }

void Fetch::remove_path(size_t index) { implementation_->remove_path(index); }

void Fetch::set_rate_limit(std::optional<double> rate_limit_bps) {
  validate_rate_limit(rate_limit_bps);
  implementation_->post_setting(
      [rate_limit_bps](TransferControl& control) { control.set_rate_limit(rate_limit_bps); });
}

void Fetch::set_priority(int priority) { implementation_->control_.set_priority(priority); }

void Fetch::set_background(bool is_background) {
  implementation_->post_command(
      [is_background](Connection& connection) { connection.get_node().set_background(is_background); });
}

void Fetch::pause_transfer() {
  implementation_->post_setting([](TransferControl& control) { control.set_paused(true); });
}

void Fetch::resume_transfer() {
  implementation_->post_setting([](TransferControl& control) { control.set_paused(false); });
}

void Fetch::cancel_transfer() { implementation_->request_cancellation(); }

std::optional<Turn> Fetch::get_turn() const {
  const std::scoped_lock lock(implementation_->mutex_);
  return implementation_->turn_;
}

Progress Fetch::get_progress() const {
  const std::scoped_lock lock(implementation_->mutex_);
  Progress progress = implementation_->progress_;
  // A path can be newer than the snapshot.
  if (implementation_->outcome_.wait_for(0s) != std::future_status::ready)
    progress.paths.resize(implementation_->path_count_);
  return progress;
}

Outcome Fetch::wait_for_outcome() const { return implementation_->outcome_.get(); }

std::optional<Outcome> Fetch::wait_for_outcome(std::chrono::milliseconds timeout) const {
  // A longer timeout would overflow the clock.
  constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);
  if (implementation_->outcome_.wait_for(std::clamp(timeout, 0ms, kMaxTimeout)) != std::future_status::ready)
    return std::nullopt;
  return wait_for_outcome();
}

}  // namespace rankcast::client
