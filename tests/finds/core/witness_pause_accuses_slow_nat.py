"""H112. The brief, promise 4: "lost state and ChainWitness's own overload or losses never read as tampering".
verdicts.md: a packet "that a function lets go within 30 s stays counted as blocked", and "A tap's own stall starts
the wait anew."

Two chains each have an honest NAT with `may_drop`, which lets five packets go after 24 s. Their inline witness is
paused for 9 s. On one chain the packets leave the NAT during the pause, and on the other they reach the witness
during it. The control pauses nothing. """

# Open: H112
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, port_of, udp


def job():
    chains = leaving, entering = [Chain(name, ['may_drop = true; allow = ["nat"]']) for name in ("leaving", "entering")]

    def translate(frame):
        return udp(
            port_of(frame) + 7, frame[42:], src=bytes([203, 0, 113, 1]), ident=int.from_bytes(frame[18:20], "big")
        )

    with Rig(*chains) as rig:
        for chain, start in ((leaving, 1), (entering, 25)):
            chain.at["f1"] = lambda frame, out: out(translate(frame), 24 * frame.endswith(b"slow"))
            rig.background(chain, 20, 60)
            rig.stream(chain, 10, start, start + 0.45, lambda n: udp(10000 + n, os.urandom(20) + b"slow"))
        if not CONTROL:
            rig.later(24.5, rig.pause, "witness-1")
            rig.later(33.5, rig.pause, "witness-1", False)
        rig.run(65)
        answers = {chain.name: rig.verdicts(chain) for chain in chains}
    need(
        rig.lateness < 0.3 and all(len(chain.delivered) == 1205 for chain in chains),
        "not all packets were delivered in time",
    )
    told = {name: findings(rows) for name, rows in answers.items()}
    print(f"expected verdicts to the end and no finding, since every packet arrived; got {told}")
    return any(told.values()) or not all(any(row["last"] > 59 for row in rows) for rows in answers.values())


main(job)
