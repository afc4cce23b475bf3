#include "studio_operations/embargo_dependencies.hpp"

#include <fmt/ranges.h>

#include "studio_operations/content_aliases.hpp"
#include "studio_operations/version_graph.hpp"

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

std::vector<Manifest> list_dependencies(const PublisherContext& context, std::span<const Manifest> bases) {
  std::vector<Manifest> dependencies;
  for (const Manifest& base : bases) {
    // The dependencies of a released base were checked at its release.
    if (!base.is_embargoed()) continue;
    std::vector<Manifest> manifests = list_unreleased_dependencies(context, base);
    manifests.push_back(base);
    for (const Manifest& manifest : manifests) {
      if (std::ranges::count(dependencies, manifest.content_id, &Manifest::content_id) == 0)
        dependencies.push_back(make_alias_content(manifest, {}));
    }
  }
  return dependencies;
}

std::vector<ContentReference> list_inherited_bases(const PublisherContext& context,
                                                   std::span<const BaseVersion> bases,
                                                   std::span<const Manifest> unreadable_bases) {
  std::vector<VersionIdentity> identities;
  std::set<ContentId> base_ids;
  for (const BaseVersion& base : bases) {
    base_ids.insert(base.get_manifest().content_id);
    if (base.get_manifest().is_embargoed()) identities.push_back(identify_version(base.index));
  }
  if (identities.empty() && unreadable_bases.empty()) return {};
  const VersionGraph graph(list_manifests(context, "/"));
  std::vector<ContentReference> references;
  const auto add_base = [&](const Manifest* target) {
    if (base_ids.insert(target->content_id).second) references.push_back(get_reference(*target));
  };
  for (const VersionIdentity& identity : identities)
    std::ranges::for_each(graph.list_delta_targets(identity), add_base);
  for (const Manifest& base : unreadable_bases) {
    const std::set<ContentReference> targets = graph.list_bases(base);
    for (const Manifest& version : graph.get_versions()) {
      if (!version.is_embargoed() && targets.contains(get_reference(version))) add_base(&version);
    }
  }
  return references;
}

Result<> check_dependencies_released(const PublisherContext& context, const Manifest& version) {
  std::vector<std::string> names;
  std::ranges::transform(list_unreleased_dependencies(context, version), std::back_inserter(names),
                         &Manifest::name);
  if (names.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot release {}: it would reveal parts of a base under embargo; release {} first",
                    version.name, fmt::to_string(fmt::join(names, " and ")));
}

}  // namespace rankcast
