#include "mirror/http_mirror.hpp"

#include <deque>
#include <map>
#include <thread>

#include "coding/generation.hpp"
#include "mirror/mirror_format.hpp"
#include "runtime/platform.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {
namespace {

/// Records have their own connection, after those of the generations.
constexpr size_t kRecordConnectionIndex = kMirrorConnectionCount;

constexpr int kMaxTargetRetryCount = 3;
constexpr Duration kFirstTargetRetryDelay = 250ms;
constexpr Duration kTargetRetryPollInterval = 10ms;

/// The hash pages of 16 GB, in 2 MiB.
constexpr size_t kMaxCachedPageCount = 256;

using GenerationPointer = std::shared_ptr<const Generation>;

/// The verified hash pages of all connections.
class PageCache {
 public:
  GenerationPointer find_page(const GenerationKey& key) {
    const std::scoped_lock lock(mutex_);
    const auto entry = std::ranges::find(pages_, key, &Entry::first);
    return entry != pages_.end() ? entry->second : nullptr;
  }

  void add_page(const GenerationKey& key, GenerationPointer page) {
    const std::scoped_lock lock(mutex_);
    pages_.emplace_front(key, std::move(page));
    if (pages_.size() > kMaxCachedPageCount) pages_.pop_back();
  }

 private:
  using Entry = std::pair<GenerationKey, GenerationPointer>;

  std::mutex mutex_;
  std::deque<Entry> pages_;
};

/// `description` names the file in the error for a missing one. It blocks.
Result<Bytes> download_file(HttpConnection& connection, const std::string& path, size_t max_size_bytes,
                            std::string_view description, const std::atomic<bool>& is_cancelled) {
  Bytes bytes;
  const auto append_bytes = [&](ByteSpan part) {
    bytes.insert(bytes.end(), part.begin(), part.end());
    return Result<>();
  };
  const Result<> result =
      connection.run_request({path, 0, max_size_bytes, /*is_range=*/false, append_bytes}, is_cancelled);
  if (!result && result.error().code == ErrorCode::kNotFound)
    return make_error(ErrorCode::kNotFound, "the mirror has no {} ({})", description, result.error().message);
  RANKCAST_RETURN_IF_ERROR(result);
  return bytes;
}

/// The keys of restricted contents, for all connections.
class KeyCache {
 public:
  using KeyPointer = std::shared_ptr<const GenerationKeys>;

  /// Returns nullptr for a public content. It blocks.
  Result<KeyPointer> load_keys(const MirrorRangeQuery& query, HttpConnection& connection,
                               const std::atomic<bool>& is_cancelled) {
    const Manifest& content = *query.content;
    const Restriction* restriction = query.version.trust_store->find_restriction(query.version.name);
    if (restriction == nullptr) return nullptr;
    if (query.content_secret)
      return std::make_shared<const GenerationKeys>(
          GenerationKeys::derive_single_key(content, *query.content_secret));
    std::unique_lock lock(mutex_);
    if (const auto entry = keys_.find(content.content_id); entry != keys_.end()) return entry->second;
    lock.unlock();
    // The token's own prefix has the keys of all versions that it covers.
    Result<std::optional<NameKeys>> prefix_keys;
    for (const std::string& prefix : list_token_prefixes(restriction->name_prefix, query.version.name)) {
      prefix_keys = query.version.get_name_keys(prefix);
      if (prefix_keys) break;
    }
    RANKCAST_RETURN_IF_ERROR(prefix_keys);
    const GenerationKeyFile file(content, prefix_keys->value().permanent_key);
    const std::string description = fmt::format("keys of a content of {}", query.version.name);
    const Result<Bytes> bytes =
        download_file(connection, file.get_path(), file.get_max_size(), description, is_cancelled);
    RANKCAST_RETURN_IF_ERROR(bytes);
    std::optional<GenerationKeys> keys = file.open_keys(*bytes);
    if (!keys) return make_error(ErrorCode::kUntrusted, "the mirror's {} are malformed", description);
    lock.lock();
    return keys_[content.content_id] = std::make_shared<const GenerationKeys>(std::move(*keys));
  }

  void remove_keys(const ContentId& content_id) {
    const std::scoped_lock lock(mutex_);
    keys_.erase(content_id);
  }

 private:
  std::mutex mutex_;
  std::map<ContentId, KeyPointer> keys_;
};

/// Reads verified generations of one content. It blocks.
struct ContentDownloader {
  using Handler = std::function<void(GenerationPointer)>;

  const Manifest* content;
  MirrorContentFiles files;
  HttpConnection* connection;
  PageCache* pages;
  const std::atomic<bool>* is_cancelled;

