#include "forwarder/rollout/name_contents.hpp"

namespace rankcast {

ManifestList list_name_contents(const Catalog& catalog, const ContentReference& reference) {
  if (catalog.is_untrusted_channel(reference.name)) return {};
  const ManifestList matches = catalog.resolve_reference(reference);
  const auto manifest = matches.empty() ? nullptr : matches.front();
  if (!manifest || manifest->is_alias() || !catalog.is_trusted(*manifest)) return {};
  ManifestList manifests;
  const std::string prefix = get_alias_prefix(manifest->name, manifest->content_id);
  for (const std::string* name = catalog.find_next_name(prefix, ""); name != nullptr;
       name = catalog.find_next_name(prefix, *name)) {
    // Few consoles read a waypoint record, so a router is warm without it.
    if (!is_data_name(*name)) continue;
    // The version installs without a rollback delta that is untrusted or lost, but not without an alias.
    std::ranges::copy_if(
        catalog.get_records(*name).list_manifests(), std::back_inserter(manifests), [&](const auto& part) {
          return part->is_alias() || (catalog.is_trusted(*part) && !catalog.is_lost_delta(*part));
        });
  }
  manifests.push_back(manifest);
  return manifests;
}

}  // namespace rankcast
