// patchswarm's C interface: updates and shares a game, or downloads a patch, on threads of its own.
// Begin with patchswarm_open. docs/guide/launchers.md is the guide.
// Strings are UTF-8 on every system, and end in a zero byte.
//
// Generated from the Rust source by `UPDATE_HEADER=1 cargo test -p patchswarm-c`; do not edit it.

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// How something ended. The numbers never change, and are also the program's exit codes.
typedef enum PatchswarmCode {
  // Done.
  PATCHSWARM_CODE_OK = 0,
  // A file could not be read or written, or the system refused something.
  PATCHSWARM_CODE_SYSTEM = 1,
  // An option is wrong, or what it names cannot be published.
  PATCHSWARM_CODE_USAGE = 2,
  // The manifest is damaged or not the pinned publisher's, or the release does not suit the game.
  PATCHSWARM_CODE_MANIFEST = 3,
  // A key, an identity or a ticket is missing, damaged or the wrong one.
  PATCHSWARM_CODE_CREDENTIALS = 4,
  // A file does not match the manifest, or is in the way and was left alone.
  PATCHSWARM_CODE_CONFLICT = 5,
  // Another peer is using the same folder, or a program has a file open that must change.
  PATCHSWARM_CODE_IN_USE = 6,
  // An address cannot be listened on, or a manifest's URL cannot be fetched.
  PATCHSWARM_CODE_NETWORK = 7,
  // The disk is full. What was downloaded is kept.
  PATCHSWARM_CODE_NO_SPACE = 8,
  // It was stopped or cancelled before it had saved.
  PATCHSWARM_CODE_STOPPED = 9,
  // A proof convicts nobody.
  PATCHSWARM_CODE_BAD_PROOF = 10,
  // The publisher has withdrawn the patch. Nothing was deleted.
  PATCHSWARM_CODE_WITHDRAWN = 11,
  // A bug in patchswarm. Only the C interface reports this; the program aborts instead.
  PATCHSWARM_CODE_BUG = 12,
  // The channel has expired, or the command got no yes. The download is kept, and the game is unchanged.
  PATCHSWARM_CODE_UNCONFIRMED = 13,
  // The new version can be played, but its later parts or its successor were given no yes. Their download is kept.
  PATCHSWARM_CODE_PARTS_UNCONFIRMED = 14,
} PatchswarmCode;

// The kinds of event.
typedef enum PatchswarmKind {
  // One that a launcher may ignore if it has no `message`, or read from its JSON.
  PATCHSWARM_KIND_OTHER = 0,
  // The download's progress, about once a second.
  PATCHSWARM_KIND_PROGRESS = 1,
  // The progress of work on the disk.
  PATCHSWARM_KIND_PHASE = 2,
  // Nothing has moved for a few seconds. The job keeps trying.
  PATCHSWARM_KIND_STALLED = 3,
  // The patch or the game is verified and synced, so offer to play. The job may linger.
  PATCHSWARM_KIND_SAVED = 4,
  // The last event.
  PATCHSWARM_KIND_ENDED = 5,
  // An update cannot learn whether the release is withdrawn. It leaves the game as it is, and keeps
  // asking until it is told, or until `patchswarm_go_on_unconfirmed`.
  PATCHSWARM_KIND_UNCONFIRMED = 6,
  // `patchswarm_fetch` has all that the update needs. The job may linger.
  PATCHSWARM_KIND_FETCHED = 7,
  // The answer to `patchswarm_status`. `message` is the latest version, and `total_bytes` is what an
  // update has yet to fetch. The JSON also has `installed`, `up_to_date`, `confirmed`, `sealed`, `parts` and `disk_bytes`.
  PATCHSWARM_KIND_STATUS = 8,
  // The channel has gone on to the release whose id is in `message`. The update waits for
  // `patchswarm_set_ticket`.
  PATCHSWARM_KIND_NEEDS_TICKET = 9,
  // The first parts of the version in `message` are verified and synced, so offer to play. Any others
  // follow, and then `SAVED`.
  PATCHSWARM_KIND_PLAYABLE = 10,
  // The version in `message` is downloaded, but sealed. The update leaves the game as it is, and installs
  // it as soon as the publisher unlocks it.
  PATCHSWARM_KIND_SEALED = 11,
} PatchswarmKind;

