#include "forwarder/disk_cache.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "forwarder/disk_cache_format.hpp"
#include "wire/crc32c.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kIndexBytesPerSlot = 128;
constexpr size_t kRecordsPerRead = 4096;

// A read times out if its queue completes nothing for the first time, and after the second in any case.
constexpr Duration kDiskProgressTimeout = 2s;
constexpr Duration kDiskReadTimeout = 10s;

constexpr Duration kErasureRetryDelay = 1s;

uint64_t get_record_offset(uint64_t slot_index) { return kDiskHeaderBytes + (slot_index * kSlotRecordBytes); }

Result<> truncate_file(File& file, uint64_t max_size_bytes) {
  return file.get_status().and_then(
      [&](const FileStatus& status) { return file.set_size(std::min(status.size_bytes, max_size_bytes)); });
}

/// Starts an empty index unless the file has the current version.
Result<> prepare_index_file(File& file, const std::filesystem::path& path) {
  std::array<uint8_t, kDiskHeaderBytes> header{};
  RANKCAST_RETURN_IF_ERROR(file.read_at(0, header));
  const std::optional<uint32_t> version = parse_disk_header(header);
  if (version == kDiskCacheVersion) return {};
  if (header != decltype(header){}) {
    spdlog::warn("{} is not a disk cache index of version {}; starting with an empty cache", path.string(),
                 kDiskCacheVersion);
  }
  RANKCAST_RETURN_IF_ERROR(file.set_size(0));
  return file.write_at(0, encode_disk_header());
}

struct SlotContents {
  GenerationPointer generation;          ///< nullptr if the slot has other bytes.
  std::optional<uint32_t> new_checksum;  ///< Set if the read has computed the hash.
};

/// The hash decides unless `verified_checksum` is set and matches. SHA-256 costs as much as sending the
/// bytes.
Result<SlotContents> read_slot(File& file, uint64_t slot_index, std::shared_ptr<Generation> generation,
                               const Digest& expected_hash, std::optional<uint32_t> verified_checksum) {
  const auto size_bytes = file.read_at(slot_index * kGenerationBytes, generation->get_mutable_bytes());
  RANKCAST_RETURN_IF_ERROR(size_bytes);
  if (*size_bytes != generation->get_size()) return SlotContents{};
  const uint32_t checksum = compute_crc32c(generation->get_bytes(), UINT32_MAX);
  if (checksum == verified_checksum) return SlotContents{std::move(generation)};
  if (compute_sha256(generation->get_bytes()) != expected_hash) return SlotContents{};
  return SlotContents{std::move(generation), checksum};
}

}  // namespace

DiskCache::DiskCache(const DiskCacheOptions& options, ContentStore& store, uint64_t seed)
    : executor_(options.executor),
      slot_count_(options.capacity_bytes / kGenerationBytes),
      max_pending_writes_(store.get_budget().get_capacity_bytes() / 4 / kGenerationBytes),
      index_charge_(store.get_budget().charge_bytes(slot_count_ * kIndexBytesPerSlot)),
      index_(store.get_readers(), seed) {
  index_.reserve_entries(slot_count_);
  unerased_slots_.reserve(slot_count_);
}

uint64_t DiskCache::get_min_cache_size(const DiskCacheOptions& options) {
  return 4 * (options.capacity_bytes / kGenerationBytes) * kIndexBytesPerSlot;
}

Result<> DiskCache::validate_size(const DiskCacheOptions& options, uint64_t cache_size_bytes) {
  const uint64_t max_bytes =
      std::min<uint64_t>(cache_size_bytes / 4 / kIndexBytesPerSlot, UINT32_MAX) * kGenerationBytes;
  if (options.capacity_bytes >= kGenerationBytes && options.capacity_bytes < max_bytes + kGenerationBytes)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--disk-cache-size is {} bytes, but must be from {} to {} bytes, so that its index fits "
                    "a quarter of --cache-size",
                    options.capacity_bytes, kGenerationBytes, max_bytes);
}

