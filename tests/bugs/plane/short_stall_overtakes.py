"""V304, a path to N7602. A stall of a quarter of a second reorders a connection, with a few hundred packets parked.

Promise: a connection overtakes its held frames only after a second, or 16,384 packets (holding.md, Limits).

One socket sends 4,000 datagrams a second. When one of them is held, its CPU stands still for 0.25 s (--stall), and the
sender goes on from another CPU. As the stall begins, one guest's veth is made and another's deleted. They are not the
chain's. With --control no interface changes. With --short none does either, but an idle interface has a short shaper,
and the stall is 0.06 s.
"""

import os
import socket
import struct
import subprocess
import sys
import time

from harness import (CONTROL, CPUS, SERVER, Cluster, Flow, Job, chain, enter, listen, main, make_staller, network,
                     option,
                     paced, sh, warnings)

SHORT = "--short" in sys.argv
STALL, RATE, ROUNDS = option("stall", 0.06 if SHORT else 0.25), option("rate", 4000), option("rounds", 4)
FIRST, SECOND, OTHERS = CPUS[0], CPUS[1], CPUS[2:]


def traffic(stall):
    """Returns, for each stall, how many later datagrams came before the held one."""
    deleter = subprocess.Popen(["ip", "-batch", "-"], stdin=subprocess.PIPE, text=True, bufsize=1)
    os.sched_setaffinity(deleter.pid, OTHERS)
    enter("server")
    sink = listen(("", 5000), 256)
    sink.setblocking(False)
    enter("client")
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_SOCKET, 32,
                    16 << 20)  # SO_SNDBUFFORCE. Parked frames must not stop it, as they stop no remote one.
    line.connect((SERVER, 5000))

    def send(serial):
        line.send(struct.pack("!I", serial) + bytes(1196))

    def received():
        got = []
        try:
            while True:
                got.append(struct.unpack("!I", sink.recv(2000)[:4])[0])
        except BlockingIOError:
            return got

    passed, lost, end = [], 0, time.time() + 100
    while len(passed) < ROUNDS and time.time() < end and not any(passed):
        wake, waker = os.pipe()
        if (child := os.fork()) == 0:  # The same sender, once it has moved.
            os.sched_setaffinity(0, [SECOND])
            if os.read(wake, 1) == b"1":
                if not CONTROL and not SHORT:
                    deleter.stdin.write(f"link add new{len(passed)} type veth\nlink del other{len(passed)}\n")
                for serial in paced(RATE, STALL + 0.05):
                    send(1 + serial)
            os._exit(0)
        os.sched_setaffinity(0, [FIRST])
        for turn in paced(RATE / 4, 30):
            received()
            send(0)
            if is_held := not received() and turn > RATE / 4:
                break
        os.write(waker, b"1" if is_held else b"0")
        if is_held:
            stall(STALL)
        os.waitpid(child, 0)
        time.sleep(0.1)
        got = received()
        if is_held:
            passed.append(len(got) - got[::-1].index(0) - got.count(0))
            lost += int(RATE * (STALL + 0.05)) - len(got) + got.count(0)
    for _ in paced(1000, 1):  # The tagger warns only as it sees more frames.
        send(0)
    return passed, lost


def test():
    assert len(CPUS) >= 3, "it needs three cores"
    network()
    for number in range(ROUNDS):
        sh(f"ip link add name other{number} up type veth")
    if SHORT and not CONTROL:
        sh("tc qdisc add dev other0 root tbf rate 10mbit burst 1600 limit 1600")
    stall = make_staller()
    os.sched_setaffinity(0, OTHERS)  # No node's process stalls.
    cluster = Cluster(chain(option("at", "in:rx")))
    Flow(3, 4000, move=3).result()  # The tagger makes its spare parking queue now, and not during a stall.
    passed, lost = Job(None, traffic, stall).result()
    assert passed, "nothing was held"
    return any(passed) or lost > 0, (
        f"in stalls of {STALL} s, so many later datagrams passed the held one: {passed}; {lost} were lost; "
        f"the tagger's warnings: {warnings(cluster)}")


main(test)
