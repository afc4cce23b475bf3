#include "origin/hash_page_exchange.hpp"

#include "origin/executor_queues.hpp"
#include "store/hash_page_search.hpp"

namespace rankcast {
namespace {

constexpr Duration kVersionRequestInterval = 1s;

using SlotVersions = std::vector<std::vector<Digest>>;

/// Versions of one depth differ in the fewest slots, so the search tries those first.
std::optional<Bytes> search_versions(const std::vector<SlotVersions>& versions_by_depth,
                                     const Digest& expected_hash) {
  SlotVersions all_versions;
  for (const SlotVersions& versions : versions_by_depth) {
    if (std::optional<Bytes> page = search_hash_page(versions, expected_hash)) return page;
    std::ranges::copy(versions, std::back_inserter(all_versions));
  }
  return search_hash_page(all_versions, expected_hash);
}

}  // namespace

void HashPageExchange::add_page(const Manifest& manifest, GenerationIndex page_index, PageVersions versions) {
  if (!inventory_->get_damaged_contents().contains(manifest.content_id)) return;
  const auto [position, is_new] = pages_.try_emplace({manifest.content_id, page_index});
  Page& page = position->second;
  if (is_new) page.first_query_id = std::exchange(next_query_id_, next_query_id_ + versions.versions.size());
  page.name = manifest.name;
  page.has_new_version |= !page.remote_versions.empty() && page.local.versions != versions.versions;
  page.local = std::move(versions);
}

VoteResult HashPageExchange::answer_request(const HashPageRequest& request) const {
  const auto found = pages_.find({request.content_id, request.page_index});
  if (found == pages_.end() || request.depth >= found->second.local.versions.size())
    return {.outcome = VoteOutcome::kUnavailable};
  VoteResult result;
  for (const Digest& slot : found->second.local.versions[request.depth])
    result.stored_content_ids.push_back({slot});
  return result;
}

void HashPageExchange::handle_answer(const CatalogAnswer& answer) {
  const std::vector<ContentId>& slots = answer.vote_result->stored_content_ids;
  for (auto& [key, page] : pages_) {
    const uint64_t depth = answer.query.query_id - page.first_query_id;
    if (depth >= page.local.versions.size() || slots.size() != page.local.versions.front().size()) continue;
    std::vector<Digest> version;
    std::ranges::transform(slots, std::back_inserter(version), &ContentId::bytes);
    page.has_new_version |=
        std::exchange(page.remote_versions[{answer.description.store_id, depth}], version) != version;
  }
}

void HashPageExchange::complete_pages(
    TimePoint now, const std::function<bool(const GenerationKey&)>& is_missing,
    const std::function<void(const GenerationKey&, ByteSpan)>& handle_page) {
  std::erase_if(pages_, [this](const auto& item) {
    return !inventory_->get_damaged_contents().contains(item.first.content_id);
  });
  for (auto& [key, page] : pages_) {
    if (!is_missing(key) || page.is_searching) continue;
    if (page.verified_bytes) {
      handle_page(key, *page.verified_bytes);
    } else if (std::exchange(page.has_new_version, false)) {
      start_search(key, page);
    } else if (now >= page.next_request_time) {
      page.next_request_time = now + kVersionRequestInterval;
      request_versions(key, page);
    }
  }
}

void HashPageExchange::request_versions(const GenerationKey& key, const Page& page) {
  for (const NodeId origin_id : routing_->list_remote_origins()) {
    for (size_t depth = 0; depth < page.local.versions.size(); ++depth) {
      routing_->send_query(
          {.origin_id = origin_id,
           .query_id = page.first_query_id + depth,
           .key = page.name,
           .vote_request = HashPageRequest{key.content_id, key.index, static_cast<uint8_t>(depth)}});
    }
  }
}

void HashPageExchange::start_search(const GenerationKey& key, Page& page) {
  std::vector<SlotVersions> versions_by_depth;
  versions_by_depth.reserve(page.local.versions.size());
  for (const std::vector<Digest>& version : page.local.versions) versions_by_depth.push_back({version});
  for (const auto& [source, version] : page.remote_versions)
    versions_by_depth[source.second].push_back(version);
  page.is_searching = true;
  tasks_.submit_task(
      kScrubQueue,
      [versions_by_depth, expected_hash = page.local.expected_hash] {
        return search_versions(versions_by_depth, expected_hash);
      },
      [this, key](TimePoint /*now*/, const std::optional<Bytes>& bytes) {
        const auto found = pages_.find(key);
        if (found == pages_.end()) return;
        found->second.is_searching = false;
        if (bytes) found->second.verified_bytes = bytes;
      });
}

}  // namespace rankcast
