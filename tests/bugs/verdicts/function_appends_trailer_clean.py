"""A function with no permissions adds 200 bytes after each IP packet, and the exit delivers them.

No block may be clean or intact. Control: the link after the function adds them.
"""

# Fixed: N1051

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes

ADDED, RATE, SECONDS = b"leak" * 50, 500, 6


def job():
    chain = Chain("web")
    chain.at["link 1" if CONTROL else "f1"] = lambda frame, out: out(frame + ADDED)
    with Rig(chain) as rig:
        rig.background(chain, RATE, SECONDS)
        rig.run(SECONDS + 2)
        rows = []
        while sum(row["packets"] for row in rows) < RATE * SECONDS and rig.now() < 30:
            rig.run(rig.now() + 1)
            rows = [row for row in rig.verdicts(chain) if row["packets"] > 0]
    need(rows, "no packet has a verdict")
    need(chain.delivered and all(frame.endswith(ADDED) for frame in chain.delivered), "the bytes were not delivered")
    print(f"blocks: {outcomes(rows)}; findings: {findings(rows)}")
    return any(row["verdict"] == "clean" or row.get("contents") == "intact" for row in rows)


main(job)
