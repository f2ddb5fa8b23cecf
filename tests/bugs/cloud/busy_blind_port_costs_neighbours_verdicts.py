"""A blind port's guest exchanges 8,000 datagrams a second. Another guest gets 200 a second. An empty server joins
and leaves the chain every 2 s, or with --kill the verifier is killed twice.

No packet of the other guest may read `no_evidence`. With --control the port is watched.
"""

import signal
import sys
import time

from harness import OUTSIDE, Job, address, echo, findings, main, sh, sink, stream, tally
from testbed.script import CONTROL, paced

KILL = "--kill" in sys.argv


def job(cloud):
    cloud.apply(switched=False)
    for name, port, listed, number in (("steady", "vm9", 11, 11), ("blind", "vm0", 10, 10 if CONTROL else 12)):
        cloud.put(name, "s2", port, listed)
        cloud.container(name, "s2", port, number)
        Job(name, sink, 9, 60)
    cloud.port("wait", "steady", "s2")
    Job("out0", echo)
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "s2")
    time.sleep(5)
    jobs = [Job("out0", stream, address(11), 200, 26), Job("blind", stream, OUTSIDE, 8000, 26, 7)]
    jobs.append(Job("out0", stream, address(11), 2, 25, 6000))
    time.sleep(3)
    for serial in paced(0.1 if KILL else 0.5, 20):
        if KILL:
            cloud.send_signal("s1", signal.SIGKILL, "verifier")
        else:
            cloud.apply(switched=False, servers=cloud.servers[: 2 + serial % 2], wait=False)
    for each in jobs:
        each.result()
    verdicts = cloud.verdicts()
    counts = tally(verdicts)
    return "no_evidence" in counts, f"of 50 drops {findings(verdicts, 'dest_port')}; {counts}"


main(job, servers=3)
