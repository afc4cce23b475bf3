#include "update/reader/later_version_search.hpp"

#include "update/reader/installed_version.hpp"

namespace rankcast {

void LaterVersionSearch::find_version() {
  run_step(&LaterVersionSearch::look_up_candidate, [this] { return list_candidates(); });
}

Result<> LaterVersionSearch::list_candidates() {
  const std::string& name = target_->get_pack().content->name;
  // A version that is requested by its own name is always installed.
  if (query_.requested_name == name) return {};
  const bool is_file = target_->is_plain_file() || target_->get_index().file_hash;
  if (!is_file) target_provenance_ = target_->make_provenance(query_.requested_name);
  auto candidates = list_later_candidates(*file_system_, query_, is_file ? nullptr : &*target_provenance_);
  RANKCAST_RETURN_IF_ERROR(candidates);
  if (candidates->empty()) return {};
  target_identity_ =
      is_file ? identify_file_version(target_->get_version_hash()) : identify_version(target_->get_index());
  for (LaterCandidate& candidate : *candidates) {
    if (candidate.name != name &&
        (!candidate.provenance || !candidate.provenance->statement ||
         precedes_version(*target_provenance_, target_identity_.hash, *candidate.provenance)))
      candidates_.push_back(std::move(candidate));
  }
  return {};
}

void LaterVersionSearch::run_step(Step step, DiskTasks::Work work) {
  tasks_->run_task(DiskQueue::kScanAndCommit, std::move(work),
                   [this, step](TimePoint /*now*/) { (this->*step)(); });
}

void LaterVersionSearch::skip_candidate() {
  candidates_.pop_front();
  run_step(&LaterVersionSearch::look_up_candidate);
}

void LaterVersionSearch::look_up_candidate() {
  if (candidates_.empty()) {
    report_candidate([] { return Result<>(); });
    return;
  }
  target_->get_fetcher().get_listener().look_up_required_name(
      candidates_.front().name,
      [this](TimePoint /*now*/, const RecordPointer& record) { handle_record(record); });
}

// A hash identifies the files of a version and its deltas, so a patch that is applied again has that of its
// first publication. The timestamps order such versions, and any that have no statement.
void LaterVersionSearch::handle_record(const RecordPointer& record) {
  const std::optional<Provenance>& provenance = candidates_.front().provenance;
  const Manifest* manifest = record ? record->get_manifest() : nullptr;
  const bool is_newer = manifest != nullptr && manifest->timestamp > target_->get_pack().content->timestamp;
  if (provenance && provenance->statement) {
    const bool is_withdrawn = record && manifest == nullptr;
    const bool is_target_repeated =
        precedes_version(*target_provenance_, target_identity_.hash, *target_provenance_);
    is_withdrawn || (is_target_repeated && !is_newer) ? skip_candidate() : check_output();
    return;
  }
  if (!is_newer || manifest->format != ContentFormat::kTree || manifest->is_embargoed()) {
    skip_candidate();
    return;
  }
  candidate_tree_.emplace(Pack{share_manifest(record), manifest->get_release_key()}, target_->get_fetcher())
      .fetch_footer([this](TimePoint /*now*/) {
        candidate_tree_->fetch_plan([this](TimePoint /*now*/) { check_ancestors(); });
      });
}

void LaterVersionSearch::check_ancestors() {
  const auto has_delta = [this](const std::vector<BaseDelta>& deltas) {
    return std::ranges::count(deltas, target_identity_.hash, &BaseDelta::base_hash) > 0;
  };
  bool is_descendant = false;
  if (const auto& statement = candidate_tree_->get_footer().statement) {
    is_descendant = target_provenance_ &&
                    precedes_version(*target_provenance_, target_identity_.hash, {.statement = statement});
  } else {
    const std::optional<Provenance>& provenance = candidates_.front().provenance;
    // The base of a version without a statement can be another component.
    is_descendant = (!provenance || provenance->names.contains(query_.requested_name) ||
                     provenance->names.contains(target_provenance_->version_name)) &&
                    (has_delta(candidate_tree_->get_plan().deltas) ||
                     std::ranges::any_of(candidate_tree_->get_ancestors(), has_delta, &Ancestor::deltas));
  }
  if (!is_descendant) {
    skip_candidate();
    return;
  }
  candidate_tree_->fetch_index(
      std::bind_front(read_cached_index, std::ref(*file_system_), query_.output_path),
      [this](TimePoint /*now*/) { check_files(); });
}

void LaterVersionSearch::check_files() {
  const LaterCandidate& candidate = candidates_.front();
  const TreeIndex& index = candidate_tree_->get_index();
  const bool has_files = candidate.provenance
                             ? hash_file_table(index.files) == candidate.provenance->table_hash
                             : index.file_hash.has_value();
  has_files ? check_output() : skip_candidate();
}

void LaterVersionSearch::check_output() {
  const LaterCandidate& candidate = candidates_.front();
  // A staged version does not depend on the output, and the record of a directory identifies its version.
  if (query_.use != TargetUse::kInstall &&
      (candidate.is_staged || (candidate.provenance && query_.use == TargetUse::kPreload))) {
    report_candidate([] { return Result<>(); });
  } else if (candidate.provenance) {
    report_candidate([this, &candidate] {
      return check_kept_directory(
          *file_system_, query_.output_path,
          (candidate.is_staged ? target_provenance_ : candidate.provenance)->table_hash, candidate);
    });
  } else {
    const auto compare_file = [this, &candidate](const std::optional<VersionIdentity>& installed) {
      if (candidate.is_staged) {
        report_candidate([this, &candidate, has_target = installed == target_identity_] {
          return has_target ? Result<>() : make_uncommitted_error(query_.output_path, candidate);
        });
      } else if (installed && installed->digest == candidate_tree_->get_index().file_hash) {
        report_candidate([] { return Result<>(); });
      } else {
        skip_candidate();
      }
    };
    identify_installed_version(*tasks_, *target_, *file_system_, query_.output_path, compare_file);
  }
}

void LaterVersionSearch::report_candidate(const DiskTasks::Work& check) {
  // The handler can destroy this object.
  tasks_->run_task(DiskQueue::kScanAndCommit, check,
                   [handler = handler_, name = candidates_.empty() ? "" : candidates_.front().name](
                       TimePoint now) { handler(now, name); });
}

}  // namespace rankcast
