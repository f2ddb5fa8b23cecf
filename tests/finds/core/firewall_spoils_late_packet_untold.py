"""H113. verdicts.md: a good checksum turned bad, or a TTL above 8 turned to 0 or 1, is a `modify`; if a packet that
counts as blocked is let go and "then harmed ... that is told as a stray". deciding.md: "The deed is told as a
stray." tap-protocol.md: "No function may spoil a packet."

A firewall with `may_drop` holds ten packets for 1 s each. It lets them out with a TTL of 1 on one chain, and with a
wrong UDP checksum on another. The control harms them in the same way, without holding them. """

# Open: H113
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp, with_header


def job():
    harms = {
        "ttl": lambda frame: with_header(frame, ttl=1),
        "checksum": lambda frame: frame[:40] + bytes([frame[40] ^ 0x55]) + frame[41:],
    }
    chains = [Chain(name, ["may_drop = true", ""]) for name in harms]
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = lambda frame, out, harm=harms[chain.name]: (
                out(harm(frame), 0 if CONTROL else 1) if port_of(frame) < 30000 else out(frame)
            )
            rig.background(chain, 100, 16)
            rig.stream(chain, 1, 2, 11.5, lambda n: udp(10000 + n, os.urandom(20) + b"harmed"))
        rig.run(21)
        answers = {chain.name: rig.verdicts(chain) for chain in chains}
    need(
        all(sum(frame.endswith(b"harmed") for frame in chain.delivered) == 10 for chain in chains),
        "the harmed packets did not leave the chain",
    )
    print(
        "expected 10 of modify at f1 on each chain; got",
        {name: (findings(rows), outcomes(rows)) for name, rows in answers.items()},
    )
    return any(findings(rows) != {"modify at f1": 10} for rows in answers.values())


main(job)
