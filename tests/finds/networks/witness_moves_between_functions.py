"""H207. A witness that is taken from one function's list and put on another's leaves the chain unverifiable for good.

Promise: networks.md, "These changes leave no gap and keep the chain's settings_version, as long as each list keeps
one node and nothing else changes."
Trigger: a server's standby firewall is retired and the server gets a second IPS, in one `chain apply`. A switch later
drops 10 packets on the way to the IPS. The control gives the second IPS a witness that the chain never had.
"""

# Open: H207
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes, unknown


def scenario(lab):
    lab.router("ips2", 7, 9)
    firewalls(lab, "w-ips2")
    lab.apply(lab.chain(lab.function("fw", "fw", "fw2"), lab.function("ips", "ips")), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname fw udp dport 6001 drop")
    lab.warm()
    ips = lab.function("ips", "ips", "ips2")
    if not CONTROL:
        ips["witnesses"][1]["node"] = "w-fw2"
    lab.apply(lab.chain(lab.function("fw", "fw"), ips))
    lab.steer("fw", 3, 7)
    time.sleep(40)
    start = time.time()
    for _ in range(10):
        lab.send("west", 2, 6001)
    verdicts = lab.settled(start)
    told, blind = findings(verdicts, 6001), unknown(verdicts)
    health = lab.cw("status").stdout.splitlines()[2]
    return (
        sum(told.values()) >= 10 and not blind,
        (
            f"expected, 40 s after the change, 10 drops and nothing unknown; came {told}, in {outcomes(verdicts)};"
            f" status: {health}"
        ),
    )


main(scenario)
