"""Plays one scene of a studio that runs `patchswarm serve`. scripts/test-service gives each its own namespaces."""

import sys
import time

import bans
import compose
import crowds
import first_day
import fleet
import history
import hosted_month
import launchers
import outage
import service_faults
import tutorial
import waits
from processes import workplace
from world import World

ALONE = {"compose": compose.play, "tutorial": tutorial.play, "history": history.play} | service_faults.SCENES | crowds.SCENES
IN_A_WORLD = {"first_day": first_day.play, "month": hosted_month.play, "bans": bans.play, "waits": waits.play, "fleet": fleet.play}
IN_A_WORLD |= {"outage": outage.play} | launchers.SCENES


def main() -> None:
    programs, scene = sys.argv[1:]
    began = time.monotonic()
    with workplace(programs, scene):
        if scene in ALONE:
            ALONE[scene]()
        else:
            IN_A_WORLD[scene](World())
    print(f"{time.monotonic() - began:5.0f} s  ok  {scene}", flush=True)


if __name__ == "__main__":
    main()