// What a job is doing. Only an update has the last three.
typedef enum PatchswarmPhase {
  // The event does not say.
  PATCHSWARM_PHASE_NONE = 0,
  // Hashing files.
  PATCHSWARM_PHASE_CHECKING = 1,
  // Fetching blocks. The old version of a game can still be played, unless it is half updated.
  PATCHSWARM_PHASE_DOWNLOADING = 2,
  // Making the last of the new files.
  PATCHSWARM_PHASE_APPLYING = 3,
  // Rewriting large files where they lie. The game cannot be played until the update ends.
  PATCHSWARM_PHASE_REWRITING = 4,
  // Moving the new files into place.
  PATCHSWARM_PHASE_COMMITTING = 5,
} PatchswarmPhase;

// What a game's files say of it.
typedef enum PatchswarmCondition {
  // No game is on record.
  PATCHSWARM_CONDITION_ABSENT = 0,
  // Every file has the length and the time with which it was verified.
  PATCHSWARM_CONDITION_READY = 1,
  // A file is gone, has been written to or copied, or was found wrong. That may be a mod, and the
  // game may run. An update checks it, and repairs what is wrong.
  PATCHSWARM_CONDITION_CHANGED = 2,
  // An update was cut short. The game must not be started until one has ended.
  PATCHSWARM_CONDITION_HALF_UPDATED = 3,
  // As verified, but some of the chosen parts are still to come. The game may be started.
  PATCHSWARM_CONDITION_PLAYABLE = 4,
} PatchswarmCondition;

// The kinds of a game's event.
typedef enum PatchswarmGameEventKind {
  // Any other event of `patchswarm update --json`. A launcher may ignore one that has no `message`.
  PATCHSWARM_GAME_EVENT_KIND_REPORT = 0,
  // The state has changed. During an update it comes about four times a second.
  PATCHSWARM_GAME_EVENT_KIND_STATE = 1,
  // An update, a repair or a check is over. After an update or a repair, `OK` means that the game is verified and synced.
  PATCHSWARM_GAME_EVENT_KIND_ENDED = 2,
  // The answer to `patchswarm_game_check`.
  PATCHSWARM_GAME_EVENT_KIND_STATUS = 3,
  // A ticket is needed. Call `patchswarm_game_set_token`, now or later.
  PATCHSWARM_GAME_EVENT_KIND_NEEDS_TOKEN = 4,
  // The last event. If its `code` is `BUG`, the open calls have ended with that too.
  PATCHSWARM_GAME_EVENT_KIND_CLOSED = 5,
} PatchswarmGameEventKind;

// What a game is doing.
typedef enum PatchswarmActivity {
  // Nothing.
  PATCHSWARM_ACTIVITY_IDLE = 0,
  // Reading the channel, or the game's files.
  PATCHSWARM_ACTIVITY_CHECKING = 1,
  // Fetching blocks.
  PATCHSWARM_ACTIVITY_DOWNLOADING = 2,
  // Making the new files, and moving them into place.
  PATCHSWARM_ACTIVITY_INSTALLING = 3,
  // The update goes on by itself once what `message` names has happened.
  PATCHSWARM_ACTIVITY_WAITING = 4,
  // Until `patchswarm_game_resume`.
  PATCHSWARM_ACTIVITY_PAUSED = 5,
  // The game is verified and synced.
  PATCHSWARM_ACTIVITY_READY = 6,
  // Serving other players.
  PATCHSWARM_ACTIVITY_SHARING = 7,
  // The last update has failed, and `message` says why.
  PATCHSWARM_ACTIVITY_FAILED = 8,
} PatchswarmActivity;

// A game's folder and its channel, for as long as the launcher is open. Any thread may use it.
typedef struct PatchswarmGame PatchswarmGame;

// A running download or update. Any thread may use it.
typedef struct PatchswarmJob PatchswarmJob;

