// Fetches into any FetchOutput, for the commands that read a version without installing it.
#pragma once

#include "client/fetch_node.hpp"
#include "entitlement/credentials.hpp"
#include "origin_client/origin_endpoint.hpp"
#include "packer/base_version.hpp"
#include "runtime/connection_proxy.hpp"

namespace rankcast {

struct OutputFetcher {
  std::vector<OriginEndpoint> endpoints;  ///< Routers or origins.
  std::shared_ptr<const TrustStore> trust_store;
  Duration timeout{};

  /// Runs ten times per second.
  std::function<void(TimePoint, FetchNode&)> handle_tick;

  /// With kAccept, an outdated router can supply the manifest of a released name without its key.
  EmbargoPolicy embargo_policy = EmbargoPolicy::kFail;
  std::shared_ptr<Credentials> credentials;  ///< For a restricted name.
  std::shared_ptr<ConnectionProxy> proxy;    ///< May be null. It serves one fetch at a time.

  /// Blocks until the fetch has ended, and returns the manifest of `name`.
  [[nodiscard]] Result<std::shared_ptr<const Manifest>> fetch_content(const std::string& name,
                                                                      const OutputFactory& make_output) const;
};

/// Returns credentials with which the holder of a restricted prefix's publisher key reads its own names.
std::shared_ptr<Credentials> make_publisher_credentials(const PrivateKey& publisher_key);

}  // namespace rankcast
