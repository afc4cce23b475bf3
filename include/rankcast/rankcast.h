/* The C API of librankcast: fetches one name into one file or directory, in the background.
 * It mirrors fetch.hpp, whose comments apply. Strings are UTF-8, and each call copies those it receives. */
#ifndef RANKCAST_RANKCAST_H
#define RANKCAST_RANKCAST_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#ifdef __GNUC__
#pragma GCC visibility push(default)
#endif

typedef enum rankcast_status {
  RANKCAST_OK = 0,
  RANKCAST_OTHER_ERROR = 1,
  RANKCAST_INVALID_ARGUMENT = 2,
  RANKCAST_UNAVAILABLE = 3,
  RANKCAST_NOT_FOUND = 4,
  RANKCAST_UNTRUSTED = 5,
  RANKCAST_IO_ERROR = 6,
  RANKCAST_MISMATCH = 7, /* The message lists the damaged paths, one per line. */
  RANKCAST_CANCELLED = 8,
  RANKCAST_RUNNING = 9, /* Only from rankcast_wait_for_fetch(). */
  RANKCAST_NOT_ENTITLED = 10
} rankcast_status;

typedef enum rankcast_path_state {
  RANKCAST_PATH_CONNECTING,
  RANKCAST_PATH_ACTIVE,
  RANKCAST_PATH_SILENT,
  RANKCAST_PATH_STANDBY,
  RANKCAST_PATH_BUDGET_EXHAUSTED,
  RANKCAST_PATH_REMOVED
} rankcast_path_state;

typedef struct rankcast_progress {
  bool is_resolved; /* size_bytes, content_id and sha256 are valid. */
  uint64_t size_bytes;
  uint64_t verified_bytes;
  uint64_t resumed_bytes;
  double elapsed_s;
  size_t path_count;
  char content_id[65];
  char sha256[65];
} rankcast_progress;

typedef struct rankcast_release {
  char name[513];
  uint64_t channel_version;
  bool is_embargoed;
  uint64_t release_time_us; /* 0 if no release was scheduled. */
  bool is_waiting;
} rankcast_release;

typedef struct rankcast_path_progress {
  rankcast_path_state state;
  uint64_t bytes_received;
  uint64_t bytes_sent;
  char problem[256]; /* Empty if the path works. */
} rankcast_path_progress;

typedef struct rankcast_path_details {
  bool uses_tcp;
  char router[64];
  char label[256]; /* Truncated if necessary. */
} rankcast_path_details;

typedef struct rankcast_statistics {
  uint64_t slices_received;
  uint64_t slices_non_innovative;
  uint64_t slices_corrupt;
  double wait_s; /* Release::wait_time. */
} rankcast_statistics;

typedef struct rankcast_turn {
  bool is_ordered; /* The fields below are valid. */
  bool is_waiting;
  double start_delay_s;
  double finish_delay_s;
} rankcast_turn;

typedef struct rankcast_name_info {
  uint64_t publish_time_us;
  char publisher_key[65];
  bool has_size; /* The fields below are valid. */
  uint64_t size_bytes;
  uint64_t entry_count;
  bool is_directory;
  char sha256[65];
} rankcast_name_info;

typedef enum rankcast_mode {
  RANKCAST_MODE_INSTALL,
  RANKCAST_MODE_VERIFY,
  RANKCAST_MODE_PRELOAD,
  RANKCAST_MODE_RESOLVE,
  RANKCAST_MODE_INSPECT,
  RANKCAST_MODE_MEMORY,
  RANKCAST_MODE_STAGE,
  RANKCAST_MODE_ESTIMATE
} rankcast_mode;

typedef enum rankcast_phase {
  RANKCAST_PHASE_RESOLVING,
  RANKCAST_PHASE_SCANNING,
  RANKCAST_PHASE_DOWNLOADING,
  RANKCAST_PHASE_VERIFYING,
  RANKCAST_PHASE_COMMITTING
} rankcast_phase;

typedef struct rankcast_fetch_state {
  rankcast_phase phase;
  bool has_download_bytes;
  bool has_disk_bytes;
  bool is_confirmed_by_origins;
  uint64_t download_bytes;
  uint64_t disk_bytes;
} rankcast_fetch_state;

typedef struct rankcast_queue rankcast_queue;

/* The sizes of buffers for a token and for a console's secret or public key, with the final null character.
 */
#define RANKCAST_TOKEN_SIZE 4096
#define RANKCAST_CONSOLE_KEY_SIZE 128

