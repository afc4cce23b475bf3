#include "routing/name_lister.hpp"

#include <utility>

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
  is_complete_ = false;
}

Result<> NameLister::accept_rows(const DirectoryReply& reply) {
  if (is_complete_ || reply.status != DirectoryStatus::kOk) return {};
  const auto get_name = [](const DirectoryRow& row) -> const std::string& { return row.record.get_name(); };
  const bool is_advancing =
      reply.rows.empty() ? !reply.has_next_page : get_name(reply.rows.front()) > get_request().after_name;
  if (!is_advancing || !std::ranges::is_sorted(reply.rows, {}, get_name))
    return make_error(ErrorCode::kUntrusted, "the listing is not in ascending order");
  if (publications_.size() >= kMaxListingRows)
    return make_error(ErrorCode::kUnavailable, "the listing has more than {} rows", kMaxListingRows);
  for (const auto& [record, holders] : reply.rows) {
    const Manifest* manifest = record.get_manifest();
    if (manifest != nullptr && verify_key(manifest->publisher_key, manifest->name) &&
        has_valid_signature(*manifest))
      publications_.push_back({*manifest, holders});
  }
  is_complete_ = !reply.has_next_page;
  if (!is_complete_) continue_listing(get_name(reply.rows.back()));
  return {};
}

TimePoint NameLister::report_result(TimePoint now) {
  const std::optional<Error> error = is_complete_ ? std::nullopt : find_definite_error(now);
  if (!is_complete_ && !error) return kNoDeadline;
  end_request();
  const ListingHandler handler = std::exchange(handler_, nullptr);
  error ? handler(now, tl::unexpected(*error)) : handler(now, std::exchange(publications_, {}));
  return now;
}

}  // namespace rankcast
