"""Stock Linux masquerade blocks an IPv6 query. The chain gets a new key, and the retry passes and arrives.
Its block must count no policy drop. With --control the key stays."""

# Fixed: N753

import os
import socket
import time
from datetime import datetime

from net import CONTROL, Job, main, sh
from routed import MASQUERADE, S6, firewall


def send(data, port):
    line = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    line.bind(("", 4000))
    line.sendto(data, (S6, port))


def take():
    lines = [socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) for _ in range(2)]
    for line, port in zip(lines, (53, 54)):
        line.bind(("", port))
    lines[0].settimeout(30)
    return lines[0].recv(100)


def test():
    cluster = firewall(MASQUERADE)
    server, query = Job("server", take), os.urandom(30)
    time.sleep(0.3)
    Job("client", send, b"finds the neighbours", 54).result()
    time.sleep(8)
    sh("nft 'table inet block { chain f { type filter hook forward priority 0; udp dport 53 drop; }; }'", "fw")
    Job("client", send, query, 53).result()
    time.sleep(0.3)
    if not CONTROL:
        cluster.run("chain", "rotate-key", "web")
    sh("nft delete table inet block", "fw")
    time.sleep(2)
    retried = time.time()
    Job("client", send, query, 53).result()
    assert server.result() == query
    rows = cluster.verdicts(wait=6)
    rows = [row for row in rows if 0 < datetime.fromisoformat(row["last_time"]).timestamp() - retried < 1.6]
    assert rows
    seen = [(row.get("reason", row["verdict"]), row.get("contents"), row.get("policy_drops")) for row in rows]
    return any(row.get("policy_drops") for row in rows), f"the retry arrived; (verdict, contents, policy_drops): {seen}"


main(test)
