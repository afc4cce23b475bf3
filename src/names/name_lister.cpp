#include "names/name_lister.hpp"

#include <ranges>
#include <utility>

#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

/// Bounds the memory that a server can make a listing use.
constexpr size_t kMaxListingRows = 2'000'000;

}  // namespace

void NameLister::list_names(const std::string& name_prefix, ListingHandler handler) {
  DirectoryRequest request;
  request.operation = DirectoryOperation::kList;
  request.name_prefix = name_prefix;
  start_request(std::move(request));
  handler_ = std::move(handler);
  publications_.clear();
  pages_.clear();
  merge_time_ = kNoDeadline;
}

Result<> NameLister::accept_rows(const DirectoryReply& reply) {
  if (reply.status != DirectoryStatus::kOk) return {};
  std::vector<std::string> names;
  Page page{.last_name = get_page_range(get_request(), reply).last_name, .freshness = reply.freshness};
  for (auto row = reply.rows.begin(); row != reply.rows.end(); ++row) {
    const NameRecord& record = row->record;
    names.push_back(record.get_name());
    std::optional<ChannelInfo> channel;
    if (const ChannelPointer* pointer = record.get_channel_pointer()) {
      if (++row == reply.rows.end()) break;
      if (!is_trusted(record) || row->record.get_reference() != pointer->target) continue;
      channel = {pointer->name, record.sequence_number, pointer->publisher_key};
    }
    if (row->record.get_manifest() == nullptr || !is_trusted(row->record)) continue;
    ListedName& name = page.names[record.get_name()];
    name.sequence_number = record.sequence_number;
    name.publications.push_back({*row->record.get_manifest(), row->holders, channel, record});
  }
  const bool is_advancing = names.empty() ? !reply.has_next_page : names.front() > get_request().after_name;
  if (!is_advancing || !std::ranges::is_sorted(names))
    return make_error(ErrorCode::kUntrusted, "the listing is not in ascending order");
  if (publications_.size() >= kMaxListingRows)
    return make_error(ErrorCode::kUnavailable, "the listing has more than {} rows", kMaxListingRows);
  pages_.push_back(std::move(page));
  return {};
}

bool NameLister::is_trusted(const NameRecord& record) const {
  return verify_key(record.get_publisher_key(), record.get_name()) &&
         std::visit([](const auto& change) { return has_valid_signature(change); }, record.change);
}

bool NameLister::expects_another_page() const {
  // A publisher asks only origins.
  if (requires_denial_proof() || get_role() != Role::kClient) return false;
  return std::ranges::any_of(get_paths(), [this](const auto& item) {
    const std::optional<DirectoryReply>& reply = item.second.reply;
    return reply ? reply->request_id + 1 == get_request().request_id : get_request().after_name.empty();
  });
}

std::string NameLister::merge_pages() {
  // A router that is cut off from the origins can still list a name that is withdrawn.
  const Freshness freshness = std::ranges::max(pages_ | std::views::transform(&Page::freshness));
  std::erase_if(pages_, [&](const Page& page) { return page.freshness != freshness; });
  Page merged_page;
  for (Page& page : std::exchange(pages_, {})) {
    if (!page.last_name.empty() && (merged_page.last_name.empty() || page.last_name < merged_page.last_name))
      merged_page.last_name = page.last_name;
    for (auto& [name, listed_name] : page.names) {
      ListedName& merged_name = merged_page.names[name];
      if (merged_name.publications.empty() || listed_name.sequence_number > merged_name.sequence_number)
        merged_name = std::move(listed_name);
    }
  }
  for (auto& [name, listed_name] : merged_page.names) {
    if (merged_page.last_name.empty() || name <= merged_page.last_name)
      std::ranges::move(listed_name.publications, std::back_inserter(publications_));
  }
  return merged_page.last_name;
}

TimePoint NameLister::report_result(TimePoint now) {
  std::optional<Error> error;
  if (pages_.empty()) {
    error = find_definite_error(now);
    if (!error) return kNoDeadline;
  } else {
    merge_time_ = std::min(merge_time_, now + kPathConnectionTimeout);
    if (now < merge_time_ && expects_another_page()) return merge_time_;
    merge_time_ = kNoDeadline;
    if (const std::string last_name = merge_pages(); !last_name.empty()) {
      continue_listing(last_name);
      return kNoDeadline;
    }
  }
  end_request();
  const ListingHandler handler = std::exchange(handler_, nullptr);
  error ? handler(now, tl::unexpected(*error)) : handler(now, std::exchange(publications_, {}));
  return now;
}

}  // namespace rankcast
