"""The last link injects IGMP reports at a plain exit. They reach the server, and no verdict tells of them.

With --control the same packets have another protocol number.
"""

# Open: K8

import socket
import struct
import time
from datetime import datetime

from net import CLIENT, CONTROL, Cluster, Job, chain, checksum, findings, is_told, main, network, sink, tally, trickle


def test():
    network()
    cluster = Cluster(chain())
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
    return not is_told(verdicts), f"verdicts {tally(verdicts)}, findings {findings(verdicts)}"


main(test)
