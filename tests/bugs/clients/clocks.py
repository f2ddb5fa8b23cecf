"""Running the harness's nodes on wrong wall clocks."""

import os

from testbed.clocks import faked, following, step  # noqa: F401


def under(clock, job):
    os.environ.update(clock)
    try:
        return job()
    finally:
        for name in clock:
            del os.environ[name]


def set_clock(cluster, seconds):
    """Steps the clock of the nodes that `restart_on_clock` has started, within a second."""
    step(cluster.path("clock"), seconds)


def restart_on_clock(cluster, nodes, seconds):
    set_clock(cluster, seconds)
    for node in nodes:
        cluster.kill(node)
    clock = following(cluster.path("clock"))
    for node in nodes:
        under(clock, lambda: cluster.start(node))
    cluster.wait_healthy()
