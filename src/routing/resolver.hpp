// Finds the newest record of one name that any path shows, and follows its later records.
#pragma once

#include "routing/directory_client.hpp"

namespace rankcast {

/// Runs one operation at a time; starting another abandons the last.
class Resolver final : public DirectoryClient {
 public:
  using ManifestHandler = std::function<void(TimePoint, Result<std::shared_ptr<const Manifest>>)>;
  using DirectoryClient::DirectoryClient;

  /// Delivers the first trusted manifest that matches `reference`, and then each newer one. An error, which
  /// is kNotFound or kUntrusted, ends the operation.
  void resolve_name(const ContentReference& reference, ManifestHandler handler);

  /// Returns whether, at the last poll(), no path could still replace the manifest that was delivered last.
  [[nodiscard]] bool is_record_confirmed() const { return is_record_confirmed_; }

  /// Delivers, once, every publication that matches `reference` with its holders, or kNotFound, or
  /// kUntrusted.
  void describe_name(const ContentReference& reference, ListingHandler handler);

 private:
  void start_operation(DirectoryOperation operation, const ContentReference& reference,
                       ManifestHandler handler);
  Result<> accept_rows(const DirectoryReply& reply) override;
  Result<> accept_record(NameRecord record);
  TimePoint report_result(TimePoint now) override;
  [[nodiscard]] std::optional<Error> find_error(TimePoint now, bool have_paths_answered);

  /// Returns whether a path has denied or replaced `manifest`, and no other path still shows its content.
  [[nodiscard]] bool is_contradicted(const Manifest& manifest) const;

  void update_outranking_error();

  ManifestHandler handler_;
  RecordSet records_;
  std::map<ContentId, std::vector<HolderInfo>> holders_;
  std::shared_ptr<const Manifest> newest_manifest_;  ///< The one in `records_` that matches the reference.
  std::shared_ptr<const Manifest> delivered_manifest_;

  /// Of a path that has shown a newer record of an untrusted key. It holds until a path confirms the trusted
  /// one.
  std::optional<Error> outranking_error_;
  uint64_t outranking_sequence_number_ = 0;
  TimePoint error_time_ = kNoDeadline;
  bool is_record_confirmed_ = false;
};

}  // namespace rankcast
