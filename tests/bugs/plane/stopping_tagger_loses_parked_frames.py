"""Q4: a tagger that is stopped gives its parking queue 2 s, which a busy connection never leaves, and then loses what
is in it.

One UDP connection sends 40,000 datagrams a second from each of three CPUs. The tagger is stopped with SIGTERM and
started again, five times (with `--reload`, it is reloaded). Every datagram must arrive. In the control the tagger is
left alone, and with `--kill` it gets SIGKILL.
"""

import fcntl
import os
import re
import signal
import socket
import sys
import time

from harness import CONTROL, CPUS, SERVER, Cluster, Job, chain, main, network, option, paced, sh

ROUNDS, EVERY = 5, 6


def flood(cpu):
    os.sched_setaffinity(0, [cpu])
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    line.setsockopt(socket.SOL_SOCKET, 32,
                    64 << 20)  # SO_SNDBUFFORCE. Parked frames must not stop it, as they stop no remote sender.
    line.bind(("", 4444))
    for turn in paced(option("rate", 40000) / 100, ROUNDS * EVERY + 3):
        for n in range(100):
            line.sendto(b"%d %d %d" % (cpu, turn, n), (SERVER, 9))
    return 100 * (turn + 1)


def test():
    assert len(CPUS) >= 4, "it needs four cores"
    network()
    sh("nft 'table ip sink { chain in { type filter hook prerouting priority raw; udp dport 9 counter drop; }; }'",
       "server")
    cluster = Cluster(chain(more=f'max_delay = "{option("max-delay", "3ms")}"'))
    jobs, took = [Job("client", flood, cpu) for cpu in CPUS[: option("senders", 3)]], []
    for _ in paced(1 / EVERY, 0 if CONTROL else ROUNDS * EVERY):
        time.sleep(3)
        old, asked = cluster.processes["tagger"], time.time()
        old.send_signal(signal.SIGUSR2 if "--reload" in sys.argv else signal.SIGKILL if "--kill" in sys.argv
                        else signal.SIGTERM)
        with open("data/state/tagger/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        if "--reload" not in sys.argv:
            old.wait(30)
        cluster.start("tagger")
        old.wait(30)
        took.append(round(time.time() - asked, 1))
    sent = sum(job.result() for job in jobs)
    time.sleep(1)
    lost = sent - int(re.search(r"packets (\d+)", sh("nft list ruleset", "server"))[1])
    held = cluster.metric("tagger", "tap_delayed_total")
    return lost != 0, (
        f"{lost} of {sent} datagrams were lost; the old processes ended after {took} s; the last one held {held}")


main(test)
