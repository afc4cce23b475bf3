#include "origin_client/publisher_node.hpp"

#include "origin_client/name_changes.hpp"
#include "origin_client/origin_sessions.hpp"
#include "origin_client/source_file.hpp"
#include "origin_protocol/generation_server.hpp"

namespace rankcast {
namespace {

/// Covers the request window of one origin, so that a stalled origin cannot hold up the others.
constexpr uint64_t kCacheBytesPerOrigin = uint64_t{32} << 20;

/// After two confirmations, a further origin that makes no progress for this long is left to replication.
constexpr Duration kExtraOriginTimeout = 10s;

}  // namespace

class PublisherNode::Implementation final : public GenerationServerDelegate {
 public:
  Implementation(PublisherOptions options, FileSystem& file_system, Executor& executor)
      : options_(std::move(options)),
        faces_(options_.faces),
        origins_(faces_, options_.origins),
        proposer_(faces_,
                  {.name = options_.name,
                   .private_key = options_.private_key,
                   .choose_change = [this](const RecordSet& records) { return choose_change(records); },
                   .required_holder_count = kRequiredStoreCount,
                   .named_origin_count = options_.origins.size(),
                   .check_channels = std::bind_front(check_no_switch, options_.name)}),
        server_(faces_, executor, *this, cache_) {
    for (const NodeRevocation& revocation : options_.revocations) faces_.add_revocation(revocation);
    if (!options_.precomputed_manifest) {
      hasher_ = std::make_unique<SourceHasher>(options_.source_path, file_system, executor);
    }
  }

  std::shared_ptr<const Manifest> find_served_manifest(const GenerationKey& key) override {
    if (!manifest_ || manifest_->content_id != key.content_id) return nullptr;
    const bool can_repair =
        options_.repair_source && !ContentLayout(manifest_->size_bytes).is_hash_page(key.index);
    return !options_.is_alias || can_repair ? manifest_ : nullptr;
  }

  ReadFunction make_read_function(const std::shared_ptr<const Manifest>& manifest,
                                  GenerationIndex index) override {
    if (options_.is_alias)
      return std::bind_front(options_.repair_source, GenerationKey{manifest->content_id, index});
    return [source = source_, index](MutableByteSpan destination) {
      return source->read_generation(index, destination);
    };
  }

  void handle_read_failure(const GenerationKey& key, const Error& error) override {
    if (options_.is_alias) {
      // Another holder can still supply the repair.
      repair_failure_ = fmt::format("\n  cannot rebuild generation {}: {}", key.index, error.message);
    } else {
      local_error_ = error;
    }
  }

 private:
  friend class PublisherNode;

  TimePoint advance_publish(TimePoint now) {
    const TimePoint session_deadline = origins_.poll(now);
    if (!manifest_) offer_content(now);
    deposit_release_key(now);
    process_receipts();
    // After a cancellation, a ballot that has not proposed the manifest yet must not do so.
    const TimePoint deadline = local_error_ ? now : std::min(session_deadline, proposer_.poll(now));
    result_ = decide_result(now);
    if (result_) faces_.close_all_faces();
    return std::min(deadline, server_.poll(now));
  }

  void offer_content(TimePoint now) {
    Manifest manifest;
    if (options_.precomputed_manifest) {
      manifest = *options_.precomputed_manifest;
    } else if (const auto& source = hasher_->get_result(); source && *source) {
      source_ = **source;
      manifest = {.size_bytes = source_->status.size_bytes,
                  .content_hash = source_->content_hash,
                  .tree_root = source_->tree.root};
    } else {
      if (source) local_error_ = source->error();
      return;
    }
    manifest.name = options_.name;
    manifest.timestamp = options_.timestamp;
    manifest.format = options_.format;
    if (options_.embargo_salt)
      manifest.embargo = {*options_.embargo_salt, compute_key_digest(get_release_key())};
    manifest_ = std::make_shared<const Manifest>(sign_manifest(std::move(manifest), options_.private_key));
    origins_.send_request(now, PublishOffer{*manifest_, options_.is_alias});
  }

  [[nodiscard]] bool is_advancing(TimePoint now, const OriginSession& session) const {
    return !session.has_ended() && origins_.is_responsive(now, session) &&
           now < session.progress_time + kExtraOriginTimeout;
  }

  [[nodiscard]] ReleaseKey get_release_key() const {
    return derive_release_key(options_.private_key, options_.name, *options_.embargo_salt);
  }

