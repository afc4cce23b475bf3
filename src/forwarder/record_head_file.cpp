#include "forwarder/record_head_file.hpp"

#include <spdlog/spdlog.h>

#include "base/whole_files.hpp"
#include "forwarder/disk_cache_format.hpp"

namespace rankcast {
namespace {

/// Each write replaces the whole file, so the pause after it grows with the file: about 3 MB/s at most.
constexpr Duration kMinHeadWriteInterval = 100ms;
constexpr Duration kHeadWriteIntervalPerRecord = 100us;
constexpr Duration kHeadWriteRetryDelay = 10s;

Result<std::vector<NameRecord>> read_head_file(FileSystem& file_system, const std::filesystem::path& path) {
  const Result<Bytes> bytes = read_whole_file(file_system, path);
  RANKCAST_RETURN_IF_ERROR(bytes);
  if (bytes->empty()) return {};
  const ByteSpan body = ByteSpan(*bytes).first(bytes->size() - std::min(bytes->size(), kDigestBytes));
  std::optional<std::vector<NameRecord>> records = parse_record_file(body);
  if (!records || !std::ranges::equal(compute_sha256(body), ByteSpan(*bytes).subspan(body.size())))
    return make_error(ErrorCode::kIo, "{} is damaged or has another version", path.string());
  return std::move(*records);
}

Result<> write_head_file(FileSystem& file_system, const std::filesystem::path& path,
                         const std::vector<RecordPointer>& records) {
  Bytes bytes = encode_record_file(records);
  ByteWriter(bytes).write_bytes(compute_sha256(bytes));
  return replace_whole_file(file_system, path, bytes);
}

}  // namespace

RecordHeadFile::RecordHeadFile(const StateDirectoryOptions& options, const FaceTable& faces,
                               RoutingAgent& routing)
    : options_(options),
      faces_(&faces),
      tasks_(*options.executor),
      root_key_(faces.get_options().identity->get_root_key()),
      written_path_(get_path()),
      heads_(&routing.get_logged_heads()) {
  if (Result<std::vector<NameRecord>> records = read_head_file(*options.file_system, written_path_)) {
    routing.add_saved_heads(std::move(*records));
  } else {
    spdlog::warn("{}; a recovery gets no earlier record from this router", records.error().message);
  }
  written_revision_ = heads_->get_revision();
}

std::filesystem::path RecordHeadFile::get_path() const {
  return options_.directory / fmt::format("{}{}{}.heads", format_hex(root_key_.bytes),
                                          options_.instance_label.empty() ? "" : "-",
                                          options_.instance_label);
}

TimePoint RecordHeadFile::poll(TimePoint now) {
  if (const PublicKey& root_key = faces_->get_options().identity->get_root_key(); root_key != root_key_) {
    root_key_ = root_key;
    written_revision_.reset();
  }
  if (written_revision_ == heads_->get_revision()) return kNoDeadline;
  if (now < next_write_time_) return next_write_time_;
  written_revision_ = heads_->get_revision();
  next_write_time_ = kNoDeadline;
  const Duration interval = kMinHeadWriteInterval +
                            (static_cast<int64_t>(heads_->get_names().size()) * kHeadWriteIntervalPerRecord);
  tasks_.submit_task(
      0,
      [file_system = options_.file_system, path = get_path(), previous_path = written_path_,
       records = heads_->list_records()] {
        return write_head_file(*file_system, path, records).and_then([&] {
          return path == previous_path ? Result<>{} : file_system->remove_file(previous_path);
        });
      },
      [this, interval, path = get_path()](TimePoint end_time, const Result<>& result) {
        next_write_time_ = end_time + (result ? interval : std::max(interval, kHeadWriteRetryDelay));
        if (result) {
          written_path_ = path;
        } else {
          written_revision_.reset();
        }
        if (!std::exchange(has_failed_, !result) && !result)
          spdlog::warn("cannot save the latest records (--state-directory): {}", result.error().message);
      });
  return kNoDeadline;
}

}  // namespace rankcast
