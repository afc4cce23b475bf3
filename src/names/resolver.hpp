// Finds the newest record of one name or channel that any path shows, and follows its later records.
#pragma once

#include "names/directory_client.hpp"
#include "names/resolution_records.hpp"
#include "names/resolve_options.hpp"

namespace rankcast {

/// What the mirrors of a client say about its newest record.
enum class MirrorSupport : uint8_t {
  kNone,
  kPending,      ///< A mirror is about to answer, and may have a newer record.
  kProvisional,  ///< A mirror has it, and that statement has not expired.
  kFinal,        ///< Moreover, no answer of a path is to be expected.
};

/// Runs one operation at a time; starting another abandons the last.
class Resolver final : public DirectoryClient {
 public:
  using ManifestHandler = std::function<void(TimePoint, Result<std::shared_ptr<const Manifest>>)>;
  using DirectoryClient::DirectoryClient;

  /// Delivers the first trusted manifest that matches `reference` and `options`, and then each newer one. A
  /// channel delivers the manifest of its target. An error ends the operation.
  void resolve_name(const ContentReference& reference, ManifestHandler handler, ResolveOptions options = {});

  /// Waits while the content is under embargo, and then delivers the newest manifest again.
  void wait_for_release(const ContentId& content_id) { awaited_content_id_ = content_id; }

  /// Returns whether, at the last poll(), no path could still replace the manifest that was delivered last.
  [[nodiscard]] bool is_record_confirmed() const { return is_record_confirmed_; }

  /// Reads the saved records again, because a concurrent fetch can have installed a newer one. If so, the
  /// delivered manifest is no longer confirmed. Call it before a commit, while the output is locked.
  void load_channel_records();

  /// Takes the record of the name and, after a channel's, that of its target. Fails unless they are the
  /// newest. A manifest that no path has shown is delivered and confirmed only with set_mirror_support().
  Result<> accept_mirror_records(std::span<const NameRecord> records);
  void set_mirror_support(MirrorSupport support);

  /// Returns kNotEntitled if a server refuses the token, and kUntrusted if one that reaches the origins
  /// refuses the name. One that merely lacks the key of the name does not count.
  [[nodiscard]] std::optional<ErrorCode> find_authoritative_refusal() const;

  /// Returns whether a server has given its last answer, or the wait for that has ended.
  [[nodiscard]] bool has_final_answer(TimePoint now) const;

  /// Returns whether the newest record is one that ResolveOptions says to wait past.
  [[nodiscard]] bool is_waiting() const;
  [[nodiscard]] Resolution get_resolution() const;

  /// Returns the reference, or the target of its channel, if a trusted record has withdrawn that.
  [[nodiscard]] std::optional<ContentReference> find_withdrawn_reference() const;

  /// Delivers, once, every publication that matches `reference` with its holders, or kNotFound, or
  /// kUntrusted.
  void describe_name(const ContentReference& reference, ListingHandler handler);

 private:
  void start_operation(DirectoryOperation operation, const ContentReference& reference,
                       ManifestHandler handler, ResolveOptions options);
  Result<> accept_rows(const DirectoryReply& reply) override;
  [[nodiscard]] bool has_outdated_row(std::span<const DirectoryRow> rows) const override;
  Result<> accept_record(NameRecord record, const std::string& expected_name);

  /// Fails if `reply` has an earlier record of a channel than another path, or an earlier run, has shown.
  [[nodiscard]] Result<> check_channel_version(const DirectoryReply& reply) const;
  TimePoint report_result(TimePoint now) override;
  [[nodiscard]] bool is_result_settled() const override {
    return is_record_confirmed_ && !awaited_content_id_ && !has_mirror_change_;
  }

  /// Passes a new record of a channel to ResolveOptions::save_channel_record.
  void save_channel_record();

  /// Returns whether the saved records of the channel's target are newer than the known ones.
  bool load_target_records();
  void save_version_record();

  /// Returns the error that neither a path nor a mirror can refute.
  [[nodiscard]] std::optional<Error> find_path_error(TimePoint now) const;
  [[nodiscard]] std::optional<Error> find_error(TimePoint now, bool have_paths_answered);
  [[nodiscard]] bool is_blocked_by_embargo() const;

  /// Returns whether no path or mirror shows the content of `manifest` now, and either a path denies or
  /// replaces it, or the last reply with it has not accepted it.
  [[nodiscard]] bool is_contradicted(const Manifest& manifest) const;

  void update_outranking_record();

  /// A newer record of an untrusted key that a path has shown.
  struct OutrankingRecord {
    std::string name;
    uint64_t sequence_number = 0;
    Error error;
  };

  ManifestHandler handler_;
  ResolveOptions options_;
  ResolutionRecords records_;
  std::map<ContentId, std::vector<HolderInfo>> holders_;
  std::map<ContentId, bool> is_accepted_;            ///< By the last reply with that content.
  std::shared_ptr<const Manifest> newest_manifest_;  ///< The one in `records_` that matches the reference.
  std::shared_ptr<const Manifest> delivered_manifest_;
  std::optional<ContentId> awaited_content_id_;
  std::optional<OutrankingRecord> outranking_record_;  ///< It holds until a path confirms the trusted one.
  uint64_t saved_sequence_number_ = 0;                 ///< Above 0 if the name is, or has been, a channel.
  std::pair<std::string, uint64_t> saved_version_;     ///< The name and number of the last such record.
  Result<> state_result_;                              ///< Of the last load or save of the channel's records.
  TimePoint error_time_ = kNoDeadline;
  TimePoint wait_end_time_;
  bool was_waiting_ = false;
  bool has_restarted_request_ = false;
  bool is_record_confirmed_ = false;
  MirrorSupport mirror_support_ = MirrorSupport::kNone;
  bool has_mirror_change_ = false;  ///< Since the last report_result().
};

}  // namespace rankcast
