// What the example does not do. scripts/test-bindings runs it against a real server: GameTests URL PUBLISHER TOKEN

using System;
using System.Collections.Concurrent;
using System.IO;
using System.Threading;
using System.Threading.Tasks;
using Patchswarm;

/// <summary>Runs what is posted on one thread, as Unity and window toolkits do.</summary>
sealed class MainThread : SynchronizationContext
{
    readonly BlockingCollection<Action> posted = new BlockingCollection<Action>();

    public override void Post(SendOrPostCallback callback, object state) => posted.Add(() => callback(state));

    public static void Run(Func<Task> test)
    {
        var context = new MainThread();
        SetSynchronizationContext(context);
        var running = test();
        running.ContinueWith(_ => context.posted.Add(() => { }), TaskScheduler.Default);
        while (!running.IsCompleted) context.posted.Take()();
        running.GetAwaiter().GetResult();
    }
}

static class GameTests
{
    static string[] given;

    static void Main(string[] args)
    {
        given = args;
        if (args.Length > 3)
        {
            LeaveAnUpdateRunning();
            return;
        }
        MainThread.Run(BadInputIsRefusedByName);
        MainThread.Run(ALoginMayFailOrNeverAnswer);
        if (Type.GetType("Mono.Runtime") != null) UnloadScriptsAsUnitysEditorDoes();
        MainThread.Run(EverythingComesOnTheMainThread);
        MainThread.Run(TheMainThreadMayWaitForATask);
    }

    static GameOptions Usual(Action<GameOptions> change = null)
    {
        var options = new GameOptions { Url = given[0], Publisher = given[1], Path = "tested", Listen = "127.0.0.1:0" };
        options.GetToken = () => Task.FromResult(given[2]);
        change?.Invoke(options);
        return options;
    }

    static void Assert(bool holds, string otherwise)
    {
        if (!holds) throw new Exception(otherwise);
    }

    static T Throws<T>(Action action, string words) where T : Exception
    {
        try
        {
            action();
        }
        catch (T error) when (error.Message.Contains(words))
        {
            return error;
        }
        throw new Exception($"nothing was thrown about {words}");
    }

    static async Task Fails(Task call, Code code, string words = "")
    {
        await Task.WhenAny(call);
        Assert(Throws<PatchswarmException>(call.GetAwaiter().GetResult, words).Code == code, $"the code is not {code}");
    }

    static Task Reach(Game game, Activity wanted)
    {
        var reached = new TaskCompletionSource<bool>(TaskCreationOptions.RunContinuationsAsynchronously);
        game.StateChanged += it => _ = it.State == wanted && reached.TrySetResult(true);
        return reached.Task;
    }

    static async Task BadInputIsRefusedByName()
    {
        Throws<ArgumentNullException>(() => Game.Open(null), "options");
        Throws<PatchswarmException>(() => Game.Open(Usual(it => it.Publisher = null)), "`publisher` is missing");
        Throws<PatchswarmException>(() => Game.Open(Usual(it => it.Listen = "zoë")), "`listen`");
        Throws<ArgumentException>(() => Game.Open(Usual(it => it.Path = "a\0b")), "Path");
        Throws<ArgumentOutOfRangeException>(() => Game.Open(Usual(it => it.DiskMaxBytes = -1)), "DiskMaxBytes");
        var game = Game.Open(Usual());
        Throws<PatchswarmException>(() => game.SetChannel("zoë x"), "zoë x");
        Throws<PatchswarmException>(() => game.SetDownloadLimit(0), "bit");
        Throws<PatchswarmException>(() => game.Share(new Sharing { UpBitsPerSecond = 5 }), "bit");
        await game.CloseAsync();
        game.Dispose();
        Throws<ObjectDisposedException>(game.Pause, "Game");
    }

    static async Task ALoginMayFailOrNeverAnswer()
    {
        using (var game = Game.Open(Usual(it => it.GetToken = () => throw new IOException("signed out"))))
        {
            await Fails(game.UpdateAsync(), Code.Credentials, "signed out");
            Assert(game.State.State == Activity.Failed && game.State.Message.Contains("signed out"), "the state does not say why");
        }
        Game stuck = null;
        stuck = Game.Open(Usual(it => it.GetToken = () =>
        {
            stuck.Dispose();
            return new TaskCompletionSource<string>().Task;
        }));
        await Fails(stuck.UpdateAsync(), Code.Stopped);
    }

    // The next test would be refused the folder if this game ran on.
    static void UnloadScriptsAsUnitysEditorDoes()
    {
#if !NETCOREAPP
        var scripts = AppDomain.CreateDomain("scripts");
        scripts.ExecuteAssembly(typeof(GameTests).Assembly.Location, new[] { given[0], given[1], given[2], "within" });
        AppDomain.Unload(scripts);
#endif
    }

    static void LeaveAnUpdateRunning() => MainThread.Run(() =>
    {
        var game = Game.Open(Usual());
        game.SetDownloadLimit(32_000);
        game.UpdateAsync();
        return Reach(game, Activity.Downloading);
    });

    static async Task EverythingComesOnTheMainThread()
    {
        var (main, strays, logins, reports) = (Thread.CurrentThread, 0, 0, "");
        void Note() => strays += Thread.CurrentThread == main ? 0 : 1;
        // A folder with no ticket.
        using (var fresh = Game.Open(Usual(it => (it.Path, it.GetToken) = ("fresh", () => { Note(); logins++; throw new IOException(); }))))
        {
            await Fails(fresh.UpdateAsync(), Code.Credentials);
        }
        using var game = Game.Open(Usual());
        GameState drawn = null;
        game.StateChanged += it => { Note(); drawn = it; };
        game.Reported += it => { Note(); reports += it.Json; };

        var status = await game.CheckAsync();
        Assert(status.LatestVersion == "1.0" && !status.UpToDate && status.DownloadBytes > 0, status.Json);
        game.SetDownloadLimit(32_000);
        var cancelled = game.UpdateAsync();
        await Reach(game, Activity.Downloading);
        game.Cancel();
        await Fails(cancelled, Code.Stopped);
        game.SetDownloadLimit(null);
        await Task.WhenAll(game.UpdateAsync(), game.RepairAsync());
        await Task.Yield();
        Assert(drawn.Playable && drawn.Fraction == 1 && drawn.Version == "1.0" && !drawn.Outdated, "the last state is wrong");
        Assert(strays == 0 && logins > 0 && reports.Contains("\"saved\""), $"{strays} strays, {logins} logins, and {reports}");
    }

    static Task TheMainThreadMayWaitForATask()
    {
        using var game = Game.Open(Usual());
        game.StateChanged += _ => throw new Exception("an event has come after the close");
        Assert(game.CheckAsync().Result.UpToDate, "the game is not up to date");
        game.Dispose();
        return Task.Delay(100);
    }
}
