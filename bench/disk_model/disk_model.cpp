// Mounts IMAGE over the file MOUNT_POINT, with the timing of a hard disk that has one head and no write
// cache.
//
// A request takes its size / 80 MB/s, plus 10 ms unless it follows the previous one. A short forward gap
// takes its rotation time instead. A flush takes 10 ms. A read continues for READ_AHEAD_BYTES into one of 16
// cache segments, whose hits take no time. SIGUSR1 prints and resets the counters.
//
// Usage: disk_model_benchmark IMAGE MOUNT_POINT READ_AHEAD_BYTES
#define FUSE_USE_VERSION 31
#include <fuse.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <deque>
#include <iostream>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

constexpr double kBytesPerSecond = 80e6;
constexpr double kSeekSeconds = 0.010;
constexpr size_t kCacheSegmentCount = 16;

/// The model's clock may trail the real one by this much, so that the cost of FUSE does not add to a request.
constexpr std::chrono::milliseconds kMaxCredit{2};

struct Disk {
  int image_descriptor = -1;
  off_t read_ahead_bytes = 0;
  off_t head_offset = 0;
  Clock::time_point busy_end_time;
  std::deque<std::pair<off_t, off_t>> cache_segments;
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> written_bytes = 0;
  std::atomic<uint64_t> seek_count = 0;
  std::atomic<uint64_t> flush_count = 0;
  std::atomic<double> busy_seconds = 0;

  void occupy_head(double seconds) {
    busy_seconds += seconds;
    busy_end_time = std::max(busy_end_time, Clock::now() - kMaxCredit) +
                    std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
    std::this_thread::sleep_until(busy_end_time);
  }

  void transfer_range(off_t offset, off_t end_offset) {
    const double gap_seconds = static_cast<double>(offset - head_offset) / kBytesPerSecond;
    const bool needs_seek = gap_seconds < 0 || gap_seconds > kSeekSeconds;
    if (needs_seek) ++seek_count;
    head_offset = end_offset;
    occupy_head((needs_seek ? kSeekSeconds : gap_seconds) +
                (static_cast<double>(end_offset - offset) / kBytesPerSecond));
  }

  void read_range(off_t offset, off_t end_offset) {
    for (const auto& [begin, end] : cache_segments) {
      if (begin <= offset && offset < end) offset = end;
    }
    if (offset >= end_offset) return;
    transfer_range(offset, end_offset + read_ahead_bytes);
    if (read_ahead_bytes > 0) cache_segments.emplace_back(offset, end_offset + read_ahead_bytes);
    if (cache_segments.size() > kCacheSegmentCount) cache_segments.pop_front();
  }

  void report_counters(const sigset_t& signals) {
    for (int number = 0; sigwait(&signals, &number) == 0;) {
      std::cout << "disk read " << read_bytes.exchange(0) / 1'000'000 << " MB, wrote "
                << written_bytes.exchange(0) / 1'000'000 << " MB, " << seek_count.exchange(0) << " seeks, "
                << flush_count.exchange(0) << " flushes, busy " << static_cast<int>(busy_seconds.exchange(0))
                << " s\n"
                << std::flush;
    }
  }
};

Disk& get_disk() { return *static_cast<Disk*>(fuse_get_context()->private_data); }

fuse_operations make_operations() {
  fuse_operations operations{};
  operations.getattr = [](const char* /*path*/, struct stat* status, fuse_file_info* /*file*/) {
    return fstat(get_disk().image_descriptor, status);
  };
  operations.open = [](const char* /*path*/, fuse_file_info* file) {
    file->direct_io = 1;
    return 0;
  };
  operations.read = [](const char* /*path*/, char* buffer, size_t size_bytes, off_t offset,
                       fuse_file_info* /*file*/) {
    const ssize_t result = pread(get_disk().image_descriptor, buffer, size_bytes, offset);
    get_disk().read_bytes += size_bytes;
    get_disk().read_range(offset, offset + static_cast<off_t>(size_bytes));
    return static_cast<int>(result);
  };
  operations.write = [](const char* /*path*/, const char* buffer, size_t size_bytes, off_t offset,
                        fuse_file_info* /*file*/) {
    const ssize_t result = pwrite(get_disk().image_descriptor, buffer, size_bytes, offset);
    get_disk().written_bytes += size_bytes;
    get_disk().transfer_range(offset, offset + static_cast<off_t>(size_bytes));
    return static_cast<int>(result);
  };
  operations.fsync = [](const char* /*path*/, int /*is_data_only*/, fuse_file_info* /*file*/) {
    ++get_disk().flush_count;
    get_disk().occupy_head(kSeekSeconds);
    return 0;
  };
  return operations;
}

}  // namespace

int main(int argc, char** argv) {
  static Disk disk;
  if (argc == 4) disk.image_descriptor = open(argv[1], O_RDWR | O_CLOEXEC);
  if (disk.image_descriptor < 0) {
    std::cerr << "usage: disk_model_benchmark IMAGE MOUNT_POINT READ_AHEAD_BYTES, with an existing IMAGE\n";
    return 2;
  }
  disk.read_ahead_bytes = std::strtoll(argv[3], nullptr, 10);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread(&Disk::report_counters, &disk, signals).detach();
  const fuse_operations operations = make_operations();
  std::string foreground_option = "-f";
  std::string single_thread_option = "-s";
  std::array arguments{argv[0], foreground_option.data(), single_thread_option.data(), argv[2]};
  return fuse_main(arguments.size(), arguments.data(), &operations, &disk);
}
