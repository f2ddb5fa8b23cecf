"""Junk overflows the unused inline socket of a paused exit in the kernel, while the last link drops packets. The drops
are excused.

With --control there is no junk.
"""

# Fixed: N6

import signal
import socket
import time

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle


def has_overflowed(port):
    with open("/proc/net/udp") as sockets:
        return any(f":{port:04X} " in line and line.split()[-1] != "0" for line in sockets)


def flood(port):
    line, end = socket.socket(type=socket.SOCK_DGRAM), time.time() + 0.5
    line.setsockopt(socket.SOL_UDP, 103, 8)  # UDP_SEGMENT
    while time.time() < end or not has_overflowed(port):
        for _ in range(500):  # A look at the sockets takes far longer than a send.
            line.sendto(bytes(8 * 64), ("127.0.0.1", port))


def test():
    network()
    cluster = Cluster(chain(more='max_delay = "20ms"'))
    exit_node = cluster.nodes["exit"]
    port = int(sh(f"ss -Hulnp | grep pid={exit_node.pid},").split()[3].rpartition(":")[2])
    sh("nft 'add table bridge t; add chain bridge t f { type filter hook forward priority 0; }'")
    sh("nft 'add rule bridge t f oif out udp dport 53 drop'")
    jobs = [Job("server", sink), Job("client", trickle, 8, 100)]
    time.sleep(2)
    exit_node.send_signal(signal.SIGSTOP)
    if not CONTROL:
        flood(port)
    dropped = Job("client", trickle, 1, 20, 53).result()
    exit_node.send_signal(signal.SIGCONT)
    for job in jobs:
        job.result()
    verdicts = cluster.verdicts(wait=3)
    assert CONTROL or cluster.metric("exit", "tap_lost_total") > 0, "the socket did not overflow"
    told = findings(verdicts).get("drop at fw>exit", 0)
    return told < dropped, f"{told} of {dropped} drops are told; verdicts {tally(verdicts)}"


main(test)
