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
  std::vector<std::string> names;
  std::vector<PublicationInfo> publications;
  for (auto row = reply.rows.begin(); row != reply.rows.end(); ++row) {
    const NameRecord& record = row->record;
    names.push_back(record.get_name());
    std::optional<ChannelInfo> channel;
    if (const ChannelPointer* pointer = record.get_channel_pointer()) {
      if (++row == reply.rows.end()) break;
      if (!is_trusted(record) || row->record.get_reference() != pointer->target) continue;
      channel = {pointer->name, record.sequence_number};
    }
    if (row->record.get_manifest() != nullptr && is_trusted(row->record))
      publications.push_back({*row->record.get_manifest(), row->holders, channel});
  }
  const bool is_advancing = names.empty() ? !reply.has_next_page : names.front() > get_request().after_name;
  if (!is_advancing || !std::ranges::is_sorted(names))
    return make_error(ErrorCode::kUntrusted, "the listing is not in ascending order");
  if (publications_.size() >= kMaxListingRows)
    return make_error(ErrorCode::kUnavailable, "the listing has more than {} rows", kMaxListingRows);
  std::ranges::move(publications, std::back_inserter(publications_));
  is_complete_ = !reply.has_next_page;
  if (!is_complete_) continue_listing(names.back());
  return {};
}

bool NameLister::is_trusted(const NameRecord& record) const {
  return verify_key(record.get_publisher_key(), record.get_name()) &&
         std::visit([](const auto& change) { return has_valid_signature(change); }, record.change);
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
