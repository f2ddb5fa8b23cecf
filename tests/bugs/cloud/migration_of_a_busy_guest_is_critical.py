"""A guest that downloads at 300 Mbit/s over TCP migrates behind a switched link.

For 3 s the switch delivers its packets to both servers, and does nothing else. Each such copy is to be labelled
`switched`, with no critical incident. With --control it downloads at 10 Mbit/s. It needs iperf3.
"""

import time

from harness import OUTSIDE, Tap, findings, main, tally
from testbed.script import CONTROL


def job(cloud):
    cloud.apply()
    cloud.put("moving", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    cloud.put("moving", "s3", "vm0", 10)
    Tap("s3", "vm0", 10)
    for server in ("s2", "s3"):
        cloud.port("wait", "moving", server)
    cloud.run("out0", "iperf3", "--server")
    time.sleep(4)
    rate = "10M" if CONTROL else "300M"
    client = cloud.run("guest", "iperf3", "--client", OUTSIDE, "--reverse", "--time", 8, "--bitrate", rate)
    time.sleep(3)
    cloud.copy(10, "s2", "s3", "vm0")
    time.sleep(3)
    cloud.end_copies("s2")
    assert client.wait() == 0, "the download failed"
    verdicts = cloud.verdicts()
    found, critical = findings(verdicts), cloud.critical()
    assert found, "the switch made no copies"
    return bool(critical) or any("unlabelled" in each for each in found), (found, critical, tally(verdicts))


main(job, servers=3)
