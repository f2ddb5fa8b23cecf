"""The last link injects IGMP reports at a plain exit. They reach the server, so the verdicts must count them.

With --checked the chain allows no link talk, and they must be findings.
With --control the same packets have another protocol number.
"""

# Fixed: K8
# Fixed: K8 --checked

import socket
import struct
import sys
import time
from datetime import datetime

from net import CLIENT, CONTROL, Cluster, Job, chain, checksum, findings, main, network, sink, tally, trickle

CHECKED = "--checked" in sys.argv


def test():
    network()
    cluster = Cluster(chain(more="link_talk = false" if CHECKED else ""))
    began = time.time()
    jobs = [Job("server", sink), Job("client", trickle, 4)]
    hosts = socket.inet_aton(CLIENT) + socket.inet_aton("224.0.0.22")
    ip = struct.pack("!BBHHHBB", 0x45, 0, 28, 1, 0, 1, 253 if CONTROL else 2)
    ip += struct.pack("!H", checksum(ip + hosts) ^ 0xFFFF) + hosts
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind(("out", 0))
    for _ in range(3):
        time.sleep(1)
        line.send(bytes.fromhex("01005e0000160200000000010800") + ip + bytes.fromhex("2200ddff00000000"))
    for job in jobs:
        job.result()
    # A witness that attaches after the tagger leaves a record of that time, which tells of no injection.
    verdicts = [v for v in cluster.verdicts(wait=2) if datetime.fromisoformat(v["last_time"]).timestamp() >= began]
    assert verdicts
    counted = sum(verdict.get("link_talk", 0) for verdict in verdicts)
    told = bool(findings(verdicts)) if CHECKED or CONTROL else counted >= 3 and not findings(verdicts)
    return not told, f"verdicts {tally(verdicts)}, findings {findings(verdicts)}, link talk {counted}"


main(test)