  /// Returns the hashes of `range`, which is part of one object and so of one hash page.
  // NOLINTNEXTLINE(misc-no-recursion): a hash tree has at most 5 levels.
  [[nodiscard]] Result<Bytes> load_hashes(GenerationRange range) const {
    const std::optional<HashLocation> location = files.get_layout().get_hash_location(range.begin);
    if (!location) return Bytes(content->tree_root.begin(), content->tree_root.end());
    const GenerationKey key{content->content_id, location->page_index};
    GenerationPointer page = pages->find_page(key);
    if (!page) {
      RANKCAST_RETURN_IF_ERROR(download_range(
          {key.index, key.index + 1}, [&](GenerationPointer generation) { page = std::move(generation); }));
      pages->add_page(key, page);
    }
    const ByteSpan hashes = page->get_bytes().subspan(location->slot_index * kDigestBytes);
    return Bytes(hashes.begin(), hashes.end());
  }

  // NOLINTNEXTLINE(misc-no-recursion): see load_hashes().
  [[nodiscard]] Result<> download_range(GenerationRange range, const Handler& handler) const {
    const Result<Bytes> hashes = load_hashes(range);
    RANKCAST_RETURN_IF_ERROR(hashes);
    ByteReader hash_reader(*hashes);
    GenerationIndex index = range.begin;
    Bytes stored_bytes;
    const auto handle_bytes = [&](ByteSpan bytes) -> Result<> {
      while (!bytes.empty()) {
        const size_t size_bytes = files.get_end_offset(index) - files.get_start_offset(index);
        const ByteSpan part = bytes.first(std::min(bytes.size(), size_bytes - stored_bytes.size()));
        stored_bytes.insert(stored_bytes.end(), part.begin(), part.end());
        bytes = bytes.subspan(part.size());
        if (stored_bytes.size() < size_bytes) break;
        RANKCAST_RETURN_IF_ERROR(files.decrypt_generation(index, stored_bytes));
        if (compute_sha256(stored_bytes) != hash_reader.read_array<kDigestBytes>())
          return make_error(ErrorCode::kUntrusted, "generation {} does not match its signed hash", index);
        handler(Generation::copy_from(stored_bytes));
        ++index;
        stored_bytes.clear();
      }
      return {};
    };
    const std::string path = files.get_object_path(range.begin);
    Result<> result = connection->run_request({.path = path,
                                               .start_offset = files.get_start_offset(range.begin),
                                               .end_offset = files.get_end_offset(range.end - 1),
                                               .handle_bytes = handle_bytes},
                                              *is_cancelled);
    if (!result) result.error().message += fmt::format(" ({})", path);
    return result;
  }
};

class HttpMirror final : public MirrorSource {
 public:
  HttpMirror(NodeLoop& loop, HttpOptions options) : loop_(&loop), options_(std::move(options)) {
    while (connections_.size() <= kRecordConnectionIndex)
      connections_.emplace_back(options_, traffic_, server_state_);
  }

  MirrorRequest request_record(const MirrorRecordQuery& query, RecordHandler handler) override {
    const auto answer = std::make_shared<Result<MirrorAnswer>>();
    return submit_request(
        kRecordConnectionIndex,
        [this, query, answer](const CancellationFlag& is_cancelled) {
          *answer = download_answer(query, *is_cancelled);
        },
        [answer, handler = std::move(handler)](TimePoint now) { handler(now, std::move(*answer)); });
  }

  [[nodiscard]] GenerationIndex get_range_end(const Manifest& content, GenerationIndex begin) const override {
    return MirrorContentFiles(content).get_object_range(begin).end;
  }

  MirrorRequest request_range(size_t connection_index, const MirrorRangeQuery& query,
                              GenerationHandler handle_generation, EndHandler handle_end) override {
    const auto result = std::make_shared<Result<>>();
    const auto download_range = [=, this](const CancellationFlag& is_cancelled) {
      HttpConnection& connection = connections_[connection_index];
      const Result<KeyCache::KeyPointer> keys = keys_.load_keys(query, connection, *is_cancelled);
      if (!keys) {
        *result = tl::unexpected(keys.error());
        return;
      }
      const ContentDownloader downloader{query.content.get(), MirrorContentFiles(*query.content, *keys),
                                         &connection, &pages_, is_cancelled.get()};
      *result = downloader.download_range(query.range, [&](GenerationPointer generation) {
        loop_->post_task([=, generation = std::move(generation)](TimePoint now) {
          if (!*is_cancelled) handle_generation(now, generation);
        });
      });
      // A later run of `mirror` can have replaced them.
      if (!*result && result->error().code != ErrorCode::kUnavailable)
        keys_.remove_keys(query.content->content_id);
    };
    return submit_request(
        connection_index, download_range,
        [result, handle_end = std::move(handle_end)](TimePoint now) { handle_end(now, *result); });
  }

  [[nodiscard]] bool ignores_ranges() const override { return traffic_.has_ignored_range; }
  [[nodiscard]] Duration get_clock_offset() const override {
    return std::chrono::microseconds(get_unix_timestamp()) - get_current_time().time_since_epoch();
  }
  [[nodiscard]] uint64_t get_received_bytes() const override { return traffic_.received_bytes; }
  [[nodiscard]] uint64_t get_sent_bytes() const override { return traffic_.sent_bytes; }

