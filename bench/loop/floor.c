// The least that a slow player's traffic can cost. So many processes each wake once a period, empty their sockets, and
// send 240 datagrams a second to each other on loopback, half of them full. There is no cipher and no protocol.
//
//   cc -O2 -o floor floor.c && unshare -rn sh -c 'ip link set lo up && ./floor PROCESSES PERIOD_MS'
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SECONDS = 10, SENDS_PER_S = 240, BATCH = 32, FIRST_PORT = 9000, FULL = 1472, SMALL = 80 };

static void play(int own, int processes, int period_ms) {
    static char buffers[BATCH][FULL];
    struct iovec parts[BATCH];
    struct mmsghdr messages[BATCH];
    for (int i = 0; i < BATCH; i++) {
        parts[i] = (struct iovec){buffers[i], FULL};
        messages[i] = (struct mmsghdr){.msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1}};
    }
    int udp = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    struct sockaddr_in address = {AF_INET, htons(FIRST_PORT + own), {htonl(INADDR_LOOPBACK)}, {0}};
    if (bind(udp, (struct sockaddr *)&address, sizeof address)) perror("bind"), exit(1);
    srand(own);
    for (int ms = 0, sent = 0; ms < SECONDS * 1000; ms += period_ms) {
        usleep(period_ms * 1000);
        recvmmsg(udp, messages, BATCH, 0, NULL);
        for (; sent < ms * SENDS_PER_S / 1000; sent++) {
            address.sin_port = htons(FIRST_PORT + rand() % processes);
            sendto(udp, buffers[0], sent % 2 ? FULL : SMALL, 0, (struct sockaddr *)&address, sizeof address);
        }
    }
}

int main(int count, char **arguments) {
    int processes = count == 3 ? atoi(arguments[1]) : 0, period_ms = count == 3 ? atoi(arguments[2]) : 0;
    if (processes < 1 || period_ms < 1) return fputs("usage: floor PROCESSES PERIOD_MS\n", stderr), 2;
    for (int own = 0; own < processes; own++)
        if (fork() == 0) return play(own, processes, period_ms), 0;
    while (wait(NULL) > 0) {}
    struct rusage used;
    getrusage(RUSAGE_CHILDREN, &used);
    double seconds = used.ru_utime.tv_sec + used.ru_stime.tv_sec + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6;
    printf("%d ms: %.2f%% of a core each\n", period_ms, 100 * seconds / processes / SECONDS);
}
