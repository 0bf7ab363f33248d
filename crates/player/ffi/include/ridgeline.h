/* Ridgeline's player library. Link with ridgeline_ffi.
 *
 * Every call blocks until it is done, so make it from a worker thread. Any number of threads may
 * share one client, and should. Strings are UTF-8 and end in a zero byte. No pointer is kept after
 * a call returns. Every byte that a call hands over or stores has been verified. */

#ifndef RIDGELINE_H
#define RIDGELINE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Changes whenever anything here changes its meaning. Compare it with ridgeline_abi_version(). */
#define RIDGELINE_ABI_VERSION 1

/* Room for any name and its zero byte. */
#define RIDGELINE_NAME_CAPACITY 1025

/* The first six are also the exit codes of the ridgeline command. */
typedef int32_t ridgeline_status;
enum {
    RIDGELINE_OK = 0,
    RIDGELINE_ERROR = 1, /* such as a mistake in the config file */
    RIDGELINE_BAD_ARGUMENT = 2,
    RIDGELINE_NOT_FOUND = 3,
    RIDGELINE_REVOKED = 4,
    RIDGELINE_UNAVAILABLE = 5, /* no progress within the time-out; trying again may work */
    RIDGELINE_CANCELLED = 6,
    RIDGELINE_DISK_FULL = 7, /* free some space, and make the same call */
    RIDGELINE_NOT_ENTITLED = 8 /* set a ticket that covers the name, and make the same call */
};

/* What a call is doing. Only updates and repairs have more steps than downloading. */
typedef int32_t ridgeline_step;
enum {
    RIDGELINE_SCANNING = 0,
    RIDGELINE_COPYING = 1,
    RIDGELINE_DOWNLOADING = 2,
    RIDGELINE_CHECKING = 3
};

/* Hears how many bytes of the step are done; total is 0 until it is known. It runs on the calling
 * thread: at the start, about 20 times a second even if nothing moves, and after a success.
 * Return 0 to go on, or anything else to cancel. It must not throw or call this library.
 * The work goes on while it runs, and a cancel that comes too late leaves the call's own result.
 * Every call takes NULL in its place.
 *
 * Within a step, done never falls, and reaches total only when the step has ended.
 *
 * To pause, cancel and later make the same call. Downloading is shown from where it was, though
 * it repeats what comes in a few seconds at the line's recent best, or a block of up to 16 MiB. */
typedef int32_t (*ridgeline_progress)(void *user, ridgeline_step step, uint64_t done,
                                      uint64_t total);

typedef struct ridgeline_client ridgeline_client;

typedef struct ridgeline_info {
    uint64_t length;
    uint8_t digest[32]; /* BLAKE3, as b3sum prints it */
    int32_t is_release; /* then length and digest are those of its manifest */
} ridgeline_info;

uint32_t ridgeline_abi_version(void);

/* Why this thread's last call failed. The text lasts until this thread's next call. */
const char *ridgeline_last_error(void);

/* The same for a call that ran on any thread, as with async calls from Node, C# or Go: why the latest
 * failed call with this client and user failed. Give NULL for either if that call takes none, as
 * ridgeline_open does. Give calls that run at once each their own user, which is only compared.
 * Writes at most capacity bytes, with the zero byte, and returns the whole text's length. The
 * texts of the last 256 such pairs are kept, until their client is closed. */
size_t ridgeline_error(const ridgeline_client *client, const void *user, char *text,
                       size_t capacity);

/* Makes a client from a ridgeline.toml. It connects when it is first used. ticket may be NULL.
 * timeout_ms bounds the time without progress; 0 means 20 seconds. */
ridgeline_status ridgeline_open(const char *config_path, const char *ticket, uint32_t timeout_ms,
                                ridgeline_client **client);

/* Frees a client that no call is using. NULL is allowed. */
void ridgeline_close(ridgeline_client *client);

/* Gives the secret with which later calls open secret releases and the files in them. It is the
 * content of a file made by `ridgeline secret new`, or its 64 hex digits. NULL forgets it. */
ridgeline_status ridgeline_set_secret(const ridgeline_client *client, const char *secret);

/* Adds one more secret. Each release is opened with whichever is its own. ridgeline_set_secret
 * replaces them all. */
ridgeline_status ridgeline_add_secret(const ridgeline_client *client, const char *secret);