// How to run a job. Zero it, and set `size`, `manifest`, `publisher` and `path`. In every other
// field, zero or NULL means the default.
typedef struct PatchswarmOptions {
  // `sizeof(PatchswarmOptions)`, by which the library knows a header of another version.
  size_t size;
  // The manifest, or a channel: a file or, given a publisher, a URL.
  const char *manifest;
  // The game's id or its publisher's key, as `release` or `publish` printed it. Anyone can sign a
  // manifest, so build this into the launcher.
  const char *publisher;
  // Where the patch is to appear or, for an update, the game's folder.
  const char *path;
  // The folder for the player's identity and progress. By default it is PATH.state or, for an
  // update, PATH/.patchswarm/state.
  const char *state;
  // The ticket itself, as the studio's account service sent it. An open patch needs none.
  const char *ticket;
  // An IP address and a port to listen on. By default, any free port.
  const char *listen;
  // The URLs of web mirrors besides the manifest's, with spaces between them.
  const char *mirrors;
  // How long to go on serving others after the save. Players who stay make a launch fast.
  uint64_t linger_s;
  // See `patchswarm_set_limits`.
  uint64_t up_bits_per_s;
  // See `patchswarm_set_limits`.
  uint64_t down_bits_per_s;
  // See `patchswarm_set_upload_budget`.
  uint64_t upload_budget_bytes;
  // See `patchswarm_set_goal`.
  uint64_t deadline_s;
  // See `patchswarm_set_goal`.
  uint64_t least_bits_per_s;
  // For an update: the most extra disk to use. By default, all that is free.
  uint64_t disk_max_bytes;
  // See `patchswarm_set_playing`.
  bool playing;
  // Whether to ask the home router to forward a port, so that more peers can link.
  bool map_port;
  // Whether expiry goes by the origins' time alone, in place of the later of that and this computer's.
  bool correct_clock;
  // For a download: whether to overwrite a `path` that is there and does not match.
  bool repair;
  // For an update: whether to go back to an older release.
  bool allow_older;
  // For an update: whether to replace a game with which the release has little in common.
  bool replace;
  // For an update: whether to read only what changes, and trust files that have their recorded length and time.
  bool quick;
  // For an update: the parts to have, with commas between them, or "all", or "," for none. By default
  // they are those that were last chosen for the game, or else all.
  const char *parts;
  // For an update: the `--product` of the game that is meant, so that a first install takes no other
  // game of the same key. It is needed if `publisher` is a key, and the game has a product.
  const char *product;
  // Whether to wait while this computer's clock is refused. By default the origins' time is used instead.
  bool strict_clock;
  // With no `publisher`: whether to take whatever a URL gives.
  bool trust_source;
  // For an update: the player's account, so that all its installs are on one side of every rollout. The game's
  // folder remembers it. By default each install draws its own lot.
  const char *cohort;
  // For an update that lingers: whether to install each later release, which is otherwise only downloaded.
  bool keep_current;
} PatchswarmOptions;

// Something that has happened. A field that its kind does not name is zero or empty, never NULL.
typedef struct PatchswarmEvent {
  // What it is.
  enum PatchswarmKind kind;
  // For `PROGRESS` and `PHASE`: what the job is doing.
  enum PatchswarmPhase phase;
  // For `ENDED`: `OK` only if all that the job was to fetch or install is verified and synced.
  enum PatchswarmCode code;
  // For `PROGRESS` and `PHASE`. It falls if blocks turn out to be bad.
  uint64_t done_bytes;
  // For `PROGRESS` and `PHASE`.
  uint64_t total_bytes;
  // For `PROGRESS`: the recent rate of download.
  uint64_t bytes_per_s;
  // For `PROGRESS`: the time left at that rate, or 0 if nobody can say.
  uint64_t left_s;
  // Words for the player: for `STALLED`, `UNCONFIRMED` and `ENDED` what is wrong and what to do, for
  // `PROGRESS` a few on why nothing moves, for as long as that is so, and for `OTHER` where a
  // file was set aside.
  const char *message;
  // The whole event, as `patchswarm --json` prints it; docs/reference.md lists the fields.
  const char *json;
} PatchswarmEvent;

// What a game's folder holds.
typedef struct PatchswarmInstalled {
  // Whether the game is as it was verified. If not, `patchswarm_inspect` says why.
  bool ready;
  // The version's name, cut to fit. It is empty if nothing is on record.
  char version[256];
} PatchswarmInstalled;