Result<std::unique_ptr<DiskCache>> DiskCache::open(const DiskCacheOptions& options, ContentStore& store,
                                                   uint64_t seed) {
  RANKCAST_RETURN_IF_ERROR(validate_size(options, store.get_budget().get_capacity_bytes()));
  std::unique_ptr<DiskCache> cache(new DiskCache(options, store, seed));
  RANKCAST_RETURN_IF_ERROR(cache->open_files(options));
  RANKCAST_RETURN_IF_ERROR(cache->load_index());
  return cache;
}

Result<> DiskCache::open_files(const DiskCacheOptions& options) {
  const auto open_file = [&](const std::filesystem::path& path, std::shared_ptr<File>& destination) {
    return options.file_system->open_file(path, OpenMode::kReadWriteOrCreate)
        .map([&](std::shared_ptr<File> file) { destination = std::move(file); });
  };
  const std::filesystem::path index_path = options.directory / "rankcast-cache.index";
  RANKCAST_RETURN_IF_ERROR(options.file_system->create_directories(options.directory));
  RANKCAST_RETURN_IF_ERROR(open_file(index_path, index_file_));
  const Result<bool> is_locked = index_file_->try_lock();
  RANKCAST_RETURN_IF_ERROR(is_locked);
  if (!*is_locked) {
    return make_error(ErrorCode::kIo, "disk cache {} is in use by another router",
                      options.directory.string());
  }
  const std::filesystem::path data_path = options.directory / "rankcast-cache.data";
  RANKCAST_RETURN_IF_ERROR(open_file(data_path, data_file_));
  RANKCAST_RETURN_IF_ERROR(open_file(data_path, direct_data_file_));
  direct_data_file_->bypass_page_cache();
  RANKCAST_RETURN_IF_ERROR(prepare_index_file(*index_file_, index_path));
  RANKCAST_RETURN_IF_ERROR(truncate_file(*index_file_, get_record_offset(slot_count_)));
  return truncate_file(*data_file_, slot_count_ * kGenerationBytes);
}

Result<> DiskCache::load_index() {
  const Result<FileStatus> data_status = data_file_->get_status();
  RANKCAST_RETURN_IF_ERROR(data_status);
  std::vector<std::pair<ContentId, std::vector<std::pair<GenerationIndex, SlotIndex>>>> contents;
  std::unordered_map<ContentId, size_t> content_indexes;
  Bytes records;
  for (SlotIndex slot_index = 0; slot_index < slot_count_; ++slot_index) {
    const size_t record_index = slot_index % kRecordsPerRead;
    if (record_index == 0) {
      records.assign(kRecordsPerRead * kSlotRecordBytes, 0);
      RANKCAST_RETURN_IF_ERROR(index_file_->read_at(get_record_offset(slot_index), records));
    }
    const auto key =
        parse_slot_record(ByteSpan(records).subspan(record_index * kSlotRecordBytes, kSlotRecordBytes));
    if (key) {
      const auto [item, is_new] = content_indexes.try_emplace(key->content_id, contents.size());
      if (is_new) contents.push_back({key->content_id, {}});
      contents[item->second].second.emplace_back(key->index, slot_index);
    } else if (uint64_t{slot_index} * kGenerationBytes < data_status->size_bytes) {
      unerased_slots_.push_back(slot_index);  // A crash can have left bytes without a record.
    } else {
      free_slots_.push_back(slot_index);
    }
  }
  for (auto& [content_id, slots] : contents) {
    std::ranges::sort(slots);  // In slot order, each insertion would shift the content's ranges.
    for (const auto& [generation_index, slot_index] : slots) {
      if (has_generation({content_id, generation_index})) {
        unerased_slots_.push_back(slot_index);
      } else {
        index_.insert_value({content_id, generation_index}, {slot_index});
      }
    }
  }
  std::ranges::reverse(free_slots_);  // The data file then grows sequentially.
  return {};
}

