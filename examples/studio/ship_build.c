/* A build pipeline that publishes a version under embargo, and schedules its release and a channel switch.
 * Build: cc ship_build.c $(pkg-config --cflags --libs rankcast-publish) -o ship_build_c */
#include <rankcast/publish.h>
#include <stdio.h>
#include <stdlib.h>

static void print_warning(void* user_data, const char* message) {
  (void)user_data;
  fprintf(stderr, "warning: %s\n", message);
}

int main(int argc, char** argv) {
  if (argc < 9) {
    fputs("usage: ship_build_c UNIX_TIME SOURCE NAME CHANNEL PRIVATE_KEY IDENTITY ORIGIN ORIGIN...\n",
          stderr);
    return 2;
  }
  const uint64_t release_time_us = strtoull(argv[1], NULL, 10) * 1000000;
  if (release_time_us == 0) {
    fputs("error: UNIX_TIME must be a positive number of seconds\n", stderr);
    return 2;
  }
  rankcast_publish_request request = RANKCAST_PUBLISH_REQUEST_INITIALIZER;
  request.source_path = argv[2];
  request.name = argv[3];
  request.is_embargoed = true;
  rankcast_publisher_options options = RANKCAST_PUBLISHER_OPTIONS_INITIALIZER;
  options.private_key_path = argv[5];
  options.identity_path = argv[6];
  options.origins = (const char* const*)&argv[7];
  options.on_warning = print_warning;

  rankcast_publisher* publisher = NULL;
  rankcast_status status = rankcast_create_publisher(&options, &publisher);
  if (status == RANKCAST_OK) status = rankcast_publish_version(publisher, &request, NULL);
  /* rankcast_set_channel() would make each fetch of a live channel fail until the release. */
  if (status == RANKCAST_OK) status = rankcast_set_channel_at_release(publisher, argv[4], request.name, NULL);
  if (status == RANKCAST_OK) status = rankcast_release_name(publisher, request.name, release_time_us);
  if (status != RANKCAST_OK) fprintf(stderr, "error: %s\n", rankcast_get_publisher_error_message());
  rankcast_destroy_publisher(publisher);
  return (int)status;
}
