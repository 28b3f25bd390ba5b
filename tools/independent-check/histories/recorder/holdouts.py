"""Players whose download is all but done when the patch is withdrawn, and who go on only afterwards."""

import asyncio
import shutil
from random import Random
from typing import TYPE_CHECKING

from . import cast, faults
from .peer import Peer
from .shell import aside

if TYPE_CHECKING:
    from .launch import Launch

WAIT_S = 20


def is_nearly_done(peer: Peer) -> bool:
    if peer.is_update or not peer.alive:
        return peer.unconfirmed or peer.saved or not peer.alive
    return bool(peer.progress) and peer.progress["verified_bytes"] >= 0.8 * peer.progress["total_bytes"]


async def bring(launch: "Launch") -> list[Peer]:
    """They download behind a cut, from mirrors that give no yes. The first is then paused, and the others are killed."""
    rng, peers = launch.stream("holdouts"), []
    manners = ["absent", "refusing", "portal"] + ["cut"] * (launch.patch.kind == "release")
    # Even a true mirror confirms no release.
    last = "true" if launch.patch.kind == "release" else "late"
    for manner in [*rng.choices(manners, k=4), last]:
        peers.append(await cast.add_player(launch, await aside(launch.place, 10, 25), rng, linger=1, only_mirror=manner))

    async def hold(peer: Peer) -> None:
        await peer.start()
        await launch.until(lambda: is_nearly_done(peer), 3 * WAIT_S)
        if peer is peers[0]:
            peer.signal("STOP")
        else:
            await peer.end()

    await launch.cut([it.place for it in peers])
    await asyncio.gather(*map(hold, peers))
    await asyncio.sleep(1)  # Or the last one's change could be put down to a yes from after the cut.
    await launch.cut([])
    return peers


async def let_go_on(launch: "Launch", peers: list[Peer]) -> None:
    """Each meets another situation in which silence could pass for a yes."""
    woken, cut_off, at_empty_origin, with_no_origin, with_mirror = peers
    rng, origins = launch.stream("after the withdrawal"), [it for it in launch.peers if it.role == "origin"]

    async def wait_for(*these: Peer) -> None:
        await launch.until(lambda: not any(it.alive for it in these), WAIT_S)

    async def stay_down(origin: Peer, rng: Random, span: float) -> None:
        await origin.end()
        await launch.until(lambda: tried.is_set() and not with_no_origin.alive, span)
        await origin.start()

    async def doze(origin: Peer, rng: Random, span: float) -> None:
        origin.signal("STOP")
        await asyncio.sleep(span)
        origin.signal("CONT")

    for old_yes in launch.patch.source.glob("release.manifest.statement") if cut_off.is_update else ():
        shutil.copy(old_yes, f"{cut_off.manifest}.statement")
    await launch.cut([cut_off.place, with_mirror.place])
    woken.signal("CONT")
    await asyncio.gather(cut_off.start(), with_mirror.start())
    await launch.until(lambda: is_nearly_done(cut_off) and (cut_off.is_update or not cut_off.alive) and not with_mirror.alive, WAIT_S)
    await asyncio.sleep(5 * cut_off.is_update)
    await launch.cut([])
    await wait_for(woken, cut_off, with_mirror)

    others = [launch.spawn(faults.strike(it, doze, rng, 3)) for it in origins[1:]]
    await faults.strike(origins[0], faults.wipe, rng, 0)
    await at_empty_origin.start()
    await asyncio.gather(wait_for(at_empty_origin), *others)

    tried = asyncio.Event()
    down = [launch.spawn(faults.strike(it, stay_down, rng, WAIT_S)) for it in origins]
    await launch.until(lambda: not any(it.alive for it in origins), WAIT_S)
    await with_no_origin.start()
    tried.set()
    await asyncio.gather(*down)
    await wait_for(with_no_origin)
    await asyncio.sleep(3)