  /// An origin sends its revocations before its first reply, so the key waits for each one that responds.
  void deposit_release_key(TimePoint now) {
    const auto is_reply_pending = [&](const OriginSession& session) {
      return !session.replies.store_id && session.replies.deferral_reason.empty() &&
             is_advancing(now, session);
    };
    if (!options_.embargo_salt || std::ranges::any_of(origins_.get_sessions(), is_reply_pending)) return;
    for (OriginSession& session : origins_.get_sessions()) {
      const std::optional<SealingKey> sealing_key = std::exchange(session.replies.sealing_key, std::nullopt);
      const auto& certificate = session.face.remote_certificate;
      if (!sealing_key || session.face.remote_role != Role::kOrigin ||
          (certificate && faces_.get_revocations().is_revoked(*certificate)))
        continue;
      if (const std::optional<SealedKey> sealed_key = seal_release_key(get_release_key(), *sealing_key))
        send_publish_message(faces_, session.face_id, KeyDeposit{*sealed_key});
    }
  }

  /// The vote starts when two copies exist, or earlier to decide a conflict that an origin has reported.
  void process_receipts() {
    std::map<StoreId, NodeId> holders;
    bool has_deferral = false;
    for (OriginSession& session : origins_.get_sessions()) {
      OriginReplies& replies = session.replies;
      if (replies.has_receipt && manifest_) replies.stored_bytes = manifest_->size_bytes;
      if (aliases_ && replies.store_id && !aliases_->store_ids.contains(*replies.store_id)) {
        replies.is_confirmed = false;
        replies.rejection = {ErrorCode::kUnavailable, "has not verified all data that the version reuses"};
      }
      if (replies.rejection || session.face.state != FaceState::kUp) continue;
      if (replies.has_receipt && replies.store_id) holders[*replies.store_id] = session.face.remote_node_id;
      has_deferral |= !replies.store_id && !replies.deferral_reason.empty();
    }
    is_vote_deferred_ = options_.defers_vote && holders.size() >= kRequiredStoreCount;
    if (options_.defers_vote) holders.clear();
    const auto holder_ids = std::views::values(holders);
    proposer_.set_holders({holder_ids.begin(), holder_ids.end()});
    proposer_.set_enabled(manifest_ && !local_error_ &&
                          (has_deferral || holders.size() >= kRequiredStoreCount));
  }

  [[nodiscard]] Result<NameChange> choose_change(const RecordSet& records) {
    if (records.find_channel_pointer() != nullptr)
      return make_error(ErrorCode::kConflict,
                        "it is a channel; publish under another name, then run `rankcast channel set`");
    const auto published = records.find_manifest({.name = options_.name});
    const bool is_fenced = aliases_ && records.get_sequence_number() > aliases_->sequence_number;
    if (!published && (is_fenced || !options_.may_start_publication(records)))
      return make_error(ErrorCode::kUnavailable, "a concurrent unpublish has cancelled it");
    if (!published) return *manifest_;
    if (const auto same = records.find_manifest(get_reference(*manifest_))) {
      if (!replaced_manifest_) replaced_manifest_ = same;
      // A repeated publish must neither cancel a scheduled release nor restore an embargo.
      Manifest manifest = *manifest_;
      manifest.format = same->format;
      manifest.embargo = same->embargo;
      return sign_manifest(std::move(manifest), options_.private_key);
    }
    return make_error(ErrorCode::kConflict,
                      "it is already published with different content ({} bytes, SHA-256 {})\n  a name is "
                      "immutable; choose another name, or unpublish this one first",
                      published->size_bytes, format_hex(published->content_hash));
  }

  [[nodiscard]] bool is_committed() const { return proposer_.get_result() && *proposer_.get_result(); }

  /// Returns the reason why the publish cannot go on.
  [[nodiscard]] std::optional<Error> find_failure(TimePoint now) const {
    if (local_error_) return local_error_;
    if (options_.origins.size() < kRequiredStoreCount) {
      return Error{ErrorCode::kUnavailable, "2 origins must store it; repeat --origin for each origin"};
    }
    const bool is_impossible = origins_.count_possible_stores() < kRequiredStoreCount;
    if (const auto& vote = proposer_.get_result(); vote && !*vote) return vote->error();
    if (is_impossible && origins_.get_failure_code() == ErrorCode::kUntrusted) {
      return Error{ErrorCode::kUntrusted, "not authorized"};
    }
    if (is_impossible) return Error{ErrorCode::kUnavailable, "fewer than 2 distinct stores can confirm it"};
    const TimePoint progress_time =
        std::max({origins_.get_progress_time(), proposer_.get_progress_time(), vote_start_time_});
    if (!manifest_ || is_vote_deferred_ || now < progress_time + options_.timeout) return std::nullopt;
    const bool is_voting = proposer_.has_started() && !is_committed();
    return Error{ErrorCode::kUnavailable,
                 fmt::format("no progress for {:g} s (--timeout): {}", to_seconds(options_.timeout),
                             is_voting ? proposer_.describe_wait() : "fewer than 2 origins confirmed")};
  }

