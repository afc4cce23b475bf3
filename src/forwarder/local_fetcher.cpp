#include "forwarder/local_fetcher.hpp"

#include "content/layout.hpp"

namespace rankcast {
namespace {

constexpr Duration kHashTimeout = 4s;

}  // namespace

DemandId LocalFetcher::register_handler(GenerationHandler handler) {
  handlers_.emplace(next_serial_number_, std::move(handler));
  return {.face = {.worker_index = kLocalWorkerIndex}, .serial_number = next_serial_number_++};
}

DemandId LocalFetcher::fetch_generation(const GenerationKey& key, GenerationHandler handler) {
  const DemandId id = register_handler(std::move(handler));
  channels_->send_to_forwarder(0, Demand{.id = id, .interest = {.key = key, .verified_only = true}});
  has_new_requests_ = true;
  return id;
}

void LocalFetcher::cancel_fetch(const DemandId& id) {
  channels_->send_to_forwarder(0, DemandCancellation{id});
  has_new_requests_ = true;
  add_reply({.id = id});
}

void LocalFetcher::fetch_expected_hash(TimePoint start_time, const Manifest& manifest, GenerationIndex index,
                                       HashHandler handler) {
  const auto location = ContentLayout(manifest.size_bytes).get_hash_location(index);
  if (!location) {
    add_reply({.id = register_handler([handler = std::move(handler), root = manifest.tree_root](
                                          TimePoint now, const GenerationPointer&) { handler(now, root); })});
    return;
  }
  const size_t offset = location->slot_index * kDigestBytes;
  const DemandId id =
      fetch_generation({manifest.content_id, location->page_index},
                       [handler = std::move(handler), offset](TimePoint now, const GenerationPointer& page) {
                         std::optional<Digest> hash;
                         if (page)
                           hash = ByteReader(page->get_bytes().subspan(offset)).read_array<kDigestBytes>();
                         handler(now, hash);
                       });
  timeouts_[id] = start_time + kHashTimeout;
}

void LocalFetcher::dispatch_replies(TimePoint now) {
  while (get_deadline() <= now) cancel_fetch(timeouts_.extract(timeouts_.begin()).key());
  for (const DemandReply& reply : std::exchange(replies_, {})) {
    timeouts_.erase(reply.id);
    const auto handler = handlers_.extract(reply.id.serial_number);
    // A local demand is verified_only, and every verified source in the forwarder is a Generation.
    if (!handler.empty()) handler.mapped()(now, std::static_pointer_cast<const Generation>(reply.source));
  }
}

}  // namespace rankcast