/* Replaces the ticket, also for calls that other threads are running. Call it before the old one
 * expires. NULL means none. */
ridgeline_status ridgeline_set_ticket(const ridgeline_client *client, const char *ticket);

/* Says which region's edges to try first, until another is measured to be clearly nearer. No program
 * needs to. A region that has no edge is a bad argument. */
ridgeline_status ridgeline_set_region(const ridgeline_client *client, const char *region);

/* Limits each update, preload, repair or get of a release, also those that other threads are
 * running. 0 lifts the limit. */
ridgeline_status ridgeline_set_rate_limit(const ridgeline_client *client,
                                          uint64_t bytes_per_second);

/* Unless is_on is 0, later updates, preloads and repairs give way to a running game's traffic, as
 * RIDGELINE_COMPLETE always does. They are then slower from a far edge. */
ridgeline_status ridgeline_set_background(const ridgeline_client *client, int32_t is_on);

/* Unless allowed is 0, later updates may put another game in the installed one's place, which
 * deletes it. By default they refuse. */
ridgeline_status ridgeline_set_replacing(const ridgeline_client *client, int32_t allowed);

/* Unless is_on is 0, an update of a folder that is no install yet takes the files in it that match the
 * release as shipped, and not as the player's. Later patches then keep no copies of them. Use it for a
 * game that your earlier launcher installed. */
ridgeline_status ridgeline_set_adopting(const ridgeline_client *client, int32_t is_on);

/* Names a file or folder, relative to an install, that later updates may replace while it runs.
 * This process's own program and libraries always may be. */
ridgeline_status ridgeline_add_launcher(const ridgeline_client *client, const char *path);

/* Says what a name stands for, and fetches none of it. */
ridgeline_status ridgeline_stat(const ridgeline_client *client, const char *name,
                                ridgeline_info *info, ridgeline_progress progress, void *user);

/* Writes the name of the release that a channel points to. */
ridgeline_status ridgeline_channel(const ridgeline_client *client, const char *channel,
                                   char release[RIDGELINE_NAME_CAPACITY],
                                   ridgeline_progress progress, void *user);

/* Fills buffer with the length bytes from offset, which must all be within the file. */
ridgeline_status ridgeline_read(const ridgeline_client *client, const char *name, uint64_t offset,
                                uint8_t *buffer, size_t length, ridgeline_progress progress,
                                void *user);

/* Stores a file at path, which appears only when it is complete, or a release in the folder path.
 * After a cancel, a time-out or a crash, the same call carries on. */
ridgeline_status ridgeline_get(const ridgeline_client *client, const char *name, const char *path,
                               ridgeline_progress progress, void *user);

/* The same three for one file of a release, such as "maps/harbor.pak", or with "." for that name
 * itself. Use these for a secret release: no edge ever hears of the file's path. With a secret set,
 * the calls above refuse a name that lies under a secret release.
 * A client keeps the manifests of the last four secret releases that it has opened. */
ridgeline_status ridgeline_stat_in(const ridgeline_client *client, const char *release,
                                   const char *file, ridgeline_info *info,
                                   ridgeline_progress progress, void *user);
ridgeline_status ridgeline_read_in(const ridgeline_client *client, const char *release,
                                   const char *file, uint64_t offset, uint8_t *buffer,
                                   size_t length, ridgeline_progress progress, void *user);
ridgeline_status ridgeline_get_in(const ridgeline_client *client, const char *release,
                                  const char *file, const char *path,
                                  ridgeline_progress progress, void *user);

/* Brings a folder to the channel's release, fetching only what the folder lacks. After any failure,
 * the same call carries on. */
ridgeline_status ridgeline_update(const ridgeline_client *client, const char *channel,
                                  const char *folder, ridgeline_progress progress, void *user);

/* Writes the name of the release that ridgeline_update would bring. During a staged rollout it may not
 * be the one that ridgeline_channel gives. */
ridgeline_status ridgeline_release_for(const ridgeline_client *client, const char *channel,
                                       const char *folder, char release[RIDGELINE_NAME_CAPACITY],
                                       ridgeline_progress progress, void *user);

/* Gives installs their place in rollouts by this text, such as a player's account. With NULL, as at
 * first, it goes by the machine and the folder. It is sent to nobody. */
ridgeline_status ridgeline_set_rollout_id(const ridgeline_client *client, const char *id);

