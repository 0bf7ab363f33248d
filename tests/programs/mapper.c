/* Maps a replay and closes it, and writes its second half once stdin ends. */
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    int file = open("replays/1.dem", O_RDWR);
    char *replay = mmap(NULL, 6, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    char byte = 0;
    close(file);
    memcpy(replay, "one", 3);
    if (write(1, &byte, 1) != 1 || read(0, &byte, 1) != 0) return 1;
    memcpy(replay + 3, "two", 3);
    return 0;
}
