// Records the versions that another downloader has installed, so that an update replaces them.
#pragma once

#include "update/plan/installed_versions.hpp"

namespace rankcast {

struct AdoptedVersion {
  std::string name;
  TreeIndex index;
};

/// The output has all files of each of `versions`, which precede the one with `files` and
/// `installed.provenance`. The first becomes the installed version, and the others leftovers. It blocks.
Result<> adopt_versions(const StateDirectory& state, const LocalRoot& root,
                        std::span<const AdoptedVersion> versions, const FileTable& files,
                        InstalledVersions& installed);

}  // namespace rankcast
