"""A connection that is in two VLANs is looked up as pooled and all clean, though most of it is in other flows.

Promise (api.md, Connections): "If the connection had a flow of its own at that time, `verdicts` are that flow's. If
not, `pooled` is true and they are the pool's".
Trigger: two VLANs carry the same addresses and ports. Control: one does.
"""

# Open: N2024
# Shows: by timing

import struct
import time

from harness import CONTROL, get, main, packet, read_all, send, wait_for

ENDS = "src_ip=198.18.0.1&src_port=1024&dest_ip=198.19.0.1&dest_port=53&proto=UDP"


def in_vlan(serial):
    plain = packet(1000, serial)
    return plain[:20] + struct.pack("!HH", 0x8100, 10 + (0 if CONTROL else serial % 2)) + plain[20:]


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    send(in_vlan, 800, 8)
    time.sleep(4)
    wait_for(lambda: not get(token, "/v1/chains")["freshness"]["behind"], 20, "the last verdicts")
    # The chain has no other traffic.
    own = [one for one in read_all(token, "/v1/chains/web/verdicts") if int(one["flow"].split("-")[1]) > 1]
    assert own
    answer = get(token, f"/v1/chains/web/connection?{ENDS}&limit=10000")
    by_address = read_all(token, "/v1/chains/web/verdicts?ip=198.18.0.1")
    missed = [sum(one["packets"] for one in own if one not in got) for got in (answer["verdicts"], by_address)]
    return any(missed), (f"of 6400 packets, the look-up (pooled: {answer['pooled']}) lacks {missed[0]} that were not "
                         f"in the pool, and a search by address lacks {missed[1]}")


main(body)
