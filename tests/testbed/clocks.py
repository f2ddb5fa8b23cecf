"""Wrong wall clocks for the programs, by libfaketime."""

import glob
import os


def faked(**settings):
    """The environment for a process whose wall clock follows those settings of libfaketime."""
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    # libfaketime hangs at start with jemalloc, so the system's allocator goes first.
    return {
        "LD_PRELOAD": f"{library}:libc.so.6:libstdc++.so.6",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        **settings,
    }


def following(path, seconds=None):
    """The same for a clock that `step` moves, within a second."""
    if seconds is not None or not os.path.exists(path):
        step(path, seconds or 0)
    return faked(FAKETIME_TIMESTAMP_FILE=str(path), FAKETIME_CACHE_DURATION="1")


def step(path, seconds):
    with open(f"{path}.new", "w") as out:
        out.write(f"{seconds:+d}\n")
    os.rename(out.name, path)
