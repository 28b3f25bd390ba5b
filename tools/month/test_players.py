"""Tests of the scenes' own tools. scripts/test-month runs them."""

import os
import shutil
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from players import files_in


class FilesIn(unittest.TestCase):
    def test_a_launcher_may_delete_its_download_while_the_game_is_read(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        objects = folder / ".patchswarm/download/objects/07"
        for path in [objects / "object", folder / "bin/game", folder / "rules.txt"]:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(b"x")
        scandir = os.scandir

        def deleting_just_before(path):
            if path in (objects, str(objects)):
                shutil.rmtree(objects)
            return scandir(path)

        with mock.patch("os.scandir", deleting_just_before):
            self.assertEqual(files_in(folder), {"bin/game": b"x", "rules.txt": b"x"})
