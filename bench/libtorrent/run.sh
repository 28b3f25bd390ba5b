#!/bin/sh
# Runs a scenario on libtorrent and on patchswarm by turns, after installing and building what
# that needs. `--help` lists the options, and `--runs 0` only sets up. See README.md.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
. "$here/set-up.sh"
case " $* " in *" --programs"* | *" --help "*) ;; *) build ;; esac
exec "$here/.venv/bin/python" "$here/compare.py" "$@"
