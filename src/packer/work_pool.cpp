#include "packer/work_pool.hpp"

#include <condition_variable>
#include <future>
#include <map>

namespace rankcast {
namespace {

/// Bounds the results that wait for a slower job.
constexpr size_t kMaxJobsAheadPerThread = 2;

template <class Function>
Result<> catch_allocation_failure(const Function& function) try {
  return function();
} catch (const std::bad_alloc&) {
  return make_error(ErrorCode::kOther, "out of memory");
}

}  // namespace

Result<> run_in_parallel(size_t thread_count, size_t job_count, const std::function<Result<>(size_t)>& work) {
  std::atomic<size_t> next_index = 0;
  const auto run_jobs = [&] {
    Result<> result;
    for (size_t index = next_index++; index < job_count; index = next_index++) {
      result = catch_allocation_failure([&] { return work(index); });
      if (!result) next_index = job_count;
    }
    return result;
  };
  std::vector<std::future<Result<>>> threads;
  while (threads.size() + 1 < std::min(thread_count, job_count)) {
    threads.push_back(std::async(std::launch::async, run_jobs));
  }
  RANKCAST_RETURN_IF_ERROR(run_jobs());
  for (std::future<Result<>>& thread : threads) RANKCAST_RETURN_IF_ERROR(thread.get());
  return {};
}

Result<> run_in_order(size_t thread_count, size_t job_count,
                      const std::function<Result<Bytes>(size_t)>& produce,
                      const std::function<Result<>(ByteSpan)>& consume) {
  std::mutex mutex;
  std::condition_variable condition;
  std::map<size_t, Bytes> results;
  size_t consumed_count = 0;
  const auto run_job = [&](size_t index) -> Result<> {
    Result<Bytes> bytes = produce(index);
    RANKCAST_RETURN_IF_ERROR(bytes);
    std::unique_lock lock(mutex);
    results.emplace(index, std::move(*bytes));
    while (const auto result = results.extract(consumed_count)) {
      lock.unlock();
      RANKCAST_RETURN_IF_ERROR(consume(result.mapped()));
      lock.lock();
      ++consumed_count;
      condition.notify_all();
    }
    condition.wait(lock, [&] { return index < consumed_count + (kMaxJobsAheadPerThread * thread_count); });
    return {};
  };
  return run_in_parallel(thread_count, job_count, [&](size_t index) {
    Result<> result = catch_allocation_failure([&] { return run_job(index); });
    if (!result) {
      const std::scoped_lock lock(mutex);
      consumed_count = job_count;
      condition.notify_all();
    }
    return result;
  });
}

}  // namespace rankcast
