#nullable enable
namespace Patchswarm
{
    /// <summary>What a game is doing.</summary>
    public enum Activity
    {
        /// <summary>Nothing.</summary>
        Idle = 0,
        /// <summary>Reading the channel, or the game's files.</summary>
        Checking = 1,
        /// <summary>Fetching blocks.</summary>
        Downloading = 2,
        /// <summary>Making the new files, and moving them into place.</summary>
        Installing = 3,
        /// <summary>The update goes on by itself once what the message names has happened.</summary>
        Waiting = 4,
        /// <summary>Until <see cref="Game.Resume"/>.</summary>
        Paused = 5,
        /// <summary>The game is verified and synced.</summary>
        Ready = 6,
        /// <summary>Serving other players.</summary>
        Sharing = 7,
        /// <summary>The last update has failed, and the message says why.</summary>
        Failed = 8,
    }

    /// <summary>All that a launcher draws.</summary>
    public sealed class GameState
    {
        readonly Native.State state;

        internal GameState(Native.State state, string? version, string? message) =>
            (this.state, Version, Message) = (state, version, message);

        /// <summary>What the game is doing.</summary>
        public Activity State => state.activity;

        /// <summary>From 0 to 1, for the whole update. It never falls within one, and is 1 only once the game is ready.</summary>
        public double Fraction => state.fraction;

        /// <summary>Until the game is ready, if anybody can say.</summary>
        public long? SecondsLeft => state.seconds_left < 0 ? (long?)null : state.seconds_left;

        /// <summary>The rate of download or, while sharing, of upload.</summary>
        public long BytesPerSecond => (long)state.bytes_per_s;

        /// <summary>Whether the game on the disk may be started now.</summary>
        public bool Playable => state.playable != 0;

        /// <summary>Whether the channel is known to give another release, or to have withdrawn this one.</summary>
        public bool Outdated => state.outdated != 0;

        /// <summary>The version that is being installed, or else the installed one.</summary>
        public string? Version { get; }

        /// <summary>Why the game waits, has failed, uses the CDN or does not share.</summary>
        public string? Message { get; }
    }

    /// <summary>What an update would take.</summary>
    public sealed class GameStatus
    {
        readonly Native.Status status;

        internal GameStatus(Native.Status status, string version, string json) =>
            (this.status, LatestVersion, Json) = (status, version, json);

        /// <summary>The version that the channel gives.</summary>
        public string LatestVersion { get; }

        /// <summary>What an update has yet to fetch.</summary>
        public long DownloadBytes => (long)status.download_bytes;

        /// <summary>The disk that it needs, besides what is taken now.</summary>
        public long DiskBytes => (long)status.disk_bytes;

        /// <summary>Whether there is nothing to do.</summary>
        public bool UpToDate => status.up_to_date != 0;

        /// <summary>Whether a server has just confirmed this. Otherwise it may rest on a stale copy.</summary>
        public bool Confirmed => status.confirmed != 0;

        /// <summary>The whole answer, with the release's parts, as <c>patchswarm status --json</c> prints it.</summary>
        public string Json { get; }
    }

    /// <summary>Any other event of an update.</summary>
    public sealed class GameReport
    {
        internal GameReport(string? message, string json) => (Message, Json) = (message, json);

        /// <summary>Words for the player, such as where a file was set aside. Most reports have none.</summary>
        public string? Message { get; }

        /// <summary>The event, as <c>patchswarm update --json</c> prints it.</summary>
        public string Json { get; }
    }
}