// What a player gives to others. In each field zero means the default, so give 1 for a cap of nothing.
typedef struct PatchswarmSharing {
  // The most disk to keep for sharing. By default, a tenth of the game's size.
  uint64_t disk_bytes;
  // The most to upload for each release. By default the game's size, and at least 1 GB.
  uint64_t upload_bytes;
  // The highest rate of upload. One below 32,000 is refused. By default, what the line has to spare.
  uint64_t up_bits_per_s;
  // Whether to upload nothing, even during a download, and to keep nothing.
  bool off;
} PatchswarmSharing;

// How to open a game. Zero it, and set `size`, `url`, `publisher` and `path`. In every other field, zero or NULL
// means the default.
typedef struct PatchswarmGameOptions {
  // `sizeof(PatchswarmGameOptions)`, by which the library knows a header of another version.
  size_t size;
  // The URL of a channel, such as "https://cdn.example.com/skyforge/live.channel", or its file.
  const char *url;
  // The game's id, as `init` printed it. Anyone can sign a release, so build this into the launcher.
  const char *publisher;
  // The game's folder.
  const char *path;
  // The parts to have, with commas between them, or "all", or "," for none. By default they are those that were
  // last chosen for the game, or else all.
  const char *parts;
  // The game's `--product`. It is needed only if `publisher` is a key, and not the game's id.
  const char *product;
  // The player's account, so that all its installs are on one side of every rollout. By default each install
  // draws its own lot.
  const char *cohort;
  // An IP address and a port to listen on. By default, any free port.
  const char *listen;
  // The most extra disk that an update may use. By default, all that is free.
  uint64_t disk_max_bytes;
  // What the player gives to others, until `patchswarm_game_share`.
  struct PatchswarmSharing sharing;
  // Whether the launcher answers `NEEDS_TOKEN`. A game whose players log in needs that.
  bool gives_tokens;
  // Whether to ask the home router to forward a port, so that more peers can link. Ask the player first.
  bool map_port;
} PatchswarmGameOptions;

// All that a launcher draws.
typedef struct PatchswarmState {
  // From 0 to 1, for the whole update. It never falls within one, and is 1 only once the game is ready.
  double fraction;
  // Until the game is ready, or -1 if nobody can say.
  int64_t seconds_left;
  // The rate of download or, while sharing, of upload.
  uint64_t bytes_per_s;
  // What the game is doing.
  enum PatchswarmActivity activity;
  // Whether the game on the disk may be started now.
  bool playable;
  // Whether the channel is known to give another release, or to have withdrawn this one.
  bool outdated;
} PatchswarmState;

// What an update would take.
typedef struct PatchswarmStatus {
  // What it has yet to fetch.
  uint64_t download_bytes;
  // The disk that it needs, besides what is taken now.
  uint64_t disk_bytes;
  // Whether there is nothing to do.
  bool up_to_date;
  // Whether a server has just confirmed this. Otherwise it may rest on a stale copy.
  bool confirmed;
} PatchswarmStatus;

// Something that has happened to a game. A field that its kind does not name is zero or empty, never NULL.
typedef struct PatchswarmGameEvent {
  // What it is.
  enum PatchswarmGameEventKind kind;
  // For `ENDED` and `CLOSED`: how.
  enum PatchswarmCode code;
  // For `ENDED`: the number that the call returned.
  uint64_t call;
  // For `STATE`.
  struct PatchswarmState state;
  // For `STATUS`.
  struct PatchswarmStatus status;
  // For `STATE`, the version that is being installed, or else the installed one. For `STATUS`, the latest.
  const char *version;
  // Words for the player. For `STATE`, why the game waits, has failed, uses the CDN or does not share. For `ENDED`
  // and `CLOSED`, what went wrong and what to do. For some of the `REPORT`s, such as where a file was set aside.
  const char *message;
  // For `STATE`, `STATUS` and `REPORT`: the whole event as JSON. docs/reference.md lists the fields.
  const char *json;
} PatchswarmGameEvent;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts to download the patch at `options->manifest` to `options->path`, or resumes that.
//
// It returns at once, and fails only if the options are malformed or no thread can be had. Every
// other failure comes in the job's last event.
//
// # Safety
//
// `options` and its strings must be valid during the call. `*job` is set, to NULL on a failure.
enum PatchswarmCode patchswarm_get(const struct PatchswarmOptions *options,
                                   struct PatchswarmJob **job);

