#include "entitlement/access_policy.hpp"

#include <mutex>

namespace rankcast {

void AccessPolicy::set_trust_store(const TrustStore& trust_store) {
  const std::scoped_lock lock(mutex_);
  trust_store_ = trust_store;
  // The keys of these manifests may have lost their trust. The catalog sets the others again.
  for (auto& [content_id, manifests] : restricted_contents_) {
    std::erase_if(manifests, [this](const auto& manifest) {
      return !trust_store_.is_key_trusted(manifest->publisher_key, manifest->name);
    });
  }
  if (trust_store.has_restrictions()) is_active_.store(true, std::memory_order_release);
}

void AccessPolicy::set_manifests(const ContentId& content_id, Manifests manifests) {
  const std::scoped_lock lock(mutex_);
  const auto is_public = [this](const auto& manifest) { return covers_name(nullptr, manifest->name); };
  const auto is_whole_and_public = [&](const auto& manifest) {
    return !manifest->is_alias() && is_public(manifest);
  };
  if (std::ranges::any_of(manifests, is_whole_and_public)) {
    restricted_contents_.erase(content_id);
  } else if (!std::ranges::all_of(manifests, is_public) || restricted_contents_.contains(content_id)) {
    restricted_contents_[content_id] = std::move(manifests);
  }
}

bool AccessPolicy::has_issuer(const PublicKey& issuer_key) const {
  const std::shared_lock lock(mutex_);
  return trust_store_.has_issuer(issuer_key);
}

bool AccessPolicy::allows_name(const Grant* grant, std::string_view name) const {
  if (!is_active()) return true;
  const std::shared_lock lock(mutex_);
  return covers_name(grant, name);
}

bool AccessPolicy::allows_generation(const Grant* grant, const GenerationKey& key) const {
  if (!is_active()) return true;
  const std::shared_lock lock(mutex_);
  const auto content = restricted_contents_.find(key.content_id);
  return content == restricted_contents_.end() ||
         std::ranges::any_of(content->second, [&](const auto& manifest) {
           return covers_name(grant, manifest->name) && !manifest->omits_generation(key.index);
         });
}

bool AccessPolicy::covers_name(const Grant* grant, std::string_view name) const {
  return trust_store_.find_restriction(name) == nullptr ||
         (grant != nullptr && has_name_prefix(name, grant->name_prefix) &&
          trust_store_.is_issuer_trusted(grant->issuer_key, name));
}

}  // namespace rankcast
