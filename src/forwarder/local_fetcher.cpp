#include "forwarder/local_fetcher.hpp"

#include "content/layout.hpp"

namespace rankcast {

DemandId LocalFetcher::register_handler(GenerationHandler handler) {
  handlers_.emplace(next_serial_number_, std::move(handler));
  return {.face = {.worker_index = kWorkerIndex}, .serial_number = next_serial_number_++};
}

void LocalFetcher::fetch_generation(const GenerationKey& key, GenerationHandler handler) {
  channels_->send_to_forwarder(
      0, Demand{.id = register_handler(std::move(handler)), .interest = {.key = key, .verified_only = true}});
  has_new_requests_ = true;
}

void LocalFetcher::fetch_expected_hash(const Manifest& manifest, GenerationIndex index, HashHandler handler) {
  const auto location = ContentLayout(manifest.size_bytes).get_hash_location(index);
  if (!location) {
    add_reply({.id = register_handler([handler = std::move(handler), root = manifest.tree_root](
                                          TimePoint now, const GenerationPointer&) { handler(now, root); })});
    return;
  }
  const size_t offset = location->slot_index * kDigestBytes;
  fetch_generation({manifest.content_id, location->page_index},
                   [handler = std::move(handler), offset](TimePoint now, const GenerationPointer& page) {
                     std::optional<Digest> hash;
                     if (page)
                       hash = ByteReader(page->get_bytes().subspan(offset)).read_array<kDigestBytes>();
                     handler(now, hash);
                   });
}

void LocalFetcher::dispatch_replies(TimePoint now) {
  for (const DemandReply& reply : std::exchange(replies_, {})) {
    // A local demand is verified_only, and every verified source in the forwarder is a Generation.
    handlers_.extract(reply.id.serial_number)
        .mapped()(now, std::static_pointer_cast<const Generation>(reply.source));
  }
}

}  // namespace rankcast
