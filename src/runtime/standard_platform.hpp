// The parts of a Platform that the C++ standard library can provide.
#pragma once

#include <thread>

#include "runtime/platform.hpp"

namespace rankcast {

class StandardPlatform : public Platform {
 public:
  TimePoint get_current_time() override { return std::chrono::steady_clock::now(); }

  uint64_t get_unix_timestamp() override {
    return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us);
  }

  std::unique_ptr<Thread> start_thread(const char* /*name*/, std::function<void()> function) override {
    return std::make_unique<StandardThread>(std::move(function));
  }

 protected:
  ~StandardPlatform() = default;

 private:
  class StandardThread final : public Thread {
   public:
    explicit StandardThread(std::function<void()> function) : thread_(std::move(function)) {}
    void detach() override { thread_.detach(); }

   private:
    std::jthread thread_;
  };
};

}  // namespace rankcast
