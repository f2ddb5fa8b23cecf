"""A firewall lets nothing through for 5 s, on a chain whose every connection goes to another server. No incident.

That looks like a scan, so it is to be `all_blocked`. Control: all go to one server, which is a `blackout`.
"""
# Fixed: G17

import time

from harness import CONTROL, DROP, get, main, packet, read_all, send, wait_for
from testbed.script import wait
from testbed.traffic import checksum


def query(number):
    data = bytearray(packet(100, number, port=20000 + number, act=DROP * (90 <= number < 240)))
    if not CONTROL:
        data[40:42] = (2 + number).to_bytes(2, "big")
        data[32:34] = checksum(bytes(data[22:32] + data[34:42]))
    return data


def body(cluster):
    def total(member):
        return sum(each[member] for each in read_all(token, "/v1/chains/web/verdicts"))

    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    send(query, 30, 11)
    wait_for(lambda: total("packets") == 330, 20, "the verdicts")
    wanted = "blackout" if CONTROL else "all_blocked"
    told = wait(lambda: get(token, f"/v1/incidents?type={wanted}")["incidents"], 8)
    return not told, f"{total('policy_drops')} packets blocked; {len(told)} {wanted} told"


main(body, gateways=1)
