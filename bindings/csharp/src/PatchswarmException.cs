#nullable enable
using System;

namespace Patchswarm
{
    /// <summary>A failure. Its message says what has happened, and what to do.</summary>
    public sealed class PatchswarmException : Exception
    {
        internal PatchswarmException(Code code, string? message) : base(message) => Code = code;

        /// <summary>The kind of failure.</summary>
        public Code Code { get; }
    }

    /// <summary>How something has ended. These are also the program's exit codes.</summary>
    public enum Code
    {
        /// <summary>Done.</summary>
        Ok = 0,
        /// <summary>A file could not be read or written, or the system refused something.</summary>
        System = 1,
        /// <summary>An option is wrong, or what it names cannot be published.</summary>
        Usage = 2,
        /// <summary>The manifest is damaged or not the pinned publisher's, or the release does not suit the game.</summary>
        Manifest = 3,
        /// <summary>A key, an identity or a ticket is missing, damaged or the wrong one.</summary>
        Credentials = 4,
        /// <summary>A file does not match the manifest, or is in the way and was left alone.</summary>
        Conflict = 5,
        /// <summary>Another peer is using the same folder, or a program has a file open that must change.</summary>
        InUse = 6,
        /// <summary>An address cannot be listened on, or a manifest's URL cannot be fetched.</summary>
        Network = 7,
        /// <summary>The disk is full. What was downloaded is kept.</summary>
        NoSpace = 8,
        /// <summary>It was stopped or cancelled before it had saved.</summary>
        Stopped = 9,
        /// <summary>A proof convicts nobody.</summary>
        BadProof = 10,
        /// <summary>The publisher has withdrawn the patch. Nothing was deleted.</summary>
        Withdrawn = 11,
        /// <summary>A bug in patchswarm. Restart the launcher.</summary>
        Bug = 12,
        /// <summary>The channel has expired, or the command got no yes. The download is kept, and the game is unchanged.</summary>
        Unconfirmed = 13,
        /// <summary>The new version can be played, but its later parts were given no yes. Their download is kept.</summary>
        PartsUnconfirmed = 14,
    }
}
