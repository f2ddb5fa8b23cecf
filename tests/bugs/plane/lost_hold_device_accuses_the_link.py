"""V308. The frames that a deleted hold device had are told as the first link's `drop`.

Promise: ChainWitness's own losses never read as tampering. The manual admits the loss, but not the finding.

A slow chain has `max_delay = "20ms"`. Whenever a datagram is held, the tagger's hold devices are deleted, as by a
network manager that clears away what it does not know. With --control another interface is deleted in their place.
"""

import os
import socket
import subprocess
import time
from pathlib import Path

from harness import (CONTROL, CPUS, SERVER, Cluster, Job, chain, enter, findings, listen, main, network, paced, tally,
                     warnings)


def traffic():
    """Returns how many datagrams it sent, and how many came."""
    deleter = subprocess.Popen(["ip", "-force", "-batch", "-"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL,
                               text=True, bufsize=1)
    enter("server")
    sink = listen(("", 5000), 256)
    sink.setblocking(False)
    enter("client")
    line, got, deleted_at = socket.socket(type=socket.SOCK_DGRAM), set(), time.time()

    def receive():
        try:
            while True:
                got.add(int(sink.recv(100)))
        except BlockingIOError:
            pass

    os.sched_setaffinity(0, CPUS[-1:])
    for serial in paced(100, 30):
        line.sendto(b"%d" % serial, (SERVER, 5000))
        receive()
        if serial not in got and time.time() > deleted_at + 3:
            deleted_at = time.time()
            names = sorted(path.name for path in Path("/sys/class/net").glob("cwhold*"))
            deleter.stdin.write("link add spare type veth\nlink del spare\n" if CONTROL
                                else "".join(f"link del {name}\n" for name in names))
    time.sleep(1)
    receive()
    return serial + 1, len(got)


def test():
    network()
    cluster = Cluster(chain(more='max_delay = "20ms"'))
    sent, got = Job(None, traffic).result()
    verdicts = cluster.verdicts(wait=6)
    return bool(findings(verdicts)), (
        f"{sent - got} of {sent} datagrams were lost; findings {findings(verdicts)}, verdicts {tally(verdicts)}, "
        f"the tagger's warnings {warnings(cluster)[:1]}")


main(test)
