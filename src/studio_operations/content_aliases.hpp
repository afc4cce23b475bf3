// A version keeps the generations of earlier contents that it reads under the aliases
// NAME/.rankcast/CONTENT_ID/INDEX, so that they outlive the names of those contents. See
// journal/withdrawn-bases.md.
#pragma once

#include "origin_client/publisher_node.hpp"
#include "studio_operations/publisher_context.hpp"

namespace rankcast {

/// Calls `function` for each of `manifests` on other threads, because each call takes several round trips.
void run_concurrently(const PublisherContext& context, std::span<const Manifest> manifests,
                      const std::function<void(const Manifest&)>& function);

/// Names the result of list_referenced_contents(). A content has several aliases if its ranges exceed the
/// size of one manifest.
std::vector<Manifest> make_aliases(const ContentReference& version, std::span<const Manifest> contents);

/// `contents` must not be empty.
AliasOutcome publish_aliases(const PublisherContext& context, const ContentReference& version,
                             std::span<const Manifest> contents, const GenerationSource& repair_source = {});

/// Origins serve no content of a key that they no longer trust. While `function` runs, the content of
/// `version` has an unlisted name that only the key of `context` can derive.
void run_with_temporary_name(const PublisherContext& context, const Manifest& version,
                             const std::function<void(const std::string& name)>& function);

/// Also removes an unfinished upload of `name`.
void withdraw_internal_name(const PublisherContext& context, const std::string& name);

/// Unpublishes each alias, rollback delta or waypoint record that still has its manifest.
void remove_internal_names(const PublisherContext& context, std::span<const Manifest> manifests);

/// Signs each of these aliases, rollback deltas or waypoint records that has another key than `context`.
void sign_internal_names(const PublisherContext& context, std::vector<Manifest> manifests);

/// Assigns these rollback deltas or waypoint records to the version with `timestamp`. It skips those of
/// other keys, because consoles need not trust the key of `context`.
void set_internal_timestamps(const PublisherContext& context, std::vector<Manifest> manifests,
                             uint64_t timestamp);

/// Removes those of `aliases` whose version is not published, after it has cancelled any publish of that
/// version.
void remove_unused_aliases(const PublisherContext& context, std::span<const Manifest> aliases);

std::vector<Manifest> list_aliases(const PublisherContext& context, const ContentReference& version);

}  // namespace rankcast
