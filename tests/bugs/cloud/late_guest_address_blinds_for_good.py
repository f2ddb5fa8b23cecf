"""A container's veth is made and brought up, and a second later its guest's end gets the row's address.

docs/reference/ports.md forbids only a change of the interface's own address, or of both its name and its guest's.
So the port must become `watched`, at the latest when it is put again as its `why` says, and 20 drops of another
guest's packets must then be told. With --control the guest's end has its address from the start. The veth is in no
bridge, since a Linux bridge's timer happens to end the blindness after 15 s.
"""

import time

from harness import OUTSIDE, Job, address, findings, mac, main, namespace, sh, stream, tally
from testbed.script import CONTROL

DROPS = 20


def job(cloud):
    cloud.apply(switched=False)
    cloud.put("steady", "s2", "vm9", 11)
    cloud.container("steady", "s2", "vm9", 11)
    cloud.run("steady", "ping", "-nq", "-i", "0.005", OUTSIDE)
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "s2")
    time.sleep(4)
    cloud.put("new", "s2", "vm0", 10)
    namespace("new")
    sh(f"ip link add eth0 up address {mac(10 if CONTROL else 250)} type veth peer name vm0 netns s2", "new")
    sh("tc qdisc add dev vm0 clsact; ip link set vm0 up", "s2")
    time.sleep(1.5)
    sh(f"ip link set eth0 address {mac(10)}", "new")
    cloud.port("wait", "new", "s2", "--for", "5s", check=False)
    cloud.put("new", "s2", "vm0", 10)
    state = cloud.port("wait", "new", "s2", "--for", "5s", check=False).said
    time.sleep(4)
    Job("out0", stream, address(11), DROPS / 4, 4, 6000).result()
    verdicts = cloud.verdicts()
    told = sum(findings(verdicts).values())
    seen = f"the port is {state}; {told} of {DROPS} drops are told: {tally(verdicts)}"
    return state != "watched" or told != DROPS, seen


main(job)
