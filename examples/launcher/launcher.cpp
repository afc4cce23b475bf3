// A game launcher that fetches a patch with the C++ API while its own loop keeps running.
#include <iostream>
#include <rankcast/fetch.hpp>

namespace {

namespace client = rankcast::client;

void draw_progress(const client::Progress& progress) {
  std::cout << progress.verified_bytes << " of " << progress.size_bytes.value_or(0) << " bytes";
  for (const client::PathProgress& path : progress.paths) {
    if (!path.problem.empty()) std::cout << "; " << path.label << ": " << path.problem;
  }
  std::cout << '\n';
}

client::Outcome fetch_patch(const std::vector<std::string>& arguments) {
  client::Options options;
  options.name = arguments[0];
  options.output_path = arguments[1];
  options.trusted_key_files = {arguments[2]};
  try {
    for (std::size_t index = 3; index < arguments.size(); ++index) {
      options.paths.push_back(client::parse_path(arguments[index]));
    }
    const client::Fetch fetch(options);
    std::optional<client::Outcome> outcome;
    while (!outcome) {
      outcome = fetch.wait_for_outcome(std::chrono::milliseconds(500));
      draw_progress(fetch.get_progress());
    }
    return *outcome;
  } catch (const client::Exception& error) {
    return {error.get_status(), error.what()};
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 5) {
    std::cerr << "usage: launcher NAME OUTPUT PUBLIC_KEY PATH...\n";
    return 2;
  }
  const client::Outcome outcome = fetch_patch({argv + 1, argv + argc});
  if (outcome.status == client::Status::kOk) {
    std::cout << "the patch is verified\n";
  } else {
    std::cerr << "error: " << outcome.message << '\n';
  }
  return static_cast<int>(outcome.status);
}