  [[nodiscard]] std::optional<Result<Manifest>> decide_result(TimePoint now) const {
    const std::optional<Error> failure = find_failure(now);
    if (!is_committed() || origins_.count_confirmed_stores() < kRequiredStoreCount) {
      return failure ? std::optional<Result<Manifest>>(describe_failure(*failure)) : std::nullopt;
    }
    const auto is_pending = [&](const OriginSession& session) { return is_advancing(now, session); };
    if (!failure && std::ranges::any_of(origins_.get_sessions(), is_pending)) return std::nullopt;
    return *manifest_;
  }

  [[nodiscard]] tl::unexpected<Error> describe_failure(const Error& failure) const {
    if (proposer_.has_proposed()) {
      return make_error(failure.code,
                        "{} is not confirmed: {}{}\n  the publish may still take "
                        "effect; it is safe to run the same command again",
                        options_.name, failure.message, origins_.format_statuses());
    }
    if (!repair_failure_.empty() && !local_error_) {
      return make_error(
          failure.code,
          "cannot publish {}: {}{}{}\n  if no origin has an intact copy, publish the files under a new name, "
          "without --base",
          options_.name, failure.message, origins_.format_statuses(), repair_failure_);
    }
    const bool is_local = local_error_ || options_.origins.size() < kRequiredStoreCount;
    const bool is_resumable =
        (failure.code == ErrorCode::kUnavailable || failure.code == ErrorCode::kOther) &&
        std::ranges::any_of(origins_.get_sessions(),
                            [](const auto& session) { return session.replies.stored_bytes > 0; });
    return make_error(failure.code, "cannot publish {}: {}{}{}", options_.name, failure.message,
                      is_local ? "" : origins_.format_statuses(),
                      is_resumable ? "\n  nothing is fetchable yet; run the same command to resume" : "");
  }

  PublisherOptions options_;
  ContentStore cache_{kCacheBytesPerOrigin * options_.origins.size(), 1, 0};
  FaceTable faces_;
  OriginSessions origins_;
  Proposer proposer_;
  GenerationServer server_;
  std::unique_ptr<SourceHasher> hasher_;  ///< Null with PayloadMode::kOmitted.
  std::shared_ptr<const HashedSource> source_;
  std::shared_ptr<const Manifest> manifest_;
  std::shared_ptr<const Manifest> replaced_manifest_;
  bool is_vote_deferred_ = false;
  TimePoint vote_start_time_ = TimePoint::min();
  std::optional<AliasOutcome> aliases_;
  std::optional<Error> local_error_;
  std::string repair_failure_;  ///< A line of the error message, or empty.
  std::optional<Result<Manifest>> result_;
};

PublisherNode::PublisherNode(PublisherOptions options, FileSystem& file_system, Executor& executor)
    : implementation_(std::make_unique<Implementation>(std::move(options), file_system, executor)) {}

PublisherNode::~PublisherNode() = default;

void PublisherNode::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  implementation_->faces_.handle_datagram(now, path, datagram);
}

TimePoint PublisherNode::poll(TimePoint now, DatagramSink& sink) {
  const TimePoint deadline = get_result() ? kNoDeadline : implementation_->advance_publish(now);
  return std::min(deadline, implementation_->faces_.poll(now, sink));
}

bool PublisherNode::is_vote_deferred() const { return implementation_->is_vote_deferred_ && !get_result(); }

void PublisherNode::allow_vote(TimePoint now, std::optional<AliasOutcome> aliases) {
  implementation_->options_.defers_vote = implementation_->is_vote_deferred_ = false;
  implementation_->vote_start_time_ = now;
  implementation_->aliases_ = std::move(aliases);
}

void PublisherNode::cancel_publish() {
  implementation_->local_error_ = Error{ErrorCode::kOther, "interrupted"};
}

const std::optional<Result<Manifest>>& PublisherNode::get_result() const { return implementation_->result_; }

const Manifest* PublisherNode::get_manifest() const { return implementation_->manifest_.get(); }

std::shared_ptr<const Manifest> PublisherNode::get_replaced_manifest() const {
  return implementation_->replaced_manifest_;
}

PublishPhase PublisherNode::get_phase() const {
  const Implementation& node = *implementation_;
  if (node.is_committed()) return PublishPhase::kCommitted;
  if (!node.manifest_) return PublishPhase::kHashing;
  return node.proposer_.has_started() ? PublishPhase::kVoting : PublishPhase::kUploading;
}

PublishProgress PublisherNode::get_progress() const {
  const Implementation& node = *implementation_;
  PublishProgress progress{.phase = get_phase(),
                           .size_bytes = node.manifest_ ? node.manifest_->size_bytes : 0,
                           .origins = node.origins_.get_statuses()};
  if (node.hasher_) {
    progress.size_bytes = node.hasher_->get_size_bytes();
    progress.hashed_bytes = node.hasher_->get_hashed_bytes();
  }
  return progress;
}

void PublisherNode::collect_metrics(MetricList& metrics) const {
  implementation_->faces_.collect_metrics(metrics);
  implementation_->server_.collect_metrics(metrics);
}

}  // namespace rankcast
