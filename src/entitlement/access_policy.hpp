// Which names and contents need a token. The catalog writes it, and the gates of all workers read it.
// It is thread-safe.
#pragma once

#include <atomic>
#include <shared_mutex>
#include <unordered_map>

#include "content/trust_store.hpp"

namespace rankcast {

/// What a verified token states.
struct Grant {
  std::string name_prefix;
  PublicKey issuer_key;
};

class AccessPolicy {
 public:
  using Manifests = std::vector<std::shared_ptr<const Manifest>>;

  void set_trust_store(const TrustStore& trust_store);

  /// Returns false until the first restriction. Every name and content is public until then.
  [[nodiscard]] bool is_active() const { return is_active_.load(std::memory_order_acquire); }

  /// Takes the current, trusted manifests of a content, before the node can fetch or serve it. A restricted
  /// content stays restricted without any manifest, because the caches can still have it.
  void set_manifests(const ContentId& content_id, Manifests manifests);

  [[nodiscard]] bool has_issuer(const PublicKey& issuer_key) const;

  /// `grant` is nullptr for a client without a token. `name` can also be a prefix to list.
  [[nodiscard]] bool allows_name(const Grant* grant, std::string_view name) const;

  /// A generation is allowed if any name that includes it is.
  [[nodiscard]] bool allows_generation(const Grant* grant, const GenerationKey& key) const;

 private:
  /// Requires the lock.
  [[nodiscard]] bool covers_name(const Grant* grant, std::string_view name) const;

  std::atomic<bool> is_active_ = false;
  mutable std::shared_mutex mutex_;
  TrustStore trust_store_;
  std::unordered_map<ContentId, Manifests> restricted_contents_;
};

}  // namespace rankcast
