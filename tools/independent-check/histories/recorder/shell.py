"""Commands of the system."""

import asyncio
import subprocess


def sh(script):
    subprocess.run(f"set -e; {script}", shell=True, check=True)


async def aside(work, *arguments):
    """Does slow work on another thread, so that the peers' answers are still noted when they come."""
    return await asyncio.to_thread(work, *arguments)
