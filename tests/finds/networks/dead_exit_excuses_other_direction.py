"""H205. While the exit of the way back is dead, drops on the last link of the way forward are never told.

Promise 4: "A tap's own trouble excuses only what it can explain"; networks.md excuses only "A packet that may have
gone to it".
Trigger: the manual's two-way chain. exit[west], which has only a `back` point, is killed. A switch then drops 10
forward packets between the IPS and exit[east], whose taps are both healthy. The control kills nothing.
"""

# Open: H205
# Shows: by timing
import time

from harness import CONTROL, findings, main, outcomes, two_way_chain


def scenario(lab):
    start = two_way_chain(lab)
    lab.rule("iifname ips-b udp dport 6001 drop")
    if not CONTROL:
        lab.kill("exit2")
    time.sleep(6)
    for _ in range(10):
        lab.send("west", 2, 6001)
        time.sleep(0.3)
    verdicts = lab.settled(start)
    assert len(lab.lost(6001)) == 10
    told = findings(verdicts, 6001)
    return sum(told.values()) >= 10, f"expected 10 drops at ips>exit; came {told}, in {outcomes(verdicts)}"


main(scenario)
