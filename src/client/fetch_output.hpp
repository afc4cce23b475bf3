// Where a fetch delivers its verified generations.
#pragma once

#include <functional>
#include <memory>

#include "base/identifiers.hpp"
#include "base/result.hpp"
#include "base/time.hpp"
#include "content/generation_set.hpp"

namespace rankcast {

class Generation;
struct ContentReference;
struct Manifest;
struct NameRecord;

enum class OutputPhase : uint8_t { kResolving, kScanning, kDownloading, kVerifying, kCommitting };

struct FetchProgress {
  std::optional<uint64_t> size_bytes;  ///< Unknown until the name is resolved.
  uint64_t verified_bytes = 0;
  uint64_t resumed_bytes = 0;  ///< The part of `verified_bytes` that was found on disk.
  Digest content_hash{};       ///< Valid if `size_bytes` has a value.
  OutputPhase phase = OutputPhase::kDownloading;
  std::optional<uint64_t> download_bytes;  ///< The content bytes that the output needs from the network.
  std::optional<uint64_t> disk_bytes;      ///< The free space that the installation needs.
  bool is_confirmed_by_origins = false;    ///< Valid from OutputPhase::kCommitting.
  uint64_t downloaded_bytes = 0;           ///< Of `download_bytes`. The fetch counts them.
  uint64_t mirror_bytes =
      0;  ///< The verified bytes from mirrors, of all contents since the start of the fetch.
};

struct UnorderedRequest {
  GenerationSet generations;
  bool is_optional = false;  ///< As in FetchOutputListener::request_optional_generation().
};

/// The fetch, as its output sees it. The output calls it on the node's thread.
class FetchOutputListener {
 public:
  /// For a source without a network path.
  static constexpr size_t kDefaultWindowSize = 64;

  virtual ~FetchOutputListener() = default;

  /// Requests the data generations [begin, end).
  virtual void request_range(GenerationIndex begin, GenerationIndex end) = 0;
  virtual void request_hash_page(GenerationIndex index) = 0;

  /// Like request_range(), for any content. `content` needs no name and no signature.
  virtual void request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                                     GenerationIndex end) = 0;

  /// Requests a generation of a content that may have been unpublished. If no router has it, the output
  /// receives a null generation. That cancels the other requests for the content, so all must be optional.
  virtual void request_optional_generation(const std::shared_ptr<const Manifest>& content,
                                           GenerationIndex index) {
    request_content_range(content, index, index + 1);
  }

  /// For an output that requests its generations one by one: it will request `generation_count` more. The
  /// fetch then declares those and its open requests to its routers, instead of all missing bytes.
  virtual void announce_requests(const ContentId& /*content_id*/, size_t /*generation_count*/) {}

  /// Receives the newest trusted record, or nullptr if no router has shown one.
  using RecordHandler = std::function<void(TimePoint, const std::shared_ptr<const NameRecord>&)>;

  /// Reads the record of another name, one at a time. A failure of the output cancels the lookup.
  virtual void look_up_name(const std::string& /*name*/, const RecordHandler& handler) {
    handler({}, nullptr);
  }

  /// Like look_up_name(), but nullptr means that a server has answered without the record. If none answers,
  /// the fetch fails after its timeout.
  virtual void look_up_required_name(const std::string& name, const RecordHandler& handler) {
    look_up_name(name, handler);
  }

  /// Returns the sequence number of the record that has supplied the current content, or 0 if it is unknown.
  [[nodiscard]] virtual uint64_t get_sequence_number() const { return 0; }

  /// An output fails with ErrorCode::kUnavailable if it has stored a higher number. If the origins then
  /// confirm the record, the content begins again, and this returns true.
  [[nodiscard]] virtual bool overrides_stored_record() const { return false; }

  /// Returns the bytes that have come from the network since FetchOutput::begin_content().
  [[nodiscard]] virtual uint64_t get_downloaded_bytes() const { return 0; }

  /// Returns whether a request for the generation needs no download. It may block, and is thread-safe.
  [[nodiscard]] virtual bool is_generation_local(const GenerationKey& /*key*/) const { return false; }

  using ScarcityHandler = std::function<UnorderedRequest()>;

  /// For an output that orders a long read by itself. `handler` runs once, if the order starts to matter to a
  /// router. The fetch requests its result, in the order that suits the routers, while the output is not
  /// backlogged. A later call for the same content replaces `handler`.
  virtual void watch_scarcity(const ContentId& /*content_id*/, const ScarcityHandler& /*handler*/) {}

  /// Returns how many generations may be in flight now. It limits an output that requests them one by one.
  [[nodiscard]] virtual size_t get_window_size() const { return kDefaultWindowSize; }

  /// Reports local work, which resets the timeout. It has found `resumed_bytes` more of the content on disk.
  virtual void handle_output_progress(TimePoint now, uint64_t resumed_bytes) = 0;

  /// The output has the whole content, and waits for FetchOutput::commit_content().
  virtual void handle_output_verified(TimePoint now) = 0;

  /// Reports the end of the commit, or a failure at any time. The output is idle afterwards.
  virtual void handle_output_result(TimePoint now, Result<> result) = 0;
};

class FetchOutput {
 public:
  virtual ~FetchOutput() = default;

  /// The output abandons any earlier content, and requests the generations of `manifest` that it lacks. It
  /// may be called at any time before commit_content().
  virtual void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                             FetchOutputListener& listener) = 0;

  /// Called once for each requested generation, in any order.
  virtual void handle_generation(TimePoint now, const GenerationKey& key,
                                 std::shared_ptr<const Generation> generation) = 0;

  /// Makes the verified content visible. Only the output can end the fetch afterwards.
  virtual void commit_content(TimePoint now) = 0;

  /// The content or its channel is withdrawn, so the output may remove what it has staged.
  virtual void discard_content(TimePoint /*now*/) {}

  /// The fetch has ended because `reference` is withdrawn, possibly before any content has begun. An empty
  /// name matches any.
  virtual void handle_withdrawal(const ContentReference& /*reference*/) {}

  /// Returns whether begin_content() must be repeated for another name of the same content.
  [[nodiscard]] virtual bool stores_name() const { return false; }

  /// While it returns true, no further generation starts.
  [[nodiscard]] virtual bool is_backlogged() const { return false; }

  /// While it returns true, the fetch waits for the output and not for the network, so it cannot time out.
  [[nodiscard]] virtual bool has_pending_work() const { return false; }

  /// An output that unpacks the content returns its progress in unpacked bytes.
  [[nodiscard]] virtual std::optional<FetchProgress> get_progress() const { return std::nullopt; }
};

/// Requests nothing, so the fetch only resolves its name.
class EmptyOutput final : public FetchOutput {
 public:
  void begin_content(TimePoint now, std::shared_ptr<const Manifest> /*manifest*/,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    listener.handle_output_verified(now);
  }
  void handle_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                         std::shared_ptr<const Generation> /*generation*/) override {}
  void commit_content(TimePoint now) override { listener_->handle_output_result(now, {}); }

 private:
  FetchOutputListener* listener_ = nullptr;
};

/// Passes each data generation to a function and stores nothing. Indexes repeat if the content changes.
class CallbackOutput final : public FetchOutput {
 public:
  using Callback = std::function<void(GenerationIndex, const Generation&)>;

  explicit CallbackOutput(Callback callback) : callback_(std::move(callback)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override;
  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override;
  void commit_content(TimePoint now) override { listener_->handle_output_result(now, {}); }

 private:
  Callback callback_;
  FetchOutputListener* listener_ = nullptr;
  size_t missing_count_ = 0;
};

}  // namespace rankcast
