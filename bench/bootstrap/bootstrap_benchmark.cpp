// Opens faces to one bootstrap router on loopback at a constant rate, and measures the time to each redirect.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <map>

#include "face/face_table.hpp"
#include "io/event_loop.hpp"

namespace rankcast {
namespace {

constexpr Duration kArrivalSpan = 10s;
constexpr Duration kTimeout = kArrivalSpan + 5s;

/// Replies are held for this long, so that each console repeats its Hello as it does to a distant router.
constexpr Duration kRoundTripTime = 80ms;

class StartingConsoles final : public Node, private FaceListener {
 public:
  StartingConsoles(const NetworkPath& router, int console_count, uint8_t seed)
      : router_(router), console_count_(console_count), faces_({.random_seed = {seed}}) {
    faces_.add_listener(*this);
  }

  void handle_datagram(TimePoint now, const NetworkPath& /*path*/, ByteSpan datagram) override {
    replies_.emplace_back(now + kRoundTripTime, Bytes(datagram.begin(), datagram.end()));
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    start_time_ = std::min(start_time_, now);
    for (; !replies_.empty() && replies_.front().first <= now; replies_.pop_front())
      faces_.handle_datagram(now, router_, replies_.front().second);
    for (; opened_count_ < console_count_ && get_next_arrival_time() <= now; ++opened_count_)
      arrival_times_[faces_.open_face(router_, RedirectPolicy::kAccept)] = get_next_arrival_time();
    is_finished_ = std::ssize(delays_) == console_count_ || now > start_time_ + kTimeout;
    return std::min(faces_.poll(now, sink), now + 500us);
  }

  std::vector<Duration> measure_delays() {
    EventLoop loop;
    loop.add_socket(UdpSocket::open({.local_address = {router_.remote.ip, 0}}).value());
    loop.run_node(*this, [this] { return is_finished_; });
    return delays_;
  }

 private:
  [[nodiscard]] TimePoint get_next_arrival_time() const {
    return start_time_ + (kArrivalSpan * opened_count_ / console_count_);
  }

  void handle_redirect(TimePoint now, FaceId face_id, ByteSpan /*referral*/) override {
    delays_.push_back(now - arrival_times_.extract(face_id).mapped());
    faces_.close_face(face_id);
  }

  NetworkPath router_;
  int console_count_;
  int opened_count_ = 0;
  FaceTable faces_;
  TimePoint start_time_ = kNoDeadline;
  std::deque<std::pair<TimePoint, Bytes>> replies_;
  std::map<FaceId, TimePoint> arrival_times_;
  std::vector<Duration> delays_;
  bool is_finished_ = false;
};

int run_benchmark(uint16_t port, int console_count, int thread_count) {
  const NetworkPath router{.remote = {IpAddress::from_ipv4(0x7F000001), port}};
  std::vector<std::future<std::vector<Duration>>> results(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    results[index] = std::async(std::launch::async, [=] {
      return StartingConsoles(router, (console_count + index) / thread_count, static_cast<uint8_t>(index))
          .measure_delays();
    });
  }
  std::vector<Duration> delays;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(delays));
  fmt::print("{} of {} consoles were redirected\n", delays.size(), console_count);
  if (delays.empty()) return 1;
  std::ranges::sort(delays);
  for (const size_t percent : {50, 99, 100})
    fmt::print("p{}: {:.1f} ms\n", percent, 1000 * to_seconds(delays[(delays.size() - 1) * percent / 100]));
  return 0;
}

}  // namespace
}  // namespace rankcast

int main(int argc, char** argv) try {
  CLI::App app("Measures the redirects of a router on 127.0.0.1 that knows a nearer router");
  uint16_t port = 6363;
  int console_count = 80'000;
  int thread_count = 4;
  app.add_option("--port", port);
  app.add_option("--consoles", console_count, "Consoles that start within 10 s")->check(CLI::PositiveNumber);
  app.add_option("--threads", thread_count)->check(CLI::Range(1, 255));
  CLI11_PARSE(app, argc, argv);
  return rankcast::run_benchmark(port, console_count, thread_count);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