 private:
  using CancellationFlag = std::shared_ptr<std::atomic<bool>>;

  MirrorRequest submit_request(size_t connection_index, std::function<void(const CancellationFlag&)> work,
                               NodeLoop::Task completion) {
    if (!executor_) executor_.emplace(*loop_, connections_.size());
    const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
    MirrorRequest request(is_cancelled.get(), [is_cancelled](void* /*flag*/) { *is_cancelled = true; });
    executor_->submit_task(
        connection_index, [is_cancelled, work = std::move(work)] { work(is_cancelled); },
        [is_cancelled, completion = std::move(completion)](TimePoint now) {
          if (!*is_cancelled) completion(now);
        });
    return request;
  }

  Result<MirrorAnswer> download_answer(const MirrorRecordQuery& query,
                                       const std::atomic<bool>& is_cancelled) {
    MirrorAnswer answer{.expiry_time = kNoDeadline};
    for (std::string name = query.name; answer.records.size() < 2;) {
      Result<MirrorRecord> record = download_record(query, name, is_cancelled);
      // A rate limiter can refuse the request that follows the channel's, and would do so in each retry.
      for (int count = 0; count < kMaxTargetRetryCount && !answer.records.empty() && !record &&
                          record.error().code == ErrorCode::kUnavailable;
           ++count) {
        const TimePoint retry_time = get_current_time() + (kFirstTargetRetryDelay * (1 << count));
        while (!is_cancelled && get_current_time() < retry_time)
          std::this_thread::sleep_for(kTargetRetryPollInterval);
        record = download_record(query, name, is_cancelled);
      }
      RANKCAST_RETURN_IF_ERROR(record);
      const uint64_t lifetime_us = record->expiry_time - std::min(record->expiry_time, get_record_time());
      const std::chrono::microseconds lifetime(std::min<uint64_t>(lifetime_us, kMaxMirrorDuration / 1us));
      answer.expiry_time = std::min(answer.expiry_time, get_current_time() + lifetime);
      answer.max_wait = record->max_wait;
      answer.content_secret = record->content_secret;
      answer.records.push_back(record->name_record);
      const ChannelPointer* pointer = record->name_record.get_channel_pointer();
      if (pointer == nullptr) return answer;
      name = pointer->target.name;
    }
    return make_error(ErrorCode::kUntrusted, "the mirror has a channel as the target of {}", query.name);
  }

  Result<MirrorRecord> download_record(const MirrorRecordQuery& query, const std::string& name,
                                       const std::atomic<bool>& is_cancelled) {
    const auto name_keys = query.get_name_keys(name);
    RANKCAST_RETURN_IF_ERROR(name_keys);
    const MirrorRecordFile file{name, *name_keys};
    const Result<Bytes> bytes = download_file(connections_[kRecordConnectionIndex], file.get_path(),
                                              kMaxMirrorRecordBytes, "record of " + name, is_cancelled);
    RANKCAST_RETURN_IF_ERROR(bytes);
    Result<MirrorRecord> record = file.open_record(*bytes, *query.trust_store, get_record_time());
    if (!record) connections_[kRecordConnectionIndex].reject_response();
    return record;
  }

  /// The server's clock can only shorten the life of a record, which a slow clock of the console would
  /// extend.
  [[nodiscard]] uint64_t get_record_time() const {
    return std::max(get_unix_timestamp(), connections_[kRecordConnectionIndex].get_server_time());
  }

  NodeLoop* loop_;
  HttpOptions options_;
  HttpTraffic traffic_;
  HttpServerState server_state_;
  PageCache pages_;
  KeyCache keys_;
  std::vector<HttpConnection> connections_;
  std::optional<ThreadPoolExecutor> executor_;  ///< Its threads end before the other members.
};

}  // namespace

bool is_mirror_url(std::string_view address) {
  const std::string scheme = to_lowercase(address.substr(0, address.find("://")));
  return scheme.size() < address.size() && (scheme == "https" || scheme == "http");
}

Result<std::string> parse_mirror_url(std::string_view url) {
  const std::string_view location = url.substr(url.find("://") + 3);
  // Messages and reports show the URL, so this one does not quote a password.
  if (location.find('@') != std::string_view::npos)
    return make_error(
        ErrorCode::kInvalidArgument,
        "the URL of a mirror cannot have a user name or password; write an '@' in its path as %40");
  const auto is_forbidden = [](char character) {
    return static_cast<uint8_t>(character) <= ' ' || character == '?' || character == '#';
  };
  if (location.empty() || location.starts_with('/') || std::ranges::any_of(location, is_forbidden))
    return make_error(ErrorCode::kInvalidArgument,
                      "the URL of a mirror must be https://HOST[:PORT][/PREFIX], without spaces, '?' or '#'");
  return std::string(url.substr(0, url.find_last_not_of('/') + 1));
}

std::shared_ptr<MirrorSource> make_http_mirror(NodeLoop& loop, HttpOptions options) {
  return std::make_shared<HttpMirror>(loop, std::move(options));
}

}  // namespace rankcast
