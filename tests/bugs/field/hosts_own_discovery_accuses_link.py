"""V908: the host's own IPv6 start-up on a port was a critical `inject`, on a chain with no `mac`.

The function is a bridge. Its server has IPv6 on, as Linux has by default. A port is set down and up, as at a guest's
start, and the host's end of it then checks its link-local address and asks for routers. That is the link's own talk,
so there must be no finding. In the control, IPv6 is off on that port.
"""

from harness import BRIDGED, beside_traffic, cluster, main, network, observe, sh
from testbed.script import CONTROL


def check():
    network("bridge")
    sh(f"sysctl -qw net.ipv6.conf.fw-in.disable_ipv6={int(CONTROL)}")
    cluster(BRIDGED)
    sh("ip link set dev fw-in down; ip link set dev fw-in up; sleep 1")
    beside_traffic()
    seen = observe()
    return seen.findings, f"expected no finding; {seen}"


main(check)
