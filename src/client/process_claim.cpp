#include "client/process_claim.hpp"

#include "client/staging_area.hpp"

namespace rankcast {
namespace {

/// The token of the process follows it, and then a period and the address of the object.
constexpr std::string_view kClaimMarker = ".rankcast-owner.";

}  // namespace

// Each process lists the claims after it has created its own, so at least one of two sees the other.
Result<std::shared_ptr<ProcessClaim>> ProcessClaim::acquire(FileSystem& file_system,
                                                            const std::filesystem::path& path,
                                                            const std::filesystem::path& output_path) {
  auto claim = std::make_shared<ProcessClaim>(file_system);
  const std::string token = file_system.get_process_token();
  if (token.empty()) return claim;
  const std::string own_suffix = fmt::format("{}{}.{}", kClaimMarker, token, fmt::ptr(claim.get()));
  claim->claim_path_ = make_staging_path(path, own_suffix);
  // A full disk must not prevent the recovery or removal that frees space.
  if (const auto file =
          file_system.open_replacement_file(claim->claim_path_, OpenMode::kReadWriteOrCreate, {});
      !file && file.error().file_cause != FileErrorCause::kNoSpace)
    return tl::unexpected(file.error());

  const auto names = file_system.list_directory(path.parent_path());
  RANKCAST_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const size_t offset = name.rfind(kClaimMarker);
    if (offset == std::string::npos || name.ends_with(own_suffix)) continue;
    // The file system decides whether the rest of the name is a spelling of `path`.
    const std::filesystem::path other_path = make_staging_path(path, name.substr(offset));
    const auto status = file_system.get_uncached_link_status(other_path);
    RANKCAST_RETURN_IF_ERROR(status);
    if (!*status) continue;
    const std::string owner = name.substr(offset + kClaimMarker.size());
    if (file_system.is_process_running(owner.substr(0, owner.find('.'))))
      return make_busy_output_error(output_path);
    std::ignore = file_system.remove_file(other_path);
  }
  return claim;
}

ProcessClaim::~ProcessClaim() {
  if (!claim_path_.empty()) std::ignore = file_system_->remove_file(claim_path_);
}

}  // namespace rankcast
