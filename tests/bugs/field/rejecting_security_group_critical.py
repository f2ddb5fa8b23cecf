"""V914. A security group on a `switched` link rejects telnet with a reset, as OVN's `reject` does. Here it is an
nftables rule at the guest's port.

The drops are labelled and `minor`, but each reset is a critical `inject`. Right: no critical incident. Control: the
rule drops in silence.
"""

import socket
import time

from harness import SERVER, WITH_BACK, beside_traffic, cluster, main, network, observe, sh
from testbed.script import CONTROL


def connect():
    for _ in range(5):
        time.sleep(0.5)
        with socket.socket() as line:
            line.settimeout(0.3)
            assert line.connect_ex((SERVER, 23)) == (11 if CONTROL else 111)  # EAGAIN, ECONNREFUSED


def check():
    network("router")
    sh(f"""nft 'add table netdev g; add chain netdev g on {{ type filter hook ingress device in priority 0; }}
        add rule netdev g on tcp dport 23 {'drop' if CONTROL else 'reject with tcp reset'}'""")
    cluster(WITH_BACK, "switched = true")
    beside_traffic(("client", connect))
    seen = observe()
    return seen.is_critical, f"expected no critical incident; {seen}"


main(check)
