// A launcher: launcher URL PUBLISHER FOLDER LOGIN_URL ACCOUNT
// A real one has the URLs and the publisher built in, and buttons in place of the keyboard.

using System;
using System.Globalization;
using System.Net.Http;
using System.Threading.Tasks;
using Patchswarm;

static class Launcher
{
    static void Main(string[] args)
    {
        var options = new GameOptions { Url = args[0], Publisher = args[1], Path = args[2], GetToken = () => LogIn(args[3], args[4]) };
        using var game = Game.Open(options);
        game.StateChanged += it =>
            Console.WriteLine($"{it.State} {100 * it.Fraction:F2}% {(it.SecondsLeft is long left ? $"{left} s left" : "")} {it.Message}");
        while (Console.ReadLine() is string line) _ = Obey(game, line.Trim().Split(' '));
    }

    // Your own login goes here. patchswarm trades its token for a ticket.
    static async Task<string> LogIn(string url, string account)
    {
        using var web = new HttpClient();
        using var reply = await web.PostAsync(url, new StringContent(account));
        return await reply.EnsureSuccessStatusCode().Content.ReadAsStringAsync();
    }

    static async Task Obey(Game game, string[] words)
    {
        var (order, value) = (words[0], words.Length > 1 ? words[1] : null);
        try
        {
            if (order == "channel") game.SetChannel(value);
            if (order == "update" || order == "channel")
            {
                await game.UpdateAsync();
                Console.WriteLine($"play {game.State.Version}");
            }
            else if (order == "pause") game.Pause();
            else if (order == "resume") game.Resume();
            else if (order == "cancel") game.Cancel();
            else if (order == "limit") game.SetDownloadLimit(value == null ? (long?)null : Mega(value));
            else if (order == "share") game.Share(value == "off" ? Sharing.Off : new Sharing { DiskBytes = Mega(value) });
            else Console.WriteLine("type update, pause, resume, cancel, limit [MBIT], share MB, share off or channel NAME");
        }
        catch (Exception error)
        {
            Console.WriteLine($"error {(int?)(error as PatchswarmException)?.Code}: {error.Message}");
        }
    }

    static long Mega(string number) => (long)(1e6 * double.Parse(number, CultureInfo.InvariantCulture));
}
