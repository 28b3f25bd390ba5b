#nullable enable
#pragma warning disable CS0649 // The library writes an event's fields.
using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;
using Microsoft.Win32.SafeHandles;

namespace Patchswarm
{
    /// <summary>
    /// patchswarm.h, which describes each field and function. The library never calls back, and every struct is
    /// blittable, so an ahead-of-time compiler such as IL2CPP has no delegate or marshaller to make.
    /// </summary>
    internal static class Native
    {
        const string Library = "patchswarm_c";

        internal enum GameEventKind { Report, State, Ended, Status, NeedsToken, Closed }

        // C's bool is one byte.
        [StructLayout(LayoutKind.Sequential)]
        internal struct Sharing
        {
            public ulong disk_bytes, upload_bytes, up_bits_per_s;
            public byte off;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct GameOptions
        {
            public UIntPtr size;
            public IntPtr url, publisher, path, parts, product, cohort, listen;
            public ulong disk_max_bytes;
            public Sharing sharing;
            public byte gives_tokens, map_port;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct State
        {
            public double fraction;
            public long seconds_left;
            public ulong bytes_per_s;
            public Activity activity;
            public byte playable, outdated;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Status
        {
            public ulong download_bytes, disk_bytes;
            public byte up_to_date, confirmed;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct GameEvent
        {
            public GameEventKind kind;
            public Code code;
            public ulong call;
            public State state;
            public Status status;
            public IntPtr version, message, json;
        }

        /// <summary>Keeps a game from being freed while another thread is calling it.</summary>
        internal sealed class Handle : SafeHandleZeroOrMinusOneIsInvalid
        {
            internal Handle(IntPtr game) : base(true) => SetHandle(game);

            protected override bool ReleaseHandle()
            {
                patchswarm_game_free(handle);
                return true;
            }
        }

        /// <summary>Owns the strings that are lent to C.</summary>
        internal sealed class Strings : IDisposable
        {
            static readonly Encoding Strict = new UTF8Encoding(false, true);
            readonly List<GCHandle> pins = new List<GCHandle>();

            internal IntPtr Lend(string name, string? text)
            {
                if (text == null) return IntPtr.Zero;
                if (text.IndexOf('\0') >= 0) throw new ArgumentException("It has a zero character in it.", name);
                return Pin(Strict.GetBytes(text + "\0"));
            }

            /// <summary>For a message, which must get through whatever it holds.</summary>
            internal IntPtr LendLossy(string text) => Pin(Encoding.UTF8.GetBytes(text + "\0"));

            IntPtr Pin(byte[] bytes)
            {
                var pin = GCHandle.Alloc(bytes, GCHandleType.Pinned);
                pins.Add(pin);
                return pin.AddrOfPinnedObject();
            }

            public void Dispose() => pins.ForEach(pin => pin.Free());
        }

        /// <summary>Null for an empty string.</summary>
        internal static string? Read(IntPtr text)
        {
            var length = 0;
            while (Marshal.ReadByte(text, length) != 0) length++;
            var bytes = new byte[length];
            Marshal.Copy(text, bytes, 0, length);
            return length == 0 ? null : Encoding.UTF8.GetString(bytes);
        }

        internal static void Check(Code code)
        {
            if (code != Code.Ok) throw new PatchswarmException(code, Read(patchswarm_last_error()));
        }

        internal static byte Flag(bool value) => value ? (byte)1 : (byte)0;

        /// <summary>C reads 0 as its default, and not as a cap of nothing.</summary>
        internal static ulong Cap(string name, long? value)
        {
            if (value < 0) throw new ArgumentOutOfRangeException(name, value, "It cannot be negative.");
            return value == null ? 0 : (ulong)Math.Max(value.Value, 1);
        }

        [DllImport(Library)] internal static extern Code patchswarm_open(ref GameOptions options, out IntPtr game);
        [DllImport(Library)] internal static extern ulong patchswarm_game_update(Handle game);
        [DllImport(Library)] internal static extern ulong patchswarm_game_repair(Handle game);
        [DllImport(Library)] internal static extern ulong patchswarm_game_check(Handle game);
        [DllImport(Library)] internal static extern void patchswarm_game_pause(Handle game);
        [DllImport(Library)] internal static extern void patchswarm_game_resume(Handle game);
        [DllImport(Library)] internal static extern void patchswarm_game_cancel(Handle game);
        [DllImport(Library)] internal static extern Code patchswarm_game_share(Handle game, ref Sharing sharing);
        [DllImport(Library)] internal static extern Code patchswarm_game_set_channel(Handle game, IntPtr channel);
        [DllImport(Library)] internal static extern void patchswarm_game_set_playing(Handle game, byte playing);
        [DllImport(Library)] internal static extern Code patchswarm_game_set_download_limit(Handle game, ulong bits_per_s);
        [DllImport(Library)] internal static extern void patchswarm_game_set_token(Handle game, IntPtr token, IntPtr reason);
        [DllImport(Library)] internal static extern byte patchswarm_game_next_event(Handle game, uint timeout_ms, out GameEvent next);
        [DllImport(Library)] internal static extern void patchswarm_game_stop(Handle game);
        [DllImport(Library)] static extern void patchswarm_game_free(IntPtr game);
        [DllImport(Library)] static extern IntPtr patchswarm_last_error();
    }
}
