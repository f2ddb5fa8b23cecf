"""A query passes a dead kernel tagger onto a slow first link. The new tagger logs its retry, which the link drops.
The first one then arrives in the retry's place. The retry's block must be neither clean nor intact, and later ones
must be. With --control the two differ in a byte."""

# Fixed: N970

import collections
import select
import socket
import time
from datetime import datetime

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tcp_frame, trickle

DELAY = 1.5
FIRST = tcp_frame(4000, 1, b"query", 7)
RETRY = tcp_frame(4000, 1, b"quest" if CONTROL else b"query", 7)


def packet_socket(device, protocol=0):
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
    line.bind((device, protocol))
    return line


def slow_link():
    near, far, queue, queries = packet_socket("in", 0x0800), packet_socket("fw-in"), collections.deque(), 0
    while True:
        if select.select([near], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
            frame = near.recv(2000)
            queries += frame in (FIRST, RETRY)
            if frame != RETRY or queries == 1:
                queue.append((time.monotonic() + DELAY, frame))
        while queue and queue[0][0] <= time.monotonic():
            far.send(queue.popleft()[1])


def send(frame):
    line, before = packet_socket("eth0"), time.time()
    line.send(frame)
    return before, time.time()


def test():
    network()
    sh("ip link set dev in nomaster; ip link set dev fw-in nomaster")
    sh("ethtool -K eth0 tx off", "client")
    cluster = Cluster(chain())
    Job(None, slow_link)
    jobs = [Job("server", sink, 5000, 4), Job("client", trickle, 9, 100)]
    time.sleep(2)
    cluster.nodes["tagger"].kill()
    cluster.nodes["tagger"].wait()
    time.sleep(1)
    Job("client", send, FIRST).result()
    cluster.start("tagger")
    deadline = time.time() + 4
    while not cluster.metric("tagger", "tap_packets_total"):
        assert time.time() < deadline, "the tagger did not come back"
        time.sleep(0.02)
    before, after = Job("client", send, RETRY).result()
    for job in jobs:
        job.result()
    rows = cluster.verdicts(wait=3)

    def at(row, end):
        return datetime.fromisoformat(row[end + "_time"]).timestamp()

    def vouches(row):
        return row["verdict"] == "clean" or row.get("contents") == "intact"

    pool = [row for row in rows if row["flow"].endswith("-0") and row.get("packets")]
    its = [row for row in pool if at(row, "first") - 0.002 <= after and before <= at(row, "last") + 0.002]
    assert its, "the retry is in no block"
    assert any(vouches(row) for row in rows if at(row, "first") > after), "no later block is vouched for"
    seen = [(row.get("reason", row["verdict"]), row.get("contents")) for row in its]
    return all(map(vouches, its)), f"the dropped retry's block is {seen}; findings {findings(rows)}"


main(test)
