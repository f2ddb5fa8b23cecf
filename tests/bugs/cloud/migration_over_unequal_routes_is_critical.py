"""A guest migrates behind a link that is both `routed` and `switched`, to a server that is one hop further away.

For 2 s its packets are delivered to both servers, with TTLs that differ by one, as a routed link may make them. Each
copy is to be labelled `switched`, with no critical incident. With --control both servers are equally far.
"""

import time

from harness import Job, Tap, address, findings, mac, main, sh, sink, stream
from testbed.script import CONTROL


def job(cloud):
    cloud.apply(function="routed = true")
    cloud.put("moving", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    cloud.put("moving", "s3", "vm0", 10)
    Tap("s3", "vm0", 10)
    for server, ttl in (("s2", 62), ("s3", 62 if CONTROL else 61)):
        cloud.port("wait", "moving", server)
        rule = f"ether daddr {mac(10)} ip ttl set {ttl}"
        sh(f"nft 'table bridge t {{ chain c {{ type filter hook forward priority 0; {rule}; }}; }}'", server)
    receiver = Job("guest", sink)
    time.sleep(4)
    sender = Job("out0", stream, address(10), 200, 8)
    time.sleep(3)
    cloud.copy(10, "s2", "s3", "vm0")
    time.sleep(2)
    cloud.end_copies("s2")
    assert sender.result() == len(receiver.result()), "the network lost packets"
    found, critical = findings(cloud.verdicts()), cloud.critical()
    assert found, "the switch made no copies"
    return bool(critical) or any("unlabelled" in each for each in found), (found, critical)


main(job, servers=3)
