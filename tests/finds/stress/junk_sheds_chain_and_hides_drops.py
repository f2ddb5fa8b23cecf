"""H901 (U5). Promise 4: "flooding a tap ... hides nothing".

Trigger: the first link injects 100,000 small packets a second, 51 Mbit/s, into a chain that carries 1,000. From 4 s
into that, the last link drops 3 of the tenant's packets a second. No tap is short of time or room. The control
leaves the junk out. """

# Open: H901
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, FLOOD, VICTIM, findings, main, show


def scenario(lab):
    lab.chain("a")
    lab.cluster()
    lab.send("a0x", 1000)
    lab.warm("a")
    lab.drop("a2", VICTIM)
    junk = not CONTROL and lab.send("a1", 100_000, 10, dport=FLOOD)
    time.sleep(4)
    victims = lab.send("a0x", 3, 6, dport=VICTIM).wait()
    assert lab.dropped("a2", VICTIM) == victims.count
    lab.warm("a", after=1, limit=100)
    rows = lab.verdicts("a")
    show("a", rows)
    print(
        "junk:",
        junk and junk.wait().count,
        "; overloaded:",
        [name for name in lab.processes if "overloaded" in lab.log(name)],
    )
    told = findings(rows).get("drop fw>exit", 0)
    return told == victims.count, f"expected {victims.count} drops at fw>exit, and {told} were told"


main(scenario)