// Starts to install, update or repair the game in the folder `options->path`, or resumes that.
//
// # Safety
//
// As for `patchswarm_get`.
enum PatchswarmCode patchswarm_update(const struct PatchswarmOptions *options,
                                      struct PatchswarmJob **job);

// Starts to download what `patchswarm_update` would, while the game runs. It changes nothing in the
// game, and has the event `FETCHED` in place of `SAVED`. Free the job before you start the update.
//
// # Safety
//
// As for `patchswarm_get`.
enum PatchswarmCode patchswarm_fetch(const struct PatchswarmOptions *options,
                                     struct PatchswarmJob **job);

// Starts to find out what `patchswarm_update` would take. It fetches no block and writes nothing. The
// answer is the event `STATUS`.
//
// # Safety
//
// As for `patchswarm_get`.
enum PatchswarmCode patchswarm_status(const struct PatchswarmOptions *options,
                                      struct PatchswarmJob **job);

// Gives an update the ticket that it has asked for with `NEEDS_TICKET`.
//
// # Safety
//
// `ticket` must be a string.
enum PatchswarmCode patchswarm_set_ticket(const struct PatchswarmJob *job, const char *ticket);

// Waits up to `timeout_ms` for the job's next event, and returns whether it filled in `*event`.
//
// With a timeout of 0 it never blocks, so a window's own loop can call it. Once the job has ended,
// it gives the last event again. A job never waits for its events to be read, but leaves out
// progress while they pile up.
//
// # Safety
//
// `job` must not have been freed. The event's strings last until the next call for this job, or
// until it is freed.
bool patchswarm_next_event(const struct PatchswarmJob *job,
                           uint32_t timeout_ms,
                           struct PatchswarmEvent *event);

// Stops the job if it still runs, waits until it has let go of its files, and frees it.
//
// # Safety
//
// `job` must be NULL or live, and no other call may be using it.
void patchswarm_free(struct PatchswarmJob *job);

// Writes the key for which the studio's account service must issue a ticket, as 64 hexadecimal
// digits and a zero byte. If the state folder has no identity yet, this makes one.
//
// # Safety
//
// `state` must be a string, and `key` must have room for 65 bytes.
enum PatchswarmCode patchswarm_peer_key(const char *state, char *key);

// Says which version a game's folder holds. It hashes nothing, so a launcher can ask at every start.
//
// # Safety
//
// `path` must be a string, and `installed` must have room for the answer.
enum PatchswarmCode patchswarm_installed(const char *path,
                                         struct PatchswarmInstalled *installed);

// The same, and it also tells a game that has changed from one that is half updated.
//
// # Safety
//
// `path` must be a string, and `installed` and `condition` must have room for the answers.
enum PatchswarmCode patchswarm_inspect(const char *path,
                                       struct PatchswarmInstalled *installed,
                                       enum PatchswarmCondition *condition);

// Why the last call on this thread that returns a `PatchswarmCode` failed, and what to do. The
// string lasts until the next such call.
const char *patchswarm_last_error(void);

// Fetches and serves no more blocks. Links stay up, so that resuming is quick.
void patchswarm_pause(const struct PatchswarmJob *job);

// Undoes `patchswarm_pause`.
void patchswarm_resume(const struct PatchswarmJob *job);

// Replaces both limits on the rate. 0 lifts one, and one below 32,000 counts as that.
void patchswarm_set_limits(const struct PatchswarmJob *job,
                           uint64_t up_bits_per_s,
                           uint64_t down_bits_per_s);

// Turns playing mode on or off. In it the job spares the line, so that a game's ping stays low.
void patchswarm_set_playing(const struct PatchswarmJob *job, bool playing);

// Lets an update that lingers install what its channel gives now. Call it when the game is not running. The job then
// tells of a save once more, and lingers on.
void patchswarm_install(const struct PatchswarmJob *job);

// Stops serving blocks to others, or starts again. The download goes on.
void patchswarm_set_uploading(const struct PatchswarmJob *job, bool uploading);

// Replaces the most that the job may send for this patch, in all its runs. 0 lifts that.
void patchswarm_set_upload_budget(const struct PatchswarmJob *job, uint64_t bytes);

