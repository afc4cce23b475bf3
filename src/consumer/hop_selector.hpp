// Selects the neighbors that may supply a generation: the next hops, the generation's owner in a peer group,
// or detours that measure clearly faster (journal/detours.md).
#pragma once

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class HopSelector {
 public:
  explicit HopSelector(ConsumerTables& tables)
      : tables_(&tables), context_(tables.options.forwarding_context) {}

  std::vector<NextHop*> select_hops(TimePoint now, const GenerationFetch& fetch);

  /// Returns nullptr if all of `hops` are next hops.
  NextHop* find_fastest_detour(const GenerationFetch& fetch, std::span<NextHop* const> hops);

  /// Returns the level of an Interest for the generation on the face, or nullopt if none may be sent there.
  std::optional<WaitLevel> find_wait_level(const GenerationFetch& fetch, FaceId face_id);

  /// Returns whether a generation that would use `hops` takes nothing from the windows of the next hops.
  bool bypasses_next_hops(ContentFetch& content, std::span<NextHop* const> hops);

  /// Returns one of the Nacks if every neighbor that may be asked has rejected the generation.
  std::optional<Nack> find_common_rejection(TimePoint now, const GenerationFetch& fetch);

 private:
  std::vector<NextHop*> list_detours(TimePoint now, const GenerationFetch& fetch,
                                     const std::function<bool(NextHop*)>& is_useful);
  [[nodiscard]] std::optional<OwnerPath> find_owner(const GenerationFetch& fetch) const;

  ConsumerTables* tables_;
  const ForwardingContext* context_;
};

}  // namespace rankcast
