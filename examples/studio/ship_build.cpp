// A build pipeline that publishes the next version of a channel, and switches the channel to it.
#include <iostream>
#include <rankcast/publish.hpp>

namespace studio = rankcast::studio;

int main(int argc, char** argv) try {
  if (argc < 8) {
    std::cerr << "usage: ship_build SOURCE NAME CHANNEL PRIVATE_KEY IDENTITY ORIGIN ORIGIN...\n";
    return 2;
  }
  studio::Options options;
  options.private_key_path = argv[4];
  options.identity_path = argv[5];
  options.origins.assign(&argv[6], &argv[argc]);
  options.on_warning = [](const std::string& message) { std::cerr << "warning: " << message << '\n'; };
  const studio::Publisher publisher(options);

  // The base is the channel's current target.
  studio::Request request{argv[1], argv[2], {argv[3]}};
  if (std::filesystem::is_directory(request.source_path)) {
    request.product = "starfall";
    request.component = "game";
  }
  const studio::Publication publication = publisher.publish_version(request);
  publisher.set_channel(argv[3], argv[2]);
  std::cout << "the update has " << publication.update_bytes << " bytes\n";
  return 0;
} catch (const studio::Exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return static_cast<int>(error.get_status());
}
