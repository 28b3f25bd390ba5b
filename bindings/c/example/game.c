// Brings a game up to date, and exits: game URL PUBLISHER FOLDER [LOGIN_TOKEN]
// A real launcher keeps the game open, so that it goes on sharing.

#include <stdio.h>

#include "patchswarm.h"

static const char *const ACTIVITIES[] = {"idle",   "checking", "downloading", "installing", "waiting",
                                         "paused", "ready",    "sharing",     "failed"};

static int fail(PatchswarmCode code, const char *message) {
    printf("error: %s\n", message);
    return code;
}

int main(int argc, char **argv) {
    if (argc < 4) return fail(PATCHSWARM_CODE_USAGE, "give URL, PUBLISHER and FOLDER");
    PatchswarmGameOptions options = {
        .size = sizeof options, .url = argv[1], .publisher = argv[2], .path = argv[3], .gives_tokens = true,
    };
    PatchswarmGame *game;
    PatchswarmCode code = patchswarm_open(&options, &game);
    if (code) return fail(code, patchswarm_last_error());

    patchswarm_game_update(game);
    PatchswarmGameEvent event = {0};
    while (event.kind != PATCHSWARM_GAME_EVENT_KIND_ENDED && event.kind != PATCHSWARM_GAME_EVENT_KIND_CLOSED) {
        if (!patchswarm_game_next_event(game, 1000, &event)) continue;
        if (event.kind == PATCHSWARM_GAME_EVENT_KIND_NEEDS_TOKEN) patchswarm_game_set_token(game, argv[4], "log in first");
        if (event.kind != PATCHSWARM_GAME_EVENT_KIND_STATE) continue;
        printf("%s %.0f%% %s\n", ACTIVITIES[event.state.activity], 100 * event.state.fraction, event.message);
        fflush(stdout);
    }
    if (event.code) fail(event.code, event.message);
    else puts("play it");
    fflush(stdout);
    patchswarm_game_free(game);
    return event.code;
}