/* Says about how many bytes ridgeline_update would download. It fetches only the release's
 * manifest, and writes nothing. */
ridgeline_status ridgeline_update_size(const ridgeline_client *client, const char *channel,
                                       const char *folder, uint64_t *bytes,
                                       ridgeline_progress progress, void *user);

/* Downloads all that ridgeline_update would, and keeps it in the folder for when that is called.
 * The installed release stays as it is. A secret release needs no secret for this. */
ridgeline_status ridgeline_preload(const ridgeline_client *client, const char *channel,
                                   const char *folder, ridgeline_progress progress, void *user);

enum {
    RIDGELINE_PART_DEFAULT = 1,
    RIDGELINE_PART_REQUIRED = 2,
    RIDGELINE_PART_LATER = 4,     /* the game can start without it */
    RIDGELINE_PART_CHOSEN = 8,    /* an update would leave it installed */
    RIDGELINE_PART_INSTALLED = 16 /* the last update did */
};
typedef void (*ridgeline_part_visitor)(void *user, const char *name, uint64_t bytes, uint32_t flags);

/* Calls visit for each optional part of the release that ridgeline_update would bring. It fetches only
 * the manifest, and the folder need not exist. */
ridgeline_status ridgeline_parts(const ridgeline_client *client, const char *channel,
                                 const char *folder, ridgeline_part_visitor visit,
                                 ridgeline_progress progress, void *user);

typedef int32_t ridgeline_extent;
enum {
    RIDGELINE_ALL_PARTS = 0,   /* as ridgeline_update */
    RIDGELINE_FIRST_PARTS = 1, /* add no part that the game can start without */
    RIDGELINE_COMPLETE = 2,    /* add them to the installed release, also while the game runs */
    RIDGELINE_SIZE_ONLY = 3,   /* as ridgeline_update_size */
    RIDGELINE_PRELOAD_ONLY = 4 /* as ridgeline_preload */
};

/* An update with a choice of parts. with and without are lists such as "fr,hd", or NULL. The first
 * three extents remember the choice, for ridgeline_update too. Unless bytes is NULL, it gets about how
 * many bytes the update downloads. */
ridgeline_status ridgeline_update_parts(const ridgeline_client *client, const char *channel,
                                        const char *folder, const char *with, const char *without,
                                        ridgeline_extent extent, uint64_t *bytes,
                                        ridgeline_progress progress, void *user);

/* Reads every file of an installed release, and fetches what is damaged or missing. */
ridgeline_status ridgeline_repair(const ridgeline_client *client, const char *folder,
                                  ridgeline_progress progress, void *user);

/* Says which release a folder holds. release needs room for RIDGELINE_NAME_CAPACITY bytes. Unless
 * is_half_done is 0, an update to that release has begun to change files and has not ended, so the
 * game must not start. A folder with no install is a bad argument. It needs no client and no
 * network, and reads none of the game's files. */
ridgeline_status ridgeline_installed(const char *folder, char *release, int32_t *is_half_done);

/* Makes again the file at path, relative to the install, if an update replaced it while it may have
 * been the player's. It goes under .ridgeline/displaced in the folder. With path NULL, that is done
 * for every such file, which can take as much room as the game. If one fails, the others are
 * still made. It needs no network. */
ridgeline_status ridgeline_restore(const ridgeline_client *client, const char *folder,
                                   const char *path);

/* Times are in microseconds. */
typedef struct ridgeline_report {
    uint64_t wire_bytes;    /* all that edges sent, with proofs and what came twice */
    uint64_t first_byte_us; /* 0 if no content was needed */
    uint64_t stalls;        /* later waits of a second or more with nothing arriving */
    uint64_t stalled_us;    /* their total */
    uint64_t network_us;    /* in which some call waited for an edge or a cache */
    uint64_t disk_us;       /* the rest of gets and updates: reading, checking and writing files */
} ridgeline_report;

/* transport is "udp", "tcp", "http" or "https". */
typedef void (*ridgeline_edge_visitor)(void *user, const char *id, const char *transport,
                                       uint64_t bytes);

/* Says how all calls on this client have gone since the last report was taken. Unless visit is NULL,
 * it is called for each edge or cache that sent content. */
ridgeline_status ridgeline_take_report(const ridgeline_client *client, ridgeline_report *report,
                                       ridgeline_edge_visitor visit, void *user);

#ifdef __cplusplus
}
#endif

#endif
