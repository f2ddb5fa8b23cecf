"""N3080 and N3081. A flood on other chains costs a quiet chain its records at a paused witness, and hides its drops.

src/tap/README.md: "other chains keep their records, unless they send megabytes while the tap is paused".

The quiet chain has 100 small packets a second. Its witness is paused for 2 s. In the first, other chains of the
trunk carry 54 MB. In the second, the function drops 20 of the quiet chain's packets.

Trigger of N3080: the flood is on two chains of the same tenant. With --control it is on one.
With --alike the quiet chain is of another tenant, whose name has the same hash. With --control too, it has not.

Trigger of N3081, with --towards: another tenant's one chain floods an address in the quiet chain's `src net`.
With --control it floods an address outside.
"""

# Fixed: N3080
# Fixed: N3081 --towards
# Shows: by timing
# Needs: own cores

import sys
import time

from net import CONTROL, SERVER, Cluster, Job, chain, findings, main, network, paced, raw, sh, tally, trickle, udp_frame

if "--towards" in sys.argv:
    TENANT, FLOODED, TARGET = "other", 1, "198.51.100.1" if CONTROL else SERVER
elif "--alike" in sys.argv:
    TENANT, FLOODED, TARGET = "other" if CONTROL else "tenant45037", 2, "198.51.100.1"
else:
    TENANT, FLOODED, TARGET = "acme", 1 if CONTROL else 2, "198.51.100.1"


def flood():
    client = raw("eth0")
    heads = [udp_frame(0, f"10.{each}.0.1", TARGET, 9, bytes(1300))[:-8] for each in range(FLOODED)]
    for turn in paced(rate=100, seconds=1):
        for serial in range(400 * turn, 400 * turn + 400):
            client.send(heads[serial % FLOODED] + serial.to_bytes(8, "big"))


def chains():
    tenant = "" if TENANT == "acme" else f'[[tenant]]\nname = "{TENANT}"\n'
    quiet = chain(more='select = ["src net 192.0.2.0/24"]').replace("acme", TENANT)
    busy = [chain(name=f"c{each}", vni=101 + each, more=f'select = ["src net 10.{each}.0.0/16"]') for each in (0, 1)]
    return tenant + quiet + "".join(busy)


def test():
    network()
    sh(
        """nft 'add table bridge deeds; add chain bridge deeds in { type filter hook prerouting priority filter; }
        add rule bridge deeds in udp dport 666 drop'""",
        "fw",
    )
    cluster = Cluster(chains())
    Job("client", trickle, 14, 100)
    time.sleep(2)
    cluster.pause("witness")
    Job("client", flood).result()
    dropped = Job("client", trickle, 1, 20, 666).result()
    cluster.resume("witness")
    verdicts = cluster.verdicts(wait=9)
    found, packets = findings(verdicts), tally(verdicts)
    return "tap_overflow" in packets, f"expected {dropped} drops and no tap_overflow; found {found} in {packets}"


main(test)
