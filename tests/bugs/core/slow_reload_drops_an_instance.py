"""N7551: a chain went on without an instance whose reload took over a second, so deeds of that time got no finding.

The exit has two instances, and one is reloaded twice while the link to it drops 20 packets a second. Its next process
starts 3 s late. With `--slow-lock` it starts at once, but its word that it has attached takes 3 s, as when Linux's lock
is busy. Every drop must be told, and nothing be of unknown contents. In the control nothing is slow.
"""

import fcntl
import os
import select
import signal
import socket
import sys
import time

from harness import Cluster, count, main, outcomes, two_exits
from testbed.frames import udp
from testbed.script import CONTROL, paced, thread

DELAY = 0 if CONTROL else 3
DROPS = 280


def relay(listener, path):
    """Passes on all that a tap's two processes say. The new one says two things, and the second is held."""
    with listener, listener.accept()[0] as new, socket.socket(socket.AF_UNIX) as old:
        old.connect(path)
        delays = iter((0, DELAY))
        while True:
            source = select.select([new, old], [], [])[0][0]
            data, descriptors, _, _ = socket.recv_fds(source, 1 << 16, 1)
            if not data:
                return
            time.sleep(next(delays) if source is new else 0)
            socket.send_fds(old if source is new else new, [data], descriptors)
            list(map(os.close, descriptors))


def reload(cluster, node):
    state, leaving = f"{cluster.root}/chainwitness-data/state/{node}", cluster.processes[node]
    leaving.send_signal(signal.SIGUSR2)
    with open(f"{state}/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
    if "--slow-lock" in sys.argv:
        os.rename(f"{state}/handover", f"{state}/former")
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(f"{state}/handover")
        listener.listen()
        thread(relay, listener, f"{state}/former")
    else:
        time.sleep(DELAY)
    cluster.start(node)
    leaving.wait(60)


def job():
    settings, second_exit = two_exits()
    with Cluster(settings, nodes=second_exit) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 500 50 0")
        reloads = thread(lambda: [(cluster.until(moment), reload(cluster, "exit")) for moment in (2, 9)])
        for n in paced(20, DROPS / 20):
            cluster.play(("0 1 2 3 4", udp(20000 + n, os.urandom(20), ident=n)))
        reloads.join()
        cluster.end_traffic()
        time.sleep(4)
        rows, kept = cluster.verdicts("a"), cluster.log("exit").count("goes on with the logs of 1 ")
        is_blind = any(row.get("contents") == "unknown" and row["last"] > 0 for row in rows)
        is_right = count(rows) == DROPS and kept == 2 and not is_blind
        return not is_right, f"{count(rows)} of {DROPS} drops were told; {kept} reloads kept the log; {outcomes(rows)}"


main(job)