/* Initialize it with RANKCAST_OPTIONS_INITIALIZER. A zero field selects the default. */
typedef struct rankcast_options {
  size_t struct_size; /* Lets later releases append fields. */
  const char* name;
  const char* output_path;

  /* Each list ends with NULL. */
  const char* const* paths;             /* The syntax of --via. */
  const char* const* trusted_key_files; /* FILE or FILE=/NAME_PREFIX. */
  const char* const* trusted_key_pems;  /* PEM text, for keys that are compiled into the program. */

  double timeout_s;      /* Default: 60. */
  double deadline_s;     /* Default: none. */
  double rate_limit_bps; /* Default: none. */

  /* The callbacks run on the fetch's thread. Their pointer arguments are valid only during the call. */
  void (*on_progress)(void* user_data, const rankcast_progress* progress);
  void (*on_outcome)(void* user_data, rankcast_status status, const char* message);
  void* user_data;

  rankcast_mode mode;
  bool waits_for_release;
  uint64_t after_channel_version;
  const char* state_directory;
  uint64_t window_limit_bytes; /* The memory for data in flight. Default: 256 MiB. */
  uint64_t max_memory_bytes;   /* Default: 64 MiB. */

  /* Each list ends with NULL, and applies to the first elements of trusted_key_pems or of paths. */
  const char* const* trusted_key_prefixes;
  const char* const* path_labels;

  bool keeps_later_version;
  bool trusts_unchanged_files;
  int priority;
  const rankcast_queue* queue;

  /* Writes a token to `token`, which has RANKCAST_TOKEN_SIZE bytes, and returns true. Otherwise it may write
   * the cause of its failure there. It runs on a thread of its own, and may block. */
  bool (*get_token)(void* user_data, const char* console_public_key, char* token);
  const char* console_key; /* From rankcast_generate_console_key(). Default: a new key. */

  const char* proxy; /* http://[USER:PASSWORD@]HOST:PORT, or "none". Default: https_proxy or all_proxy. */
} rankcast_options;

#define RANKCAST_OPTIONS_INITIALIZER {.struct_size = sizeof(rankcast_options)}

typedef enum rankcast_recovery_action {
  RANKCAST_RECOVERY_NONE,
  RANKCAST_RECOVERY_COMPLETED,
  RANKCAST_RECOVERY_ROLLED_BACK
} rankcast_recovery_action;

typedef struct rankcast_installed_component {
  const char* name;
  const char* version_name;
  const char* channel;
  bool has_statement;
  int priority;
  uint64_t size_bytes;
  uint64_t overridden_count;
} rankcast_installed_component;

typedef struct rankcast_client rankcast_client;
typedef struct rankcast_fetch rankcast_fetch;

/* Returns MAJOR.MINOR.PATCH. */
const char* rankcast_get_version(void);

/* Returns the message of the calling thread's last error. It is valid until that thread's next call. */
const char* rankcast_get_error_message(void);

/* Returns false for NULL. */
bool rankcast_is_update_in_progress(const char* output_path);

/* Completes or rolls back an interrupted update, without the network. action may be NULL. Returns
 * RANKCAST_MISMATCH if only a fetch can make the output whole. */
rankcast_status rankcast_recover_output(const char* output_path, rankcast_recovery_action* action);

/* Installs what RANKCAST_MODE_STAGE has staged, without the network. Returns RANKCAST_NOT_FOUND if nothing
 * is. */
rankcast_status rankcast_commit_output(const char* output_path);

/* Calls the function for each component, on the calling thread. Its pointers are valid only during that call.
 */
rankcast_status rankcast_list_installed_components(
    const char* output_path,
    void (*on_component)(void* user_data, const rankcast_installed_component* component), void* user_data);

/* Needs no network. Returns RANKCAST_NOT_FOUND if name is not installed. */
rankcast_status rankcast_uninstall_component(const char* output_path, const char* name);

/* Each writes to a buffer of RANKCAST_CONSOLE_KEY_SIZE bytes. */
rankcast_status rankcast_generate_console_key(char* console_key);
rankcast_status rankcast_derive_console_public_key(const char* console_key, char* console_public_key);

/* Sets *fetch to a running fetch, or to NULL on an error. */
rankcast_status rankcast_start_fetch(const rankcast_options* options, rankcast_fetch** fetch);

/* A client lets consecutive fetches with equal paths share one connection. Sets *client to NULL on an error.
 */
rankcast_status rankcast_create_client(rankcast_client** client);
rankcast_status rankcast_start_client_fetch(const rankcast_client* client, const rankcast_options* options,
                                            rankcast_fetch** fetch);

