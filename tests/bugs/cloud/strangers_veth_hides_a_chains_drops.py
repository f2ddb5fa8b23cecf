"""Q15: a stranger's veth that takes a stopped guest's name blinds the whole chain for as long as it runs.

A guest stops, and before its row is deleted its veth's name goes to a container of nobody's chain, with another
Ethernet address. The switch then drops 20 packets for another guest of the chain. The brief says that reused names may
blind no chain and hide no deed. In the control the stranger's veth has another name.
"""

import time

from harness import OUTSIDE, Job, address, findings, mac, main, namespace, sh, stream, tally
from testbed.script import CONTROL


def job(cloud):
    cloud.apply(switched=False)
    for name, port, number in (("steady", "vm9", 11), ("first", "vm0", 10)):
        cloud.put(name, "s2", port, number)
        cloud.container(name, "s2", port, number)
        cloud.port("wait", name, "s2")
    cloud.run("steady", "ping", "-nq", "-i", "0.005", OUTSIDE)
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "s2")
    time.sleep(4)
    sh("ip link del vm0", "s2")
    namespace("stranger")
    name = "vm1" if CONTROL else "vm0"
    sh(f"ip link add eth0 up address {mac(77, 1)} type veth peer name {name} netns s2", "stranger")
    sh(f"ip link set {name} up", "s2")
    time.sleep(4)
    Job("out0", stream, address(11), 2, 10, 6000).result()
    told = sum(findings(verdicts := cloud.verdicts()).values())
    return told != 20, f"{told} of 20 drops were told; packets: {tally(verdicts)}"


main(job)
