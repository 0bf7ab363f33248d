/* Loaded into the command with LD_PRELOAD, to bring a fault at its Nth change to a folder.
 *
 * STEPS_IN is the folder's real path, and FAULT_STEP the number. FAULT is "kill", "error" for one I/O
 * error, or "full" for a disk on which no file can grow from then on. The folder "faulted" is made
 * when that step is reached. So that every run has the same steps, however its threads take turns,
 * only the first two writes to a file that is being built are steps, and none to the bookmark is. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int steps, is_full;

static int is_early_write(const char *path) {
    static char *paths[256];
    static int count;
    int earlier = 0;
    for (int at = 0; at < count; at++) earlier += !strcmp(paths[at], path);
    if (earlier < 2 && count < 256) paths[count++] = strdup(path);
    return earlier < 2;
}

/* Says whether a call that changes this path must fail. */
static int step(const char *path, int is_write, int needs_room) {
    const char *fault = getenv("FAULT");
    int error = 0;
    pthread_mutex_lock(&lock);
    int is_built = is_write && (strstr(path, "/stage/") || strstr(path, "/scratch/"));
    int is_step = is_built ? is_early_write(path) : !strstr(path, "/progress");
    if (is_step && ++steps == atoi(getenv("FAULT_STEP"))) {
        mkdir("faulted", 0700);
        if (!strcmp(fault, "kill")) raise(SIGKILL);
        if (!strcmp(fault, "error")) error = EIO;
        is_full = !strcmp(fault, "full");
    }
    if (is_full && needs_room) error = ENOSPC;
    pthread_mutex_unlock(&lock);
    if (error) errno = error;
    return error;
}

/* The same for an open file. A write goes up to `end`, and other calls give 0. */
static int fails(int file, off_t end) {
    char link[32], path[4096] = "";
    const char *folder = getenv("STEPS_IN");
    struct stat found;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder)) &&
           fstat(file, &found) == 0 && step(path, end > 0, end > found.st_size);
}

ssize_t write(int file, const void *bytes, size_t length) {
    if (fails(file, lseek(file, 0, SEEK_CUR) + length)) return -1;
    return syscall(SYS_write, file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    return fails(file, offset + length) ? -1 : syscall(SYS_pwrite64, file, bytes, length, offset);
}

/* Wine calls it by this name. */
ssize_t pwrite(int file, const void *bytes, size_t length, off_t offset) {
    return pwrite64(file, bytes, length, offset);
}

int fsync(int file) { return fails(file, 0) ? -1 : syscall(SYS_fsync, file); }

int ftruncate64(int file, off64_t length) {
    return fails(file, 0) ? -1 : syscall(SYS_ftruncate, file, length);
}

int rename(const char *from, const char *to) {
    int is_ours = strstr(from, ".ridgeline/") || strstr(to, ".ridgeline/");
    return is_ours && step(from, 0, 0) ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int unlink(const char *path) {
    int is_ours = strstr(path, ".ridgeline/") && access(path, F_OK) == 0;
    return is_ours && step(path, 0, 0) ? -1 : unlinkat(AT_FDCWD, path, 0);
}