/* Closes the client's idle connections. Its running fetches continue. NULL is ignored. */
void rankcast_destroy_client(rankcast_client* client);

/* The fetches of a queue download one at a time, under one rate limit and with common budgets. Sets *queue to
 * NULL on an error. */
rankcast_status rankcast_create_queue(rankcast_queue** queue);

/* 0 removes the limit. */
rankcast_status rankcast_set_queue_rate_limit(rankcast_queue* queue, double rate_limit_bps);
rankcast_status rankcast_set_priority(rankcast_fetch* fetch, int priority);

/* Returns Progress::is_queued, or false for NULL. */
bool rankcast_is_fetch_queued(const rankcast_fetch* fetch);

/* Its fetches continue in their order. NULL is ignored. */
void rankcast_destroy_queue(rankcast_queue* queue);

/* Cancels the fetch if it still runs, and waits for its callbacks. NULL is ignored. */
void rankcast_destroy_fetch(rankcast_fetch* fetch);

/* Returns the outcome of the fetch, or RANKCAST_RUNNING after timeout_ms. A negative timeout_ms is infinite.
 */
rankcast_status rankcast_wait_for_fetch(const rankcast_fetch* fetch, int timeout_ms);

rankcast_status rankcast_pause_fetch(rankcast_fetch* fetch);
rankcast_status rankcast_resume_fetch(rankcast_fetch* fetch);
rankcast_status rankcast_cancel_fetch(rankcast_fetch* fetch);

/* path_index may be NULL. */
rankcast_status rankcast_add_path(rankcast_fetch* fetch, const char* path, size_t* path_index);
rankcast_status rankcast_remove_path(rankcast_fetch* fetch, size_t path_index);

/* 0 removes the limit. */
rankcast_status rankcast_set_rate_limit(rankcast_fetch* fetch, double rate_limit_bps);

/* In the background, the fetch uses only the capacity that other traffic leaves on its links. */
rankcast_status rankcast_set_background(rankcast_fetch* fetch, bool is_background);

rankcast_status rankcast_get_progress(const rankcast_fetch* fetch, rankcast_progress* progress);
rankcast_status rankcast_get_fetch_state(const rankcast_fetch* fetch, rankcast_fetch_state* state);
rankcast_status rankcast_get_downloaded_bytes(const rankcast_fetch* fetch, uint64_t* downloaded_bytes);
rankcast_status rankcast_get_mirror_bytes(const rankcast_fetch* fetch, uint64_t* mirror_bytes);
rankcast_status rankcast_get_turn(const rankcast_fetch* fetch, rankcast_turn* turn);
rankcast_status rankcast_get_release(const rankcast_fetch* fetch, rankcast_release* release);
rankcast_status rankcast_get_path_progress(const rankcast_fetch* fetch, size_t path_index,
                                           rankcast_path_progress* progress);

/* Returns an element of Outcome::displaced_paths, or NULL past the last one and while the fetch runs. It is
 * valid until the calling thread's next call. */
const char* rankcast_get_displaced_path(const rankcast_fetch* fetch, size_t index);

/* The same for Outcome::damaged_paths. */
const char* rankcast_get_damaged_path(const rankcast_fetch* fetch, size_t index);

/* The same for the files that the calling thread's last recovery, commit or uninstall has displaced. */
const char* rankcast_get_last_displaced_path(size_t index);

/* Returns Outcome::later_version_name, or NULL if that is empty and while the fetch runs. It is valid until
 * rankcast_destroy_fetch(). */
const char* rankcast_get_later_version_name(const rankcast_fetch* fetch);

rankcast_status rankcast_get_statistics(const rankcast_fetch* fetch, rankcast_statistics* statistics);
rankcast_status rankcast_get_path_details(const rankcast_fetch* fetch, size_t path_index,
                                          rankcast_path_details* details);

/* Needs a successful fetch with RANKCAST_MODE_INSPECT. */
rankcast_status rankcast_get_name_info(const rankcast_fetch* fetch, rankcast_name_info* info);

/* Needs a successful fetch with RANKCAST_MODE_MEMORY. *data is valid until rankcast_destroy_fetch(). */
rankcast_status rankcast_get_data(const rankcast_fetch* fetch, const uint8_t** data, size_t* size_bytes);

rankcast_status rankcast_discard_partial_fetch(const char* output_path);

#ifdef __GNUC__
#pragma GCC visibility pop
#endif
#ifdef __cplusplus
}
#endif
#endif
