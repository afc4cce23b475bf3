// A version keeps each earlier content that it refers to under the alias NAME/.rankcast/CONTENT_ID, so that
// the origins serve that content after its own name is unpublished. The functions throw CommandError.
#pragma once

#include "apps/rankcast/publisher_support.hpp"
#include "publisher/publisher_node.hpp"

namespace rankcast {

/// `options` are those of the version's own publish. Call it before that publish, and again after it, which
/// undoes a concurrent unpublish_aliases().
void publish_aliases(const OriginCommandArguments& arguments, const PublisherOptions& options,
                     const std::vector<Manifest>& contents, uint64_t timestamp);

/// Removes the aliases that a failed publish has signed with `options.timestamp`. Construct it before
/// publish_aliases(). Its own failures are warnings.
class AliasRollback {
 public:
  AliasRollback(const OriginCommandArguments& arguments, const PublisherOptions& options);

  /// Call it only if the publish cannot take effect any more. It keeps the aliases that the published content
  /// of the name uses and, unless `is_conflict`, those of an earlier publish that may still take effect.
  void remove_unused_aliases(bool is_conflict) const;

 private:
  OriginCommandArguments arguments_;
  const PublisherOptions* options_;
  std::optional<std::vector<Manifest>> previous_aliases_;  ///< Empty if the listing has failed.
};

/// Does nothing if `name` is published.
void unpublish_aliases(const OriginCommandArguments& arguments, const std::string& name,
                       const PrivateKey& private_key);

/// Returns the names under embargo whose data `name` uses. The content of `name` has their release keys.
std::vector<std::string> list_embargoed_bases(const OriginCommandArguments& arguments,
                                              const std::string& name);

/// Logs the versions whose aliases keep the unpublished `content` fetchable. A failure is only a warning.
void warn_about_dependent_versions(const OriginCommandArguments& arguments, const Manifest& content);

}  // namespace rankcast