void DiskCache::read_generation(TimePoint start_time, const GenerationKey& key, size_t size_bytes,
                                const Digest& expected_hash, ReadHandler handler) {
  const Slot slot = *index_.access_value(key);
  const SlotIndex slot_index = slot.index;
  const auto checksum = slot.checksum == kNoChecksum ? std::nullopt : std::optional(slot.checksum);
  TaskQueue& queue = queues_[slot_index % kQueueCount];
  queue.reads.push_back({start_time, std::move(handler)});
  const auto result = std::make_shared<Result<SlotContents>>();
  executor_->submit_task(
      slot_index % kQueueCount,
      [result, file = size_bytes == kGenerationBytes ? direct_data_file_ : data_file_, slot_index,
       buffer = Generation::allocate(size_bytes), expected_hash, checksum]() mutable {
        *result = read_slot(*file, slot_index, std::move(buffer), expected_hash, checksum);
      },
      [this, result, key, &queue](TimePoint now) {
        auto [generation, new_checksum] = result->value_or(SlotContents{});
        if (new_checksum) set_checksum(key, *new_checksum);
        if (!*result) {
          record_io_error(result->error());
        } else {
          ++(generation ? hit_count_ : corrupt_count_);
        }
        if (!generation) remove_generation(key);
        finish_read(now, queue, std::move(generation));
      });
}

void DiskCache::set_checksum(const GenerationKey& key, uint32_t checksum) {
  if (Slot* slot = index_.find_mutable_value(key)) slot->checksum = checksum;
}

void DiskCache::finish_read(TimePoint now, TaskQueue& queue, GenerationPointer generation) {
  queue.completion_time = now;
  if (queue.expired_read_count > 0) {
    --queue.expired_read_count;
    --expired_read_count_;
    return;
  }
  const ReadHandler handler = std::move(queue.reads.front().handler);
  queue.reads.pop_front();
  handler(now, std::move(generation));
}

TimePoint DiskCache::TaskQueue::get_read_deadline() const {
  if (reads.empty()) return kNoDeadline;
  const TimePoint start_time = reads.front().start_time;
  return std::min(std::max(start_time, completion_time) + kDiskProgressTimeout,
                  start_time + kDiskReadTimeout);
}

TimePoint DiskCache::get_read_deadline() const {
  TimePoint deadline = kNoDeadline;
  for (const TaskQueue& queue : queues_) deadline = std::min(deadline, queue.get_read_deadline());
  return deadline;
}

void DiskCache::expire_reads(TimePoint now) {
  for (TaskQueue& queue : queues_) {
    while (now >= queue.get_read_deadline()) {
      if (expired_read_count_++ == 0)
        record_io_error({ErrorCode::kIo, "a read has timed out; misses bypass the disk until it responds"});
      ++queue.expired_read_count;
      const ReadHandler handler = std::move(queue.reads.front().handler);
      queue.reads.pop_front();
      handler(now, nullptr);
    }
  }
}

void DiskCache::write_generation(const GenerationKey& key, const GenerationPointer& generation) {
  if (has_generation(key) || index_.is_withdrawn(key.content_id)) return;
  if (get_free_write_count() == 0) {
    ++skipped_write_count_;
    return;
  }
  const SlotIndex slot_index = allocate_slot();
  index_.insert_value(key, {slot_index});
  const auto result = std::make_shared<Result<>>();
  executor_->submit_task(
      slot_index % kQueueCount,
      [this, result, key, slot_index, bytes = generation->get_bytes()] {
        *result = write_slot(slot_index, key, bytes);
      },
      [this, result, key, slot_index,
       pin = pending_writes_.insert(pending_writes_.end(), generation)](TimePoint now) {
        queues_[slot_index % kQueueCount].completion_time = now;
        pending_writes_.erase(pin);
        if (*result) {
          ++write_count_;
        } else {
          record_io_error(result->error());
          remove_generation(key);
        }
      });
}

// No record ever names one content while its slot holds bytes of another, which a revocation would miss.
Result<> DiskCache::write_slot(SlotIndex slot_index, const GenerationKey& key, ByteSpan bytes) {
  RANKCAST_RETURN_IF_ERROR(bytes.size() < kGenerationBytes ? erase_slot(slot_index)
                                                           : write_record(slot_index, std::nullopt));
  RANKCAST_RETURN_IF_ERROR(data_file_->write_at(slot_index * kGenerationBytes, bytes));
  return write_record(slot_index, key);
}

