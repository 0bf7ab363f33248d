// Compares ways to send cached segments over UDP. See README.md.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { RECEIVERS = 8, SEGMENT = 16752, HEADER = 16, SEGMENTS = 31000, SEND_MAX = 65507 };
enum way { SENDMSG, SENDMMSG, STAGED, SPLICE };
static const char *const WAYS[] = {"sendmsg", "sendmmsg", "staged", "splice"};

static struct receiver {
    _Alignas(128) atomic_long bytes;
    int socket, core;
    struct sockaddr_in address;
} receivers[RECEIVERS];
static char *cache, headers[64][HEADER];
static int sender, pipe_ends[2];

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void pin(int core) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(core, &set);
    sched_setaffinity(0, sizeof set, &set);
}

static void *receive(void *argument) {
    struct receiver *self = argument;
    char buffer[65536];
    pin(self->core);
    for (long length; (length = recv(self->socket, buffer, sizeof buffer, 0)) >= 0;)
        self->bytes += length;
    return NULL;
}

static long received(void) {
    long bytes = 0;
    for (int i = 0; i < RECEIVERS; i++) bytes += receivers[i].bytes;
    return bytes;
}

// Copies the pieces together first, so that the kernel sees one.
static void send_staged(struct msghdr message) {
    static char stage[SEND_MAX];
    struct iovec whole = {stage, 0};
    for (struct iovec *part = message.msg_iov; message.msg_iovlen--; part++) {
        memcpy(stage + whole.iov_len, part->iov_base, part->iov_len);
        whole.iov_len += part->iov_len;
    }
    message.msg_iov = &whole, message.msg_iovlen = 1;
    sendmsg(sender, &message, 0);
}

// Lends the cache's pages to the packet. Only the first header is copied.
static void send_spliced(struct msghdr message) {
    size_t parts = message.msg_iovlen;
    message.msg_iovlen = 1;
    sendmsg(sender, &message, MSG_MORE);
    long length = vmsplice(pipe_ends[1], message.msg_iov + 1, parts - 1, 0);
    if (splice(pipe_ends[0], NULL, sender, NULL, length, 0) != length) perror("splice"), exit(1);
}

// Sends turns of `turn` segments, each cut into `fragments` datagrams.
static void measure(enum way way, int fragments, int turn) {
    int body = SEGMENT / fragments, count = turn * fragments;
    // A packet holds 17 pieces of pages, which is two spliced segments.
    int per_send = way == SPLICE ? 2 : SEND_MAX / (HEADER + body);
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(2)] = {0};
    struct cmsghdr *cut = (struct cmsghdr *)control;
    *cut = (struct cmsghdr){CMSG_LEN(2), SOL_UDP, UDP_SEGMENT};
    *(uint16_t *)CMSG_DATA(cut) = HEADER + body;

    long before = received();
    double began = seconds(CLOCK_THREAD_CPUTIME_ID), spent = 0;
    for (int to = 0; spent < 0.7; spent = seconds(CLOCK_THREAD_CPUTIME_ID) - began) {
        struct iovec parts[2 * count];
        struct mmsghdr sends[64];
        char *from = cache + random() % (SEGMENTS - turn) * SEGMENT;
        int made = 0;
        to = (to + 1) % RECEIVERS;
        for (int i = 0; i < count; i++) {
            parts[2 * i] = (struct iovec){headers[i % per_send], HEADER};
            parts[2 * i + 1] = (struct iovec){from + i * body, body};
            if (i % per_send == 0)
                sends[made++].msg_hdr = (struct msghdr){
                    &receivers[to].address, sizeof(struct sockaddr_in), parts + 2 * i, 0,
                    control, sizeof control, 0};
            sends[made - 1].msg_hdr.msg_iovlen += 2;
        }
        if (way == SENDMMSG) sendmmsg(sender, sends, made, 0);
        for (int i = 0; i < made; i++) {
            if (way == SENDMSG) sendmsg(sender, &sends[i].msg_hdr, 0);
            if (way == STAGED) send_staged(sends[i].msg_hdr);
            if (way == SPLICE) send_spliced(sends[i].msg_hdr);
        }
    }
    printf("%-8s %2d datagrams a segment, turns of %2d: %5.0f MB/s\n", WAYS[way], fragments, turn,
           (received() - before) / 1e6 / spent);
}

int main(int argc, char **argv) {
    int core = argc > 1 ? atoi(argv[1]) : 0, on = 1, buffer = 4 << 20;
    size_t size = (size_t)SEGMENTS * SEGMENT;
    cache = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(cache, size, MADV_HUGEPAGE);
    memset(cache, 1, size);
    for (struct receiver *r = receivers; r < receivers + RECEIVERS; r++) {
        socklen_t length = sizeof r->address;
        pthread_t thread;
        r->socket = socket(AF_INET, SOCK_DGRAM, 0);
        r->core = core + 1 + (r - receivers);
        r->address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        bind(r->socket, (struct sockaddr *)&r->address, length);
        getsockname(r->socket, (struct sockaddr *)&r->address, &length);
        setsockopt(r->socket, SOL_UDP, UDP_GRO, &on, sizeof on);
        setsockopt(r->socket, SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer);
        pthread_create(&thread, NULL, receive, r);
    }
    pin(core);
    sender = socket(AF_INET, SOCK_DGRAM, 0);
    if (pipe2(pipe_ends, 0) != 0) return 1;
    for (int round = 0; round < 2; round++) {
        measure(SENDMSG, 1, 6);
        measure(SENDMSG, 1, 15);
        measure(SENDMSG, 1, 45);
        measure(SENDMMSG, 1, 45);
        measure(SPLICE, 1, 46);
        measure(SENDMSG, 12, 46);
        measure(STAGED, 12, 46);
    }
}
