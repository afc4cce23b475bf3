// An exclusive flock() that only this process holds.
#pragma once

namespace rankcast {

/// A child of fork() shares the open file, and so would keep its lock after this process has ended.
class FileLock {
 public:
  /// `descriptor` must stay open until the destructor has run.
  explicit FileLock(int descriptor) : descriptor_(descriptor) {}
  FileLock(const FileLock&) = delete;
  FileLock& operator=(const FileLock&) = delete;
  ~FileLock();

  /// Returns 0, or the errno of flock().
  int try_lock();

 private:
  int descriptor_;
  bool is_locked_ = false;
};

}  // namespace rankcast