Result<> DiskCache::erase_slot(SlotIndex slot_index) {
  RANKCAST_RETURN_IF_ERROR(data_file_->erase_range(slot_index * kGenerationBytes, kGenerationBytes));
  return write_record(slot_index, std::nullopt);
}

Result<> DiskCache::write_record(SlotIndex slot_index, const std::optional<GenerationKey>& key) {
  return index_file_->write_at(get_record_offset(slot_index), encode_slot_record(key));
}

DiskCache::SlotIndex DiskCache::allocate_slot() {
  std::vector<SlotIndex>& slots = unerased_slots_.empty() ? free_slots_ : unerased_slots_;
  if (slots.empty()) return index_.remove_value(*index_.select_victim([](Slot) { return true; }))->index;
  const SlotIndex slot_index = slots.back();
  slots.pop_back();
  return slot_index;
}

void DiskCache::remove_generation(const GenerationKey& key) {
  if (const std::optional<Slot> slot = index_.remove_value(key)) unerased_slots_.push_back(slot->index);
}

TimePoint DiskCache::erase_next_slot(TimePoint now) {
  if (is_erasing_ || unerased_slots_.empty()) return kNoDeadline;
  if (now < erasure_retry_time_) return erasure_retry_time_;
  is_erasing_ = true;
  const SlotIndex slot_index = free_slots_.emplace_back(unerased_slots_.back());
  unerased_slots_.pop_back();
  const auto result = std::make_shared<Result<>>();
  executor_->submit_task(
      slot_index % kQueueCount, [this, result, slot_index] { *result = erase_slot(slot_index); },
      [this, result, slot_index](TimePoint completion_time) {
        is_erasing_ = false;
        if (*result) return;
        record_io_error(result->error());
        erasure_retry_time_ = completion_time + kErasureRetryDelay;
        // A write that has taken the slot replaces all its bytes, or returns it to `unerased_slots_`.
        if (free_slots_.empty() || free_slots_.back() != slot_index) return;
        free_slots_.pop_back();
        // It is repeated last, so that a bad block does not delay the other slots.
        unerased_slots_.insert(unerased_slots_.begin(), slot_index);
      });
  return kNoDeadline;
}

bool DiskCache::remove_withdrawn_generations() {
  for (const GenerationKey& key : index_.list_withdrawn_keys()) remove_generation(key);
  return index_.count_withdrawn_keys() > 0;
}

void DiskCache::record_io_error(const Error& error) {
  if (std::has_single_bit(++io_error_count_)) {
    spdlog::warn("disk cache: {} (I/O error {} of this run)", error.message, io_error_count_);
  }
}

nlohmann::json DiskCache::get_status() const {
  return {{"capacity_bytes", slot_count_ * kGenerationBytes},
          {"generations", index_.get_size()},
          {"pending_writes", pending_writes_.size()},
          {"pending_erasures", get_pending_erasure_count()},
          {"hits", hit_count_},
          {"corrupt_generations", corrupt_count_},
          {"io_errors", io_error_count_}};
}

void DiskCache::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_disk_cache_generations", "Generations in the disk cache.", index_.get_size());
  metrics.add_gauge("rankcast_disk_cache_pending_erasures", "Unused slots whose bytes are not erased yet.",
                    get_pending_erasure_count());
  metrics.add_counter("rankcast_disk_cache_hits_total", "Generations read from disk and verified.",
                      hit_count_);
  metrics.add_counter("rankcast_disk_cache_writes_total", "Generations written to disk.", write_count_);
  metrics.add_counter("rankcast_disk_cache_corrupt_total", "Generations on disk that failed verification.",
                      corrupt_count_);
  metrics.add_counter("rankcast_disk_cache_io_errors_total", "Failed disk cache reads and writes.",
                      io_error_count_);
  metrics.add_drop_counter("disk_write_backlog", skipped_write_count_);
}

}  // namespace rankcast
