"""Wrong wall clocks for the programs, by libfaketime."""

import glob
import os


def faked(**settings):
    """The environment for a process whose wall clock follows those settings of libfaketime."""
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": f"{library}:libc.so.6:libstdc++.so.6",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        **settings,
    }


def under(clock, job):
    os.environ.update(clock)
    try:
        return job()
    finally:
        for name in clock:
            del os.environ[name]


def set_clock(cluster, seconds):
    """Steps the clock of the nodes that `restart_on_clock` has started, within a second."""
    with open(cluster.path("clock.new"), "w") as file:
        file.write(f"{seconds:+d}\n")
    os.rename(file.name, cluster.path("clock"))


def restart_on_clock(cluster, nodes, seconds):
    set_clock(cluster, seconds)
    for node in nodes:
        cluster.kill(node)
    clock = faked(FAKETIME_TIMESTAMP_FILE=cluster.path("clock"), FAKETIME_CACHE_DURATION="1")
    for node in nodes:
        under(clock, lambda: cluster.start(node))
    cluster.wait_healthy()
