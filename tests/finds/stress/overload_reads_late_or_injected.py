"""H903. docs/operations.md, Overload: "The tenant reads `tap_overflow` records for that time". docs/verdicts.md:
`late_or_injected` is "An extra packet that may be an old one, which a function that may drop has let go."

Trigger: 900,000 honest packets a second for 25 s, on a chain of three functions of which none may drop. The control
sends 30,000 a second. """

# Open: H903
# Needs: cores
# Shows: by timing
from harness import CONTROL, FLOOD, main, outcomes, show


def scenario(lab):
    lab.chain("a", functions=3)
    lab.cluster()
    lab.send("a0x", 1000)
    lab.warm("a")
    lab.send("a0x", 30_000 if CONTROL else 900_000, 25, dport=FLOOD, mss=20, pieces=100).wait()
    lab.warm("a", after=1, limit=100)
    rows = lab.verdicts("a")
    show("a", rows)
    wrong = outcomes([row for row in rows if row.get("reason") == "late_or_injected" or row["verdict"] == "tampered"])
    return not wrong, f"expected no extra packet to be laid to an honest link, and got {wrong or 'none'}"


main(scenario)
