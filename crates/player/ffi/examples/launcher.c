/* A launcher in miniature. It compiles as C and as C++:
 *
 *   cargo build --release -p ridgeline-ffi
 *   cc crates/player/ffi/examples/launcher.c -Icrates/player/ffi/include -Ltarget/release -lridgeline_ffi
 *
 * It reads these environment variables: SECRET opens secret releases, RATE_LIMIT is in bytes a
 * second, REGION is tried first, REPLACE allows another game, and STOP_AFTER_BYTES makes it cancel
 * itself. FILE_IN_RELEASE makes stat, read and get take that file of the release NAME.
 * OTHER_SECRET is a second secret, BACKGROUND gives way to a game, ADOPT takes over a game that another
 * launcher installed, and REPORT prints how it went. */

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "ridgeline.h"

static const char USAGE[] = "usage: launcher CONFIG stat NAME | channel CHANNEL | "
                            "read NAME OFFSET LENGTH | get NAME PATH | update CHANNEL FOLDER | "
                            "size CHANNEL FOLDER | preload CHANNEL FOLDER | repair FOLDER | "
                            "play CHANNEL FOLDER | next CHANNEL FOLDER\n";

static int32_t show(void *user, ridgeline_step step, uint64_t done, uint64_t total) {
    static const char *const steps[] = {"scanning", "copying", "downloading", "checking"};
    fprintf(stderr, "%s %" PRIu64 " of %" PRIu64 "\n", steps[step], done, total);
    return done >= *(const uint64_t *)user;
}

static ridgeline_status print_range(ridgeline_client *client, char **words, uint64_t *stop) {
    uint64_t offset = strtoull(words[1], NULL, 10);
    size_t length = (size_t)strtoull(words[2], NULL, 10);
    uint8_t *buffer = (uint8_t *)malloc(length);
    const char *file = getenv("FILE_IN_RELEASE");
    ridgeline_status status =
        file ? ridgeline_read_in(client, words[0], file, offset, buffer, length, show, stop)
             : ridgeline_read(client, words[0], offset, buffer, length, show, stop);
    if (status == RIDGELINE_OK) fwrite(buffer, 1, length, stdout);
    free(buffer);
    return status;
}

static ridgeline_status print_info(ridgeline_client *client, const char *name) {
    ridgeline_info info;
    const char *file = getenv("FILE_IN_RELEASE");
    ridgeline_status status = file ? ridgeline_stat_in(client, name, file, &info, NULL, NULL)
                                   : ridgeline_stat(client, name, &info, NULL, NULL);
    if (status != RIDGELINE_OK) return status;
    printf("%s %" PRIu64 " ", info.is_release ? "release" : "file", info.length);
    for (size_t i = 0; i < sizeof info.digest; i++) printf("%02x", info.digest[i]);
    puts("");
    return status;
}

static ridgeline_status store(ridgeline_client *client, char **words, uint64_t *stop) {
    const char *file = getenv("FILE_IN_RELEASE");
    return file ? ridgeline_get_in(client, words[0], file, words[1], show, stop)
                : ridgeline_get(client, words[0], words[1], show, stop);
}

static ridgeline_status print_release(ridgeline_client *client, const char *channel) {
    char release[RIDGELINE_NAME_CAPACITY];
    ridgeline_status status = ridgeline_channel(client, channel, release, NULL, NULL);
    if (status == RIDGELINE_OK) puts(release);
    return status;
}

static ridgeline_status print_next(ridgeline_client *client, char **words) {
    char release[RIDGELINE_NAME_CAPACITY];
    ridgeline_status status = ridgeline_release_for(client, words[0], words[1], release, NULL, NULL);
    if (status == RIDGELINE_OK) puts(release);
    return status;
}

static ridgeline_status print_size(ridgeline_client *client, char **words) {
    uint64_t bytes;
    ridgeline_status status = ridgeline_update_size(client, words[0], words[1], &bytes, NULL, NULL);
    if (status == RIDGELINE_OK) printf("%" PRIu64 "\n", bytes);
    return status;
}

static void print_part(void *user, const char *name, uint64_t bytes, uint32_t flags) {
    (void)user;
    printf("%s %" PRIu64 "%s\n", name, bytes, flags & RIDGELINE_PART_INSTALLED ? " installed" : "");
}

