/* The C API of librankcast-publish: publishes versions, and changes their names.
 * It mirrors publish.hpp, whose comments apply. It shares only rankcast_status with librankcast. */
#ifndef RANKCAST_PUBLISH_H
#define RANKCAST_PUBLISH_H

#include <rankcast/rankcast.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* The name has other content, or is of another kind. */
#define RANKCAST_CONFLICT RANKCAST_MISMATCH

typedef struct rankcast_publish_progress {
  const char* phase;
  uint64_t completed_bytes;
  uint64_t total_bytes;
  const char* stall_reason;
} rankcast_publish_progress;

/* Initialize it with RANKCAST_PUBLISHER_OPTIONS_INITIALIZER. A zero field selects the default. */
typedef struct rankcast_publisher_options {
  size_t struct_size;
  const char* const* origins; /* Ends with NULL. */
  const char* private_key_path;
  const char* identity_path;
  const char* network_key_path;
  double timeout_s; /* Default: 60. */

  /* The pointer arguments are valid only during the call. */
  bool (*on_progress)(void* user_data, const rankcast_publish_progress* progress);
  void (*on_warning)(void* user_data, const char* message);
  void* user_data;
} rankcast_publisher_options;

#define RANKCAST_PUBLISHER_OPTIONS_INITIALIZER {.struct_size = sizeof(rankcast_publisher_options)}

/* Initialize it with RANKCAST_PUBLISH_REQUEST_INITIALIZER. Each list is NULL, or ends with NULL. */
typedef struct rankcast_publish_request {
  size_t struct_size;
  const char* source_path;
  const char* name;
  const char* const* base_names;
  bool is_embargoed;
  int compression_level; /* 0 selects the default. */
  const char* const* trusted_key_files;
  const char* product;
  const char* component;
  const char* const* adopted_names;
  const int* priority; /* NULL selects the default. */
  const char* const* excluded_patterns;
} rankcast_publish_request;

#define RANKCAST_PUBLISH_REQUEST_INITIALIZER {.struct_size = sizeof(rankcast_publish_request)}

typedef struct rankcast_publication {
  char content_id[65];
  uint64_t size_bytes;
  uint64_t stored_bytes;
  uint64_t update_bytes;
} rankcast_publication;

typedef struct rankcast_update_preview {
  const char* installed_name;
  bool is_replaced;
  uint64_t download_bytes;
  const char* const* deleted_paths; /* Ends with NULL. */
} rankcast_update_preview;

/* In these two, a time counts microseconds from the Unix epoch, and is 0 if absent. */
typedef struct rankcast_embargoed_build {
  const char* name;
  const char* content_id;
  uint64_t stored_bytes;
  uint64_t publish_time_us;
  uint64_t release_time_us;
} rankcast_embargoed_build;

typedef struct rankcast_channel_change {
  uint64_t version;
  const char* name;
  const char* content_id;
  uint64_t set_time_us;
  bool is_scheduled;
} rankcast_channel_change;

typedef struct rankcast_publisher rankcast_publisher;
typedef struct rankcast_token_issuer rankcast_token_issuer;

/* Returns the message of the calling thread's last error in this library. It is valid until that thread's
 * next call. */
const char* rankcast_get_publisher_error_message(void);

/* Sets *publisher to NULL on an error. */
rankcast_status rankcast_create_publisher(const rankcast_publisher_options* options,
                                          rankcast_publisher** publisher);

/* No call on the publisher may be running. NULL is ignored. */
void rankcast_destroy_publisher(rankcast_publisher* publisher);

/* publication may be NULL. */
rankcast_status rankcast_publish_version(const rankcast_publisher* publisher,
                                         const rankcast_publish_request* request,
                                         rankcast_publication* publication);
rankcast_status rankcast_unpublish_name(const rankcast_publisher* publisher, const char* name);
rankcast_status rankcast_force_unpublish_name(const rankcast_publisher* publisher, const char* name);

/* release_time_us counts from the Unix epoch. 0 releases now. */
rankcast_status rankcast_release_name(const rankcast_publisher* publisher, const char* name,
                                      uint64_t release_time_us);

/* channel_version may be NULL. */
rankcast_status rankcast_set_channel(const rankcast_publisher* publisher, const char* channel,
                                     const char* name, uint64_t* channel_version);
rankcast_status rankcast_set_channel_at_release(const rankcast_publisher* publisher, const char* channel,
                                                const char* name, uint64_t* channel_version);

/* These call the function for each item, on the calling thread. Its pointers are valid only during that call.
 * name_prefix may be NULL. */
rankcast_status rankcast_preview_version(
    const rankcast_publisher* publisher, const rankcast_publish_request* request,
    void (*on_update)(void* user_data, const rankcast_update_preview* update), void* user_data);
rankcast_status rankcast_list_embargoed_builds(const rankcast_publisher* publisher, const char* name_prefix,
                                               void (*on_build)(void* user_data,
                                                                const rankcast_embargoed_build* build),
                                               void* user_data);
rankcast_status rankcast_list_channel_history(const rankcast_publisher* publisher, const char* channel,
                                              void (*on_change)(void* user_data,
                                                                const rankcast_channel_change* change),
                                              void* user_data);

/* Sets *issuer to NULL on an error. */
rankcast_status rankcast_create_token_issuer(const char* issuer_key_path, rankcast_token_issuer** issuer);

/* token has RANKCAST_TOKEN_SIZE bytes. */
rankcast_status rankcast_issue_token(const rankcast_token_issuer* issuer, const char* name_prefix,
                                     const char* console_public_key, double lifetime_s, char* token);

/* No call on the issuer may be running. NULL is ignored. */
void rankcast_destroy_token_issuer(rankcast_token_issuer* issuer);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
