/* A game launcher that fetches a patch with the C API.
 * Build: cc launcher.c $(pkg-config --cflags --libs rankcast) -o launcher_c */
#include <inttypes.h>
#include <rankcast/rankcast.h>
#include <stdio.h>

static void draw_progress(void* stream, const rankcast_progress* progress) {
  fprintf(stream, "%" PRIu64 " of %" PRIu64 " bytes\n", progress->verified_bytes, progress->size_bytes);
}

int main(int argc, char** argv) {
  if (argc < 5) {
    fputs("usage: launcher_c NAME OUTPUT PUBLIC_KEY PATH...\n", stderr);
    return 2;
  }
  const char* key_files[] = {argv[3], NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = argv[1];
  options.output_path = argv[2];
  options.trusted_key_files = key_files;
  options.paths = (const char* const*)&argv[4];
  options.on_progress = draw_progress;
  options.user_data = stdout;

  rankcast_fetch* fetch = NULL;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  if (status == RANKCAST_OK) {
    puts("the patch is verified");
  } else {
    fprintf(stderr, "error: %s\n", rankcast_get_error_message());
  }
  rankcast_destroy_fetch(fetch);
  return (int)status;
}
