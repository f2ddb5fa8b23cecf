"""V909. A tenant sends frames that no bridge may forward. Each is a `drop` by the first link, which is a stock Linux
bridge.

By default they are PTP's, to the reserved address 01:80:c2:00:00:0e. With --source they are datagrams from an Ethernet
address that is zero or a group's. Right: no finding against a link alone. Control: the frames are LLDP to the same
address, or come from the client's own.
"""

import sys

from harness import BRIDGED, ROUTED, beside_traffic, cluster, from_client, mac, main, network, noise, observe
from harness import send_frames, sink
from testbed.frames import udp
from testbed.script import CONTROL


def check():
    network("router" if "--source" in sys.argv else "bridge")
    cluster(ROUTED if "--source" in sys.argv else BRIDGED)
    if "--source" in sys.argv:
        sources = ["client"] * 2 if CONTROL else ["00:00:00:00:00:00", "03:bf:c0:00:02:01"]
        frames = [udp(41000, noise(n, 30), to=5001, ident=n, **from_client("ea", sources[n % 2])) for n in range(10)]
    else:
        head = mac("01:80:c2:00:00:0e") + mac("client") + (b"\x88\xcc" if CONTROL else b"\x88\xf7")
        frames = [head + noise(n, 54) for n in range(10)]
    beside_traffic(("server", sink, 5001), ("client", send_frames, frames))
    seen = observe()
    return seen.without_sender(), f"expected no finding that leaves out the sender; {seen}"


main(check)
