// Where a fetch delivers its verified generations.
#pragma once

#include <functional>
#include <memory>

#include "base/identifiers.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace rankcast {

class Generation;
struct Manifest;

/// The fetch, as its output sees it. The output calls it on the node's thread.
class FetchOutputListener {
 public:
  virtual ~FetchOutputListener() = default;

  /// Requests the data generations [begin, end).
  virtual void request_range(GenerationIndex begin, GenerationIndex end) = 0;
  virtual void request_hash_page(GenerationIndex index) = 0;

  /// Reports local work, which resets the timeout. It has found `resumed_bytes` more of the content on disk.
  virtual void handle_output_progress(TimePoint now, uint64_t resumed_bytes) = 0;

  /// Ends the fetch.
  virtual void handle_output_result(TimePoint now, Result<> result) = 0;
};

class FetchOutput {
 public:
  virtual ~FetchOutput() = default;

  /// Returns the content that an interrupted fetch of the same name had resolved.
  [[nodiscard]] virtual std::optional<ContentId> get_pinned_content_id() const { return std::nullopt; }

  /// Called once, with a trusted manifest. The output requests the generations that it lacks.
  virtual void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                             FetchOutputListener& listener) = 0;

  /// Called once for each requested generation, in any order.
  virtual void handle_generation(TimePoint now, GenerationIndex index,
                                 std::shared_ptr<const Generation> generation) = 0;

  /// While it returns true, no further generation starts.
  [[nodiscard]] virtual bool is_backlogged() const { return false; }

  /// While it returns true, the fetch waits for the output and not for the network, so it cannot time out.
  [[nodiscard]] virtual bool has_pending_work() const { return false; }

  /// Once it returns true, the content can become visible at any time, so only the output can end the fetch.
  [[nodiscard]] virtual bool is_committing() const { return false; }
};

/// Passes each data generation to a function and stores nothing.
class CallbackOutput final : public FetchOutput {
 public:
  using Callback = std::function<void(GenerationIndex, const Generation&)>;

  explicit CallbackOutput(Callback callback) : callback_(std::move(callback)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override;
  void handle_generation(TimePoint now, GenerationIndex index,
                         std::shared_ptr<const Generation> generation) override;

 private:
  Callback callback_;
  FetchOutputListener* listener_ = nullptr;
  size_t missing_count_ = 0;
};

}  // namespace rankcast
