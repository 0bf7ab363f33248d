/* Loaded into the command with LD_PRELOAD, so that a test gets a turn after each of its renames.
 *
 * It writes the line "renamed" to stderr, and reads an order from stdin: 'k' to be killed, 'f' to
 * fail the next rename, or any other byte to go on. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    static char order;
    if (!strstr(to, "game/")) return renameat(AT_FDCWD, from, AT_FDCWD, to);
    int result = order == 'f' ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
    int error = order == 'f' ? EIO : errno;
    if (write(2, "renamed\n", 8) != 8 || read(0, &order, 1) != 1 || order == 'k') raise(SIGKILL);
    errno = error;
    return result;
}
