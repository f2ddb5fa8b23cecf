"""H219. Scaling out while the verifier is cut off from the ledger makes a light chain's taps stop logging.

Promise: failures.md, of a verifier that is cut off: the taps' logs are replayed; operations.md sheds only where a
server cannot keep up; promise 4, "A tap's own trouble excuses only what it can explain".
Trigger: under 2,000 packets a second, the only verifier is cut off from the ledger for 8 s. A second firewall is listed
and used. Six seconds later a switch drops 20 packets on the last link. The control has the cut and no second firewall.
"""

# Open: H219
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes, sh


def scenario(lab):
    chain = firewalls(lab)
    lab.apply(chain("fw"), wait=True)
    traffic = lab.traffic("west", 2, 2500)
    lab.rule("iifname ips udp dport 6001 drop")
    start = lab.warm()
    sh(
        f"""nft add rule inet cuts out meta skgid {lab.groups['verifier1']} tcp dport {lab.ports['ledger']} ct mark set 7
           nft add rule inet cuts out ct mark 7 drop"""  # noqa: E501
    )
    time.sleep(0.3)
    if not CONTROL:
        lab.apply(chain("fw", "fw2"), check=False)
        traffic["to"] = [2, 6]
    time.sleep(6)
    for _ in range(20):
        lab.send("west", 2, 6001)
        time.sleep(0.02)
    time.sleep(1)
    lab.mend()
    verdicts = lab.settled(start, after=10)
    told = findings(verdicts, 6001)
    return sum(told.values()) >= 20, f"expected 20 drops at ips>exit; came {told}, in {outcomes(verdicts)}"


main(scenario)
