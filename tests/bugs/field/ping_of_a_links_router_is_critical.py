"""N8073: a stock router on a routed link answers a ping from another address than the one asked, which is critical.

The server pings all routers (ff02::2), and its subnet's routers (2001:db8:b::). Nobody tampers. The control pings the
router's own address. With `--record` (N8074) the client runs `ping -R` to the server, and the control a plain ping.
"""

import sys

from harness import SERVER, WITH_BACK, Job, add_routed_link, cluster, main, network, observe, sh, sink, trickle
from testbed.script import CONTROL

IPV6 = "sysctl -qw net.ipv6.conf.{0}.{{accept_dad,router_solicitations,disable_ipv6}}=0"
IPV6 += "; ip address add 2001:db8:b::{1}/64 dev {0} nodad"


def check():
    network("router")
    add_routed_link()
    sh(IPV6.format("b", "fe") + "; sysctl -qw net.ipv6.conf.all.forwarding=1", "rt")
    sh(IPV6.format("eth0", "1"), "server")
    cluster(WITH_BACK, 'may_drop = true\nallow = ["reject", "link_talk"]\nmay_send = true',
            'max_delay = "20ms"\nexit_routed = true')
    jobs = [Job("server", sink, quiet=3), Job("client", trickle, 10)]
    if "--record" in sys.argv:
        sh(f"sleep 5; ping -c 5 -i 0.2 {'' if CONTROL else '-R'} {SERVER}", "client")
    else:
        targets = "2001:db8:b::fe" if CONTROL else "ff02::2%eth0 2001:db8:b::"
        sh(f"sleep 5; for to in {targets}; do ping -c 5 -i 0.2 $to; done", "server")
    [job.result() for job in jobs]
    seen = observe(8)
    return seen.is_critical, f"expected no critical incident; {seen}"


main(check)
