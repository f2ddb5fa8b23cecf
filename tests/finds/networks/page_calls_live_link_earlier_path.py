"""The page says that tampering on a link past a mirror, or past a function with a selector, was "On an earlier path".

Promise (api.md, of a chain's page): "Its drawing marks where".
Trigger: the chain has a sensor on a mirror of the link fw>ips, and the IPS gets only TCP. Its settings never change.
A switch alters 10 UDP packets between the firewall and the exit. Control: the chain has only the firewall.
"""

# Open: N2621
# Shows: by timing

import shutil
import sys
import time
from pathlib import Path

from harness import CONTROL, firewalls, main, sh

if not shutil.which("chromedriver"):
    print("Skipped: this test needs Chromium.")
    sys.exit(77)
sys.path.append(str(Path(__file__).resolve().parents[2] / "cli"))

from browser import Browser  # noqa: E402


def scenario(lab):
    lab.end("ids", 4)
    firewalls(lab, "w-ids")
    sh("tc filter add dev ips egress prio 20 u32 match u32 0 0 action mirred egress mirror dev ids")
    sh("ip route add default via 198.19.100.9 dev a onlink table 7; ip rule add ipproto udp table 7", "fw")
    sensor = {"name": "ids", "witness": "w-ids", "enters": ["ids:tx"], "mirror": True, "select": ["tcp"]}
    others = [] if CONTROL else [sensor, lab.function("ips", select=["tcp"])]
    lab.apply(lab.chain(lab.function("fw"), *others), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname fw udp dport 6002 @th,64,8 set 0x21")
    start = lab.warm()
    for _ in range(10):
        lab.send("west", 2, 6002)
        time.sleep(0.1)
    lab.settled(start, after=2)
    page = Browser()
    page.url = f"http://127.0.0.1:{lab.ports['gateway'] + 2}"
    try:
        page.setUp()
        page.enter("token", lab.cw("key", "add", "page", "--tenant", "acme").stdout.strip())
        page.visit("chain=web")
        page.see("#path", "altered")
        marked = [text for text in page.texts("#path li.bad") if "altered" in text]
        said = [text for text in page.texts("#path p") if "earlier path" in text]
    finally:
        page.doCleanups()
    return not said, f"expected the harm on the present path; the drawing marks {marked}, and says {said}"


main(scenario)