// Has the studio's servers send only what other players fall short of this deadline, which counts from now,
// or of this rate. 0 leaves either out.
void patchswarm_set_goal(const struct PatchswarmJob *job,
                         uint64_t deadline_s,
                         uint64_t least_bits_per_s);

// Lets an update change the game with no word that the release still stands. Call it when the player
// has chosen that risk after `UNCONFIRMED`, or at the start. It cannot be undone.
void patchswarm_go_on_unconfirmed(const struct PatchswarmJob *job);

// Ends the job, which then sends its last event. The next start resumes.
void patchswarm_stop(const struct PatchswarmJob *job);

// Ends the job, and deletes an unfinished download. What is saved stays.
void patchswarm_cancel(const struct PatchswarmJob *job);

// Opens a game. It downloads nothing until `patchswarm_game_update`, but shares what earlier updates have kept.
// The first event is its state.
//
// # Safety
//
// `options` and its strings must be valid during the call. `*game` is set, to NULL on a failure.
enum PatchswarmCode patchswarm_open(const struct PatchswarmGameOptions *options,
                                    struct PatchswarmGame **game);

// Installs or updates the game, or finishes an update that was cut short. It reads only the files that change.
// Returns the number of this call, which exactly one `ENDED` event has. A call during an update joins that one.
uint64_t patchswarm_game_update(const struct PatchswarmGame *game);

// Like `patchswarm_game_update`, but it hashes every file, and so finds damage that keeps a file's length and time.
uint64_t patchswarm_game_repair(const struct PatchswarmGame *game);

// Finds out what an update would take, and writes nothing. The answer is a `STATUS` event before the call's `ENDED`.
uint64_t patchswarm_game_check(const struct PatchswarmGame *game);

// Stops downloading and sharing, until `patchswarm_game_resume` or the next `patchswarm_game_update`.
void patchswarm_game_pause(const struct PatchswarmGame *game);

// Undoes `patchswarm_game_pause`.
void patchswarm_game_resume(const struct PatchswarmGame *game);

// Ends the update with `STOPPED`, and deletes its download. The game stays open.
void patchswarm_game_cancel(const struct PatchswarmGame *game);

// Replaces what the player gives to others. NULL stands for the defaults.
enum PatchswarmCode patchswarm_game_share(const struct PatchswarmGame *game,
                                          const struct PatchswarmSharing *sharing);

// Follows another channel, by its name, such as "beta", or by its URL. That may lead back to an older version.
// A running update changes over. Otherwise call `patchswarm_game_update`.
//
// # Safety
//
// `channel` must be a string.
enum PatchswarmCode patchswarm_game_set_channel(const struct PatchswarmGame *game,
                                                const char *channel);

// Says whether the game runs. Meanwhile the line is spared, and an update downloads but does not install.
void patchswarm_game_set_playing(const struct PatchswarmGame *game,
                                 bool playing);

// Limits the rate of download. 0 lifts the limit, and one below 32,000 is refused.
enum PatchswarmCode patchswarm_game_set_download_limit(const struct PatchswarmGame *game,
                                                       uint64_t bits_per_s);

// Answers `NEEDS_TOKEN` with the player's login token or, if `token` is NULL, with the reason why there is none.
//
// # Safety
//
// `token` and `reason` must each be NULL or a string.
void patchswarm_game_set_token(const struct PatchswarmGame *game,
                               const char *token,
                               const char *reason);

// Waits up to `timeout_ms` for the game's next event, and returns whether it filled in `*event`.
//
// With a timeout of 0 it never blocks, so a window's own loop can call it. After `CLOSED` it gives that event
// again. A game never waits for its events to be read. A reader that is behind misses only figures.
//
// # Safety
//
// `event` must be NULL or have room for an event. Its strings last until the next call for this game, or until
// the game is freed.
bool patchswarm_game_next_event(const struct PatchswarmGame *game,
                                uint32_t timeout_ms,
                                struct PatchswarmGameEvent *event);

// Begins to close the game. Each open call ends with `STOPPED`, and then comes `CLOSED`. The download is kept.
void patchswarm_game_stop(const struct PatchswarmGame *game);

// Stops the game, waits until it has let go of its files, and frees it. After `CLOSED` there is nothing to wait for.
//
// # Safety
//
// `game` must be NULL or live, and no other call may be using it.
void patchswarm_game_free(struct PatchswarmGame *game);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus
