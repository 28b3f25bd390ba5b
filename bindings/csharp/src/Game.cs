#nullable enable
using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Patchswarm
{
    /// <summary>
    /// A game's folder and its channel, for as long as the launcher is open. Any thread may use it, and only
    /// <see cref="Dispose"/> blocks. Events and <see cref="GameOptions.GetToken"/> run on the
    /// <see cref="SynchronizationContext"/> that opened the game, which in Unity is the main thread.
    /// With no context they run on another thread, and the first event may come before you have subscribed.
    /// </summary>
    public sealed class Game : IDisposable
    {
        // A runtime cannot end a thread while that is in the library.
        const uint WaitMs = 200;

        readonly Native.Handle game;
        readonly Func<Task<string>>? getToken;
        readonly SynchronizationContext? context = SynchronizationContext.Current;
        readonly Thread reader;
        readonly TaskCompletionSource<bool> closed = Pending<bool>();
        // The open calls, by their numbers. It is also the lock for isClosing.
        readonly Dictionary<ulong, TaskCompletionSource<GameStatus?>> calls = new Dictionary<ulong, TaskCompletionSource<GameStatus?>>();
        volatile bool isClosing;
        volatile GameState? state;
        GameStatus? status;

        Game(GameOptions options)
        {
            using var strings = new Native.Strings();
            var given = options.ToNative(strings);
            Native.Check(Native.patchswarm_open(ref given, out var opened));
            (game, getToken) = (new Native.Handle(opened), options.GetToken);
            reader = new Thread(ReadEvents) { IsBackground = true, Name = "patchswarm events" };
            // Unity's editor unloads scripts but not the library, whose threads would go on holding the game's folder.
            AppDomain.CurrentDomain.DomainUnload += OnUnload;
            reader.Start();
        }

        /// <summary>Opens a game. It downloads nothing until <see cref="UpdateAsync"/>, but shares what earlier updates have kept.</summary>
        public static Game Open(GameOptions options) => new Game(options ?? throw new ArgumentNullException(nameof(options)));

        /// <summary>Comes at each change, and about four times a second during an update.</summary>
        public event Action<GameState>? StateChanged;

        /// <summary>Comes for any other event of an update.</summary>
        public event Action<GameReport>? Reported;

        /// <summary>The latest state, or null before the first.</summary>
        public GameState? State => state;

        /// <summary>Installs or updates the game, and ends once it is verified and synced. A call during an update joins that one.</summary>
        public Task UpdateAsync() => Begin(() => Native.patchswarm_game_update(Live));

        /// <summary>Like <see cref="UpdateAsync"/>, but it hashes every file, and so finds damage that keeps a file's length and time.</summary>
        public Task RepairAsync() => Begin(() => Native.patchswarm_game_repair(Live));

        /// <summary>Finds out what an update would take, and writes nothing.</summary>
        public Task<GameStatus> CheckAsync() => Begin(() => Native.patchswarm_game_check(Live))!;

        /// <summary>Stops downloading and sharing, until <see cref="Resume"/> or the next <see cref="UpdateAsync"/>.</summary>
        public void Pause() => Native.patchswarm_game_pause(Live);

        /// <summary>Undoes <see cref="Pause"/>.</summary>
        public void Resume() => Native.patchswarm_game_resume(Live);

        /// <summary>Fails the update with <see cref="Code.Stopped"/>, and deletes its download. The game stays open.</summary>
        public void Cancel() => Native.patchswarm_game_cancel(Live);

        /// <summary>Replaces what the player gives to others. With no argument, that is the defaults.</summary>
        public void Share(Sharing? sharing = null)
        {
            var given = sharing?.ToNative() ?? default;
            Native.Check(Native.patchswarm_game_share(Live, ref given));
        }

        /// <summary>Follows another channel, by its name or its URL. A running update changes over. Otherwise call <see cref="UpdateAsync"/>.</summary>
        public void SetChannel(string channel)
        {
            using var strings = new Native.Strings();
            Native.Check(Native.patchswarm_game_set_channel(Live, strings.Lend(nameof(channel), channel)));
        }

        /// <summary>Says whether the game runs. Meanwhile the line is spared, and an update downloads but does not install.</summary>
        public void SetPlaying(bool playing) => Native.patchswarm_game_set_playing(Live, Native.Flag(playing));

        /// <summary>Limits the rate of download, to 32,000 or more. Null lifts the limit.</summary>
        public void SetDownloadLimit(long? bitsPerSecond) =>
            Native.Check(Native.patchswarm_game_set_download_limit(Live, Native.Cap(nameof(bitsPerSecond), bitsPerSecond)));

        /// <summary>Fails any open call with <see cref="Code.Stopped"/>, keeps the download, and ends once the game's files are let go.</summary>
        public Task CloseAsync()
        {
            lock (calls)
            {
                if (!isClosing) Native.patchswarm_game_stop(game);
                isClosing = true;
            }
            return closed.Task;
        }

        /// <summary>Like <see cref="CloseAsync"/>, but it waits. No event comes after either.</summary>
        public void Dispose()
        {
            CloseAsync();
            if (Thread.CurrentThread != reader) reader.Join();
        }

        Native.Handle Live => isClosing ? throw new ObjectDisposedException(nameof(Game)) : game;

        static TaskCompletionSource<T> Pending<T>() => new TaskCompletionSource<T>(TaskCreationOptions.RunContinuationsAsynchronously);

        void OnUnload(object sender, EventArgs unused) => Dispose();

        Task<GameStatus?> Begin(Func<ulong> call)
        {
            // The lock keeps the reader from seeing the call's end before its number is known.
            lock (calls) return (calls[call()] = Pending<GameStatus?>()).Task;
        }

        // Tasks end on this thread and not on the context, so that a main thread that waits for one does not deadlock.
        void ReadEvents()
        {
            Native.GameEvent next;
            while (true)
            {
                if (Native.patchswarm_game_next_event(game, WaitMs, out next) == 0) continue;
                if (next.kind == Native.GameEventKind.Closed) break;
                Take(next);
            }
            lock (calls)
            {
                isClosing = true;
                var code = next.code == Code.Ok ? Code.Stopped : next.code;
                foreach (var call in calls.Values) call.SetException(new PatchswarmException(code, Native.Read(next.message)));
            }
            game.Dispose();
            AppDomain.CurrentDomain.DomainUnload -= OnUnload;
            closed.SetResult(true);
        }

        void Take(Native.GameEvent next)
        {
            var (version, message) = (Native.Read(next.version), Native.Read(next.message));
            switch (next.kind)
            {
                case Native.GameEventKind.State:
                    var latest = state = new GameState(next.state, version, message);
                    Raise(() => StateChanged?.Invoke(latest));
                    break;
                case Native.GameEventKind.Report:
                    var report = new GameReport(message, Native.Read(next.json)!);
                    Raise(() => Reported?.Invoke(report));
                    break;
                case Native.GameEventKind.Status:
                    status = new GameStatus(next.status, version ?? "", Native.Read(next.json)!);
                    break;
                case Native.GameEventKind.NeedsToken:
                    if (context == null) Task.Run(GiveToken);
                    else Raise(() => _ = GiveToken());
                    break;
                case Native.GameEventKind.Ended:
                    lock (calls)
                    {
                        if (next.code == Code.Ok) calls[next.call].SetResult(status);
                        else calls[next.call].SetException(new PatchswarmException(next.code, message));
                        calls.Remove(next.call);
                    }
                    break;
            }
        }

        // A handler that ran after the close would touch a window that is gone.
        void Raise(Action handler)
        {
            if (isClosing) return;
            if (context == null) handler();
            else context.Post(_ => { if (!isClosing) handler(); }, null);
        }

        async Task GiveToken()
        {
            using var strings = new Native.Strings();
            IntPtr token = default, reason = default;
            try
            {
                token = strings.Lend("token", await getToken!().ConfigureAwait(false));
            }
            catch (Exception error)
            {
                reason = strings.LendLossy(error.Message);
            }
            lock (calls)
            {
                if (!isClosing) Native.patchswarm_game_set_token(game, token, reason);
            }
        }
    }
}
