#nullable enable
using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Threading.Tasks;

namespace Patchswarm
{
    /// <summary>How to open a game. It needs <see cref="Url"/>, <see cref="Publisher"/> and <see cref="Path"/>.</summary>
    public sealed class GameOptions
    {
        /// <summary>The URL of a channel, such as https://cdn.example.com/skyforge/live.channel, or its file.</summary>
        public string? Url { get; set; }

        /// <summary>The game's id, as <c>init</c> printed it. Anyone can sign a release, so build this into the launcher.</summary>
        public string? Publisher { get; set; }

        /// <summary>The game's folder.</summary>
        public string? Path { get; set; }

        /// <summary>Gives the player's login token, whenever a ticket is needed. A game whose players log in needs it.</summary>
        public Func<Task<string>>? GetToken { get; set; }

        /// <summary>What the player gives to others. By default it is on, with the default caps.</summary>
        public Sharing? Sharing { get; set; }

        /// <summary>The parts to have, or just "all". By default they are those that were last chosen for the game, or else all.</summary>
        public IReadOnlyCollection<string>? Parts { get; set; }

        /// <summary>The game's <c>--product</c>. It is needed only if <see cref="Publisher"/> is a key, and not the game's id.</summary>
        public string? Product { get; set; }

        /// <summary>The player's account, so that all its installs are on one side of every rollout.</summary>
        public string? Cohort { get; set; }

        /// <summary>An IP address and a port to listen on. By default, any free port.</summary>
        public string? Listen { get; set; }

        /// <summary>The most extra disk that an update may use. By default, all that is free.</summary>
        public long? DiskMaxBytes { get; set; }

        /// <summary>Whether to ask the home router to forward a port, so that more peers can link. Ask the player first.</summary>
        public bool MapPort { get; set; }

        internal Native.GameOptions ToNative(Native.Strings strings) => new Native.GameOptions
        {
            size = (UIntPtr)Marshal.SizeOf<Native.GameOptions>(),
            url = strings.Lend(nameof(Url), Url),
            publisher = strings.Lend(nameof(Publisher), Publisher),
            path = strings.Lend(nameof(Path), Path),
            parts = strings.Lend(nameof(Parts), Parts == null ? null : Parts.Count == 0 ? "," : string.Join(",", Parts)),
            product = strings.Lend(nameof(Product), Product),
            cohort = strings.Lend(nameof(Cohort), Cohort),
            listen = strings.Lend(nameof(Listen), Listen),
            disk_max_bytes = Native.Cap(nameof(DiskMaxBytes), DiskMaxBytes),
            sharing = Sharing?.ToNative() ?? default,
            gives_tokens = Native.Flag(GetToken != null),
            map_port = Native.Flag(MapPort),
        };
    }

    /// <summary>What a player gives to others.</summary>
    public sealed class Sharing
    {
        /// <summary>Uploads nothing, even during a download, and keeps nothing.</summary>
        public static Sharing Off => new Sharing { Enabled = false };

        /// <summary>Whether to give anything.</summary>
        public bool Enabled { get; set; } = true;

        /// <summary>The most disk to keep for sharing. By default, a tenth of the game's size.</summary>
        public long? DiskBytes { get; set; }

        /// <summary>The most to upload for each release. By default the game's size, and at least 1 GB.</summary>
        public long? UploadBytes { get; set; }

        /// <summary>The highest rate of upload, from 32,000. By default, what the line has to spare.</summary>
        public long? UpBitsPerSecond { get; set; }

        internal Native.Sharing ToNative() => new Native.Sharing
        {
            disk_bytes = Native.Cap(nameof(DiskBytes), DiskBytes),
            upload_bytes = Native.Cap(nameof(UploadBytes), UploadBytes),
            up_bits_per_s = Native.Cap(nameof(UpBitsPerSecond), UpBitsPerSecond),
            off = Native.Flag(!Enabled),
        };
    }
}