/* Installs the first parts, where a real launcher would start the game, and then the rest. */
static ridgeline_status play_early(ridgeline_client *client, char **words, uint64_t *stop) {
    ridgeline_status status =
        ridgeline_update_parts(client, words[0], words[1], getenv("WITH"), getenv("WITHOUT"),
                               RIDGELINE_FIRST_PARTS, NULL, show, stop);
    if (status != RIDGELINE_OK) return status;
    status = ridgeline_parts(client, words[0], words[1], print_part, NULL, NULL);
    if (status != RIDGELINE_OK) return status;
    return ridgeline_update_parts(client, words[0], words[1], NULL, NULL, RIDGELINE_COMPLETE, NULL,
                                  show, stop);
}

static ridgeline_status configure(ridgeline_client *client) {
    const char *rate = getenv("RATE_LIMIT"), *region = getenv("REGION");
    if (region && ridgeline_set_region(client, region) != RIDGELINE_OK) return RIDGELINE_BAD_ARGUMENT;
    /* A real launcher does this from another thread, whenever its login service has a new ticket. */
    const char *ticket = getenv("NEW_TICKET");
    if (ticket && ridgeline_set_ticket(client, ticket) != RIDGELINE_OK) return RIDGELINE_BAD_ARGUMENT;
    ridgeline_set_rate_limit(client, rate ? strtoull(rate, NULL, 10) : 0);
    ridgeline_set_rollout_id(client, getenv("ROLLOUT_ID"));
    ridgeline_set_replacing(client, getenv("REPLACE") != NULL);
    ridgeline_set_adopting(client, getenv("ADOPT") != NULL);
    ridgeline_set_background(client, getenv("BACKGROUND") != NULL);
    ridgeline_status status = ridgeline_set_secret(client, getenv("SECRET"));
    const char *other = getenv("OTHER_SECRET");
    return status == RIDGELINE_OK && other ? ridgeline_add_secret(client, other) : status;
}

static void print_edge(void *user, const char *id, const char *transport, uint64_t bytes) {
    (void)user;
    printf("%s sent %" PRIu64 " bytes by %s\n", id, bytes, transport);
}

static void print_report(ridgeline_client *client) {
    ridgeline_report report;
    if (ridgeline_take_report(client, &report, print_edge, NULL) != RIDGELINE_OK) return;
    printf("wire %" PRIu64 " first %" PRIu64 " network %" PRIu64 " disk %" PRIu64 "\n",
           report.wire_bytes, report.first_byte_us, report.network_us, report.disk_us);
}

static ridgeline_status run(ridgeline_client *client, const char *verb, int count, char **words) {
    const char *limit = getenv("STOP_AFTER_BYTES");
    uint64_t stop = limit ? strtoull(limit, NULL, 10) : UINT64_MAX;
    if (!strcmp(verb, "stat") && count == 1) return print_info(client, words[0]);
    if (!strcmp(verb, "channel") && count == 1) return print_release(client, words[0]);
    if (!strcmp(verb, "read") && count == 3) return print_range(client, words, &stop);
    if (!strcmp(verb, "get") && count == 2) return store(client, words, &stop);
    if (!strcmp(verb, "update") && count == 2)
        return ridgeline_update(client, words[0], words[1], show, &stop);
    if (!strcmp(verb, "play") && count == 2) return play_early(client, words, &stop);
    if (!strcmp(verb, "next") && count == 2) return print_next(client, words);
    if (!strcmp(verb, "size") && count == 2) return print_size(client, words);
    if (!strcmp(verb, "preload") && count == 2)
        return ridgeline_preload(client, words[0], words[1], show, &stop);
    if (!strcmp(verb, "repair") && count == 1)
        return ridgeline_repair(client, words[0], show, &stop);
    fputs(USAGE, stderr);
    return RIDGELINE_BAD_ARGUMENT;
}

/* Closed at exit, as a C++ launcher's static object would be. */
static ridgeline_client *opened;

static void close_client(void) { ridgeline_close(opened); }

int main(int argc, char **argv) {
    if (ridgeline_abi_version() != RIDGELINE_ABI_VERSION) {
        fputs("the library does not match its header\n", stderr);
        return RIDGELINE_ERROR;
    }
    if (argc < 3) {
        fputs(USAGE, stderr);
        return RIDGELINE_BAD_ARGUMENT;
    }
    atexit(close_client);
    ridgeline_status status = ridgeline_open(argv[1], getenv("RIDGELINE_TICKET"), 0, &opened);
    if (status == RIDGELINE_OK) status = configure(opened);
    if (status == RIDGELINE_OK) status = run(opened, argv[2], argc - 3, argv + 3);
    if (status != RIDGELINE_OK) fprintf(stderr, "%s\n", ridgeline_last_error());
    if (opened && getenv("REPORT")) print_report(opened);
    return status;
}
