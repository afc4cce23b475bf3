#include "studio_operations/embargo_dependencies.hpp"

#include <fmt/ranges.h>

#include "studio_operations/content_aliases.hpp"
#include "tree/rollback_delta.hpp"

namespace rankcast {
namespace {

/// Returns the publications under embargo whose contents `version` has aliases of.
std::vector<Manifest> list_unreleased_dependencies(const PublisherContext& context, const Manifest& version) {
  const std::vector<Manifest> aliases = list_aliases(context, get_reference(version));
  if (aliases.empty()) return {};
  std::vector<Manifest> manifests = list_manifests(context, "/");
  std::erase_if(manifests, [&](const Manifest& manifest) {
    return !manifest.is_embargoed() ||
           std::ranges::count(aliases, manifest.content_id, &Manifest::content_id) == 0;
  });
  return manifests;
}

}  // namespace

std::vector<Manifest> list_dependencies(const PublisherContext& context, std::span<const BaseVersion> bases) {
  std::vector<Manifest> dependencies;
  for (const BaseVersion& base : bases) {
    // The dependencies of a released base were checked at its release.
    if (!base.get_manifest().is_embargoed()) continue;
    std::vector<Manifest> manifests = list_unreleased_dependencies(context, base.get_manifest());
    manifests.push_back(base.get_manifest());
    for (const Manifest& manifest : manifests) {
      if (std::ranges::count(dependencies, manifest.content_id, &Manifest::content_id) == 0)
        dependencies.push_back(make_alias_content(manifest, {}));
    }
  }
  return dependencies;
}

// A content does not name its bases, but each of them has a rollback delta from it.
std::vector<ContentReference> list_inherited_bases(const PublisherContext& context,
                                                   std::span<const BaseVersion> bases) {
  std::vector<VersionIdentity> identities;
  std::set<ContentId> base_ids;
  for (const BaseVersion& base : bases) {
    base_ids.insert(base.get_manifest().content_id);
    if (base.get_manifest().is_embargoed()) identities.push_back(identify_version(base.index));
  }
  if (identities.empty()) return {};
  const std::vector<Manifest> manifests = list_manifests(context, "/");
  std::set<std::string> names;
  for (const Manifest& manifest : manifests) names.insert(manifest.name);
  std::vector<ContentReference> references;
  for (const Manifest& manifest : manifests) {
    const auto has_rollback = [&](const VersionIdentity& identity) {
      return names.contains(get_rollback_name(get_reference(manifest), identity));
    };
    if (!manifest.is_embargoed() && std::ranges::any_of(identities, has_rollback) &&
        base_ids.insert(manifest.content_id).second)
      references.push_back(get_reference(manifest));
  }
  return references;
}

void check_dependencies_released(const PublisherContext& context, const Manifest& version) {
  std::vector<std::string> names;
  std::ranges::transform(list_unreleased_dependencies(context, version), std::back_inserter(names),
                         &Manifest::name);
  if (names.empty()) return;
  throw CommandError(
      {ErrorCode::kInvalidArgument,
       fmt::format("cannot release {}: it would reveal parts of a base under embargo; release {} first",
                   version.name, fmt::join(names, " and "))});
}

}  // namespace rankcast
