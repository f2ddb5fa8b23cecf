"""V907. A tenant runs `ping -R` across a `routed` link. Its stock Linux router adds its address, as it must, and the
link gets a critical `modify`.

The function before it does the same, and that is only `unchecked_change`. Right: no finding. Control: a plain ping.
"""

from harness import SERVER, add_routed_link, beside_traffic, cluster, main, network, observe, sh
from testbed.script import CONTROL


def check():
    network("router")
    cluster(add_routed_link(), 'allow = ["normalize"]', 'max_delay = "20ms"\nexit_routed = true')
    (said,) = beside_traffic(("client", sh, f"ping -q -c 5 -i 0.5 {'' if CONTROL else '-R'} {SERVER}"))
    assert " 5 received" in said, said
    seen = observe()
    return seen.findings, f"all 5 pings were answered, so expected no finding; {seen}"


main(check)
