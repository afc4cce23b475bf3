// A mirror, as a fetch sees it. src/mirror implements it with HTTP.
#pragma once

#include <functional>

#include "base/time.hpp"
#include "content/trust_store.hpp"
#include "entitlement/content_key.hpp"

namespace rankcast {

class Generation;

/// Each has one request at a time, so the others fill the link during its round trip.
inline constexpr size_t kMirrorConnectionCount = 8;

struct MirrorRecordQuery {
  std::string name;
  std::shared_ptr<const TrustStore> trust_store;

  /// Is thread-safe. Returns the keys of a restricted name, or nullopt for a public one.
  std::function<Result<std::optional<NameKeys>>(const std::string&)> get_name_keys;
};

/// What a publisher of the trusted network has signed for a mirror.
struct MirrorAnswer {
  std::vector<NameRecord>
      records;  ///< That of any channel, and then a manifest. Their own signatures are not checked.
  TimePoint expiry_time;
  std::optional<Duration> max_wait;
  std::optional<Digest> content_secret;  ///< See MirrorRecord.
};

struct MirrorRangeQuery {
  std::shared_ptr<const Manifest> content;
  GenerationRange range;
  MirrorRecordQuery version;  ///< Needs the content. If it is restricted, the content is encrypted.
  std::optional<Digest> content_secret;  ///< Of the last answer.
};

/// Its destruction cancels the request, after which no handler runs. It must not outlive its source.
using MirrorRequest = std::unique_ptr<void, std::function<void(void*)>>;

/// The handlers run on the node's thread, and never inside the call that has passed them. An error is
/// kNotFound for a missing file, kUntrusted for a wrong one, kNotEntitled for an expired token, that of
/// MirrorRecordQuery::get_name_keys, and otherwise kUnavailable.
class MirrorSource {
 public:
  using RecordHandler = std::function<void(TimePoint, Result<MirrorAnswer>)>;
  using GenerationHandler = std::function<void(TimePoint, std::shared_ptr<const Generation>)>;
  using EndHandler = std::function<void(TimePoint, Result<>)>;

  virtual ~MirrorSource() = default;

  virtual MirrorRequest request_record(const MirrorRecordQuery& query, RecordHandler handler) = 0;

  /// Returns the end of the longest range from `begin` that one request can have.
  [[nodiscard]] virtual GenerationIndex get_range_end(const Manifest& content,
                                                      GenerationIndex begin) const = 0;

  /// Returns whether each request has to download from the start of its longest range.
  [[nodiscard]] virtual bool ignores_ranges() const { return false; }

  /// Delivers verified generations in ascending order, all of them unless `handle_end` gets an error.
  virtual MirrorRequest request_range(size_t connection_index, const MirrorRangeQuery& query,
                                      GenerationHandler handle_generation, EndHandler handle_end) = 0;

  /// Returns the difference of the system clock and the node's clock, which grows during a system suspend.
  [[nodiscard]] virtual Duration get_clock_offset() const { return {}; }

  /// The totals of all requests, without TLS and TCP.
  [[nodiscard]] virtual uint64_t get_received_bytes() const = 0;
  [[nodiscard]] virtual uint64_t get_sent_bytes() const = 0;
};

}  // namespace rankcast
