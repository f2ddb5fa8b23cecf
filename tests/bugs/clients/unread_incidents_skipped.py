#!/usr/bin/env python3
"""A pager dies with a tampering incident unread. The next run with the same cursor file must print it.

(a) The follower's output is a socket pair, as Node.js gives its children. (b) It is a pipe, and the next run has no
--follow. Control: a pipe, and the next run follows.
"""
# Fixed: N581
import socket
import time

from harness import CONTROL, MODIFY, lines_of, main, packet, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n, act=MODIFY * (n == 100)), 200, 2)
    time.sleep(5)
    printed = {}
    for case in ["control"] if CONTROL else ["socket", "list"]:
        words = ["incidents", "--json", "--cursor-file", cluster.path(case)]
        ours, theirs = socket.socketpair()
        first = cluster.spawn(token, *words, "--follow", **{"stdout": theirs} if case == "socket" else {})
        time.sleep(2)
        (first.stdout or ours).close()
        time.sleep(1)
        first.kill()
        second = cluster.spawn(token, *words, *["--follow"] * (case != "list"))
        out = lines_of(second.stdout)
        time.sleep(3)
        printed[case] = any('"tampering"' in line for _, line in out)
    return not all(printed.values()), f"the next run printed it: {printed}"


main(body)
