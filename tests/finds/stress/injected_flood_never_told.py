"""H902. docs/threat-model.md: "Flood a tap until it overflows | The flood is reported as `inject`."

Trigger: for 4 s the first link injects merged TCP frames, 20,000 a second of 400 small packets each. The control
injects 10 such frames a second. """

# Open: H902
# Needs: cores
# Shows: by timing
from harness import CONTROL, FLOOD, findings, main, show


def scenario(lab):
    lab.chain("a")
    lab.cluster()
    lab.send("a0x", 1000)
    lab.warm("a")
    flood = lab.send("a1", 4000 if CONTROL else 8e6, 4, dport=FLOOD, mss=20, pieces=400).wait()
    lab.warm("a", after=1, limit=120)
    rows = lab.verdicts("a")
    show("a", rows)
    told = findings(rows).get("inject tagger>fw", 0)
    return told > 0, f"expected an inject at tagger>fw for {flood.count} injected packets, and {told} were told"


main(scenario)
