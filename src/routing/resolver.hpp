// The client side of kDirectory: resolves and lists names over all outgoing faces of a table at once.
#pragma once

#include "content/trust_store.hpp"
#include "face/face_table.hpp"
#include "routing/publication.hpp"

namespace rankcast {

/// Runs one operation at a time; starting another abandons the last. An operation retries until it has a
/// definite result, so the caller owns the timeout. Handlers run inside poll() and may call the resolver.
class Resolver {
 public:
  using ManifestHandler = std::function<void(TimePoint, Result<std::shared_ptr<const Manifest>>)>;
  using ListingHandler = std::function<void(TimePoint, Result<std::vector<PublicationInfo>>)>;

  /// Registers itself with `faces`. Faces may be opened and closed at any time.
  Resolver(FaceTable& faces, TrustStore trust_store);
  ~Resolver();

  /// Delivers the first trusted manifest that matches `reference`, or kNotFound, or kUntrusted.
  void resolve_name(const ContentReference& reference, ManifestHandler handler);

  /// Returns whether a fetch may commit the manifest that resolve_name() has delivered last.
  [[nodiscard]] bool is_record_confirmed() const;

  /// Delivers every publication that matches `reference`, with its holders, or kNotFound, or kUntrusted. With
  /// an empty trust store, this and list_names() accept any key whose signature is valid.
  void describe_name(const ContentReference& reference, ListingHandler handler);

  /// Delivers the trusted publications under `name_prefix`, ordered by name and content ID.
  void list_names(const std::string& name_prefix, ListingHandler handler);
  void cancel_operation();

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns why the face has not produced a result, such as "no response" or "no route to an origin".
  [[nodiscard]] std::string get_path_status(FaceId face_id) const;

  /// Returns the code to report at the caller's timeout: kUntrusted if a path has sent a refused manifest,
  /// otherwise kNotFound if a path has denied the name, otherwise kUnavailable.
  [[nodiscard]] ErrorCode get_timeout_error_code() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
