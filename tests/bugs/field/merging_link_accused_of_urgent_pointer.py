"""V915. A tenant's TCP leaves old values in the urgent pointer, with no URG flag. A link with GRO merges its segments,
and gets a critical `modify`.

Linux does not compare that field as it merges, so all get the first one's. Right: no finding. Control: the pointers are
zero.
"""

import struct
import time

from harness import ONE_WAY, beside_traffic, cluster, from_client, main, network, noise, observe, port_of, sh
from testbed.frames import tcp
from testbed.script import CONTROL
from testbed.traffic import checksum


def send():
    line = port_of("eth0")
    for serial in range(15):
        time.sleep(0.5 * (serial % 3 == 0))
        frame = bytearray(tcp(41000, 1000 * serial, 0, noise(serial, 1000), to=81, ident=serial, **from_client()))
        frame[50:54] = struct.pack(">2H", 0, 0 if CONTROL else 7 * serial)
        frame[50:52] = checksum(bytes(frame[26:34] + struct.pack(">2H", 6, len(frame) - 34) + frame[34:]))
        line.send(frame)


def check():
    network("bridge")
    sh("""ip link add name link3 up type bridge mcast_snooping 0; ip link set dev out master link3
        ip link add name wire up master link2 type veth peer name card; ip link set dev card up master link3
        ethtool -K wire tso off; ethtool -K card gro on; echo 5000000 > /sys/class/net/card/gro_flush_timeout""")
    cluster(ONE_WAY, chain='carries = "none"')
    beside_traffic(("client", send))
    seen = observe()
    return seen.findings, f"expected no finding; {seen}"


main(check)
