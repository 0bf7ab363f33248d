// usage: line DEVICE DELAY_MS LOSS_PERCENT
// Gives each packet that is routed to a TUN device back to the kernel later, or loses it unless it opens a connection.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { PLACES = 1 << 16, SYN = 2 };
static struct { double due; int length; char bytes[1520]; } queue[PLACES];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **words) {
    if (count != 4) return 2;
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, words[1], IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(device, TUNSETIFF, &request)) return perror("tun"), 1;
    srand48(getpid());
    double delay = atof(words[2]) / 1e3, loss = atof(words[3]) / 100;
    for (unsigned first = 0, end = 0;;) {
        int moved = 0;
        for (; moved < 64 && end - first < PLACES; moved++) {
            int length = read(device, queue[end % PLACES].bytes, sizeof queue->bytes);
            if (length < 0) break;
            queue[end % PLACES].length = length, queue[end % PLACES].due = now() + delay;
            end += queue[end % PLACES].bytes[33] & SYN || drand48() >= loss;
        }
        for (; moved < 128 && first != end && queue[first % PLACES].due <= now(); first++, moved++)
            if (write(device, queue[first % PLACES].bytes, queue[first % PLACES].length) < 0) continue;
        if (!moved) ppoll(&(struct pollfd){device, POLLIN}, 1, &(struct timespec){0, first == end ? 1e8 : 2e5}, NULL);
    }
}
