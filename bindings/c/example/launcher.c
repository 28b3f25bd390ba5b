// A launcher that runs single jobs, for plain patches and for studios that sign their own tickets. game.c is simpler.
//
//   launcher get MANIFEST PUBLISHER PATH [TICKET]
//   launcher update|fetch|status CHANNEL PUBLISHER PATH [TICKET]
//
// docs/guide/launchers.md says how to build it. A real launcher has the publisher's key built in, gets its
// ticket from the studio's accounts and, on Windows, converts its paths to UTF-8.

#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "patchswarm.h"

static const char KEYS[] = "type pause, resume, slow, fast, play, idle, install, stop or cancel, then Enter";

// The keyboard's thread cannot be woken, so it must learn when the job is gone.
static pthread_mutex_t job_lock = PTHREAD_MUTEX_INITIALIZER;
static PatchswarmJob *job;

static void *obey_the_keyboard(void *unused) {
    char word[16], ticket[1024];
    while (scanf("%15s", word) == 1) {
        if (!strcmp(word, "ticket") && scanf("%1023s", ticket) != 1) break;
        pthread_mutex_lock(&job_lock);
        if (!strcmp(word, "pause")) patchswarm_pause(job);
        else if (!strcmp(word, "resume")) patchswarm_resume(job);
        else if (!strcmp(word, "slow")) patchswarm_set_limits(job, 250000, 500000);
        else if (!strcmp(word, "fast")) patchswarm_set_limits(job, 0, 0);
        else if (!strcmp(word, "play")) patchswarm_set_playing(job, true);
        else if (!strcmp(word, "idle")) patchswarm_set_playing(job, false);
        else if (!strcmp(word, "stop")) patchswarm_stop(job);
        else if (!strcmp(word, "install")) patchswarm_install(job);
        else if (!strcmp(word, "anyway")) patchswarm_go_on_unconfirmed(job);
        else if (!strcmp(word, "cancel")) patchswarm_cancel(job);
        else if (!strcmp(word, "ticket")) puts(patchswarm_set_ticket(job, ticket) ? patchswarm_last_error() : "thanks");
        else puts(KEYS);
        pthread_mutex_unlock(&job_lock);
    }
    return unused;
}

static void show(const PatchswarmEvent *event) {
    static const char *const PHASES[] = {"", "checking", "making", "making", "rewriting", "moving"};
    switch (event->kind) {
    case PATCHSWARM_KIND_PROGRESS:
        printf("fetched %" PRIu64 " of %" PRIu64 " bytes, at %" PRIu64 " kB/s %s\n",
               event->done_bytes, event->total_bytes, event->bytes_per_s / 1000, event->message);
        break;
    case PATCHSWARM_KIND_PHASE:
        printf("%s files: %" PRIu64 " of %" PRIu64 " bytes\n", PHASES[event->phase],
               event->done_bytes, event->total_bytes);
        break;
    case PATCHSWARM_KIND_UNCONFIRMED: printf("%s; type anyway to go on\n", event->message); break;
    case PATCHSWARM_KIND_STALLED: printf("stalled: %s\n", event->message); break;
    case PATCHSWARM_KIND_SAVED: puts("ready to play"); break;
    case PATCHSWARM_KIND_PLAYABLE: puts("playable, while any other parts come"); break;
    case PATCHSWARM_KIND_SEALED: printf("%s is downloaded; waiting until it is unlocked\n", event->message); break;
    case PATCHSWARM_KIND_FETCHED: puts("downloaded; update once the game is closed"); break;
    case PATCHSWARM_KIND_STATUS:
        printf("the latest is %s, with %" PRIu64 " bytes to download\n", event->message, event->total_bytes);
        break;
    case PATCHSWARM_KIND_NEEDS_TICKET: printf("type ticket, and then one for %s\n", event->message); break;
    default: if (*event->message && event->kind == PATCHSWARM_KIND_OTHER) puts(event->message);
    }
    fflush(stdout);
}

static int fail(PatchswarmCode code, const char *message) {
    fprintf(stderr, "error: %s\n", message);
    return code;
}

int main(int argc, char **argv) {
    if (argc < 5) return fail(PATCHSWARM_CODE_USAGE, "give get, update, fetch or status, MANIFEST, PUBLISHER and PATH");
    bool is_update = !strcmp(argv[1], "update");
    const char *linger = getenv("LAUNCHER_LINGER_S");
    PatchswarmOptions options = {
        .size = sizeof options,
        .manifest = argv[2],
        .publisher = argv[3],
        .path = argv[4],
        .ticket = argv[5],
        .state = "launcher.state",
        .listen = getenv("LAUNCHER_LISTEN"),
        .parts = getenv("LAUNCHER_PARTS"), // Such as "windows,french".
        .linger_s = linger ? strtoull(linger, NULL, 10) : 1, // A real launcher stays for as long as it is open.
    };

    char key[65];
    PatchswarmCode code = patchswarm_peer_key(options.state, key);
    if (code) return fail(code, patchswarm_last_error());
    printf("a ticket must be for %s\n%s\n", key, KEYS);

    if (is_update) code = patchswarm_update(&options, &job);
    else if (!strcmp(argv[1], "fetch")) code = patchswarm_fetch(&options, &job);
    else if (!strcmp(argv[1], "status")) code = patchswarm_status(&options, &job);
    else code = patchswarm_get(&options, &job);
    if (code) return fail(code, patchswarm_last_error());
    pthread_t keyboard;
    if (!pthread_create(&keyboard, NULL, obey_the_keyboard, NULL)) pthread_detach(keyboard);

    PatchswarmEvent event = {0};
    while (event.kind != PATCHSWARM_KIND_ENDED) {
        if (patchswarm_next_event(job, 1000, &event)) show(&event);
    }
    if (event.code) fail(event.code, event.message);
    pthread_mutex_lock(&job_lock);
    patchswarm_free(job);
    job = NULL;
    pthread_mutex_unlock(&job_lock);

    PatchswarmInstalled installed;
    if (is_update && !patchswarm_installed(options.path, &installed) && installed.ready) {
        printf("version %s is installed\n", installed.version);
    }
    // `exit` may wait for the lock on standard input, which the keyboard's thread holds.
    fflush(stdout);
    fflush(stderr);
    _Exit(event.code);
}
