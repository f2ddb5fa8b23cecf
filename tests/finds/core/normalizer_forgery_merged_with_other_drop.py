"""H108. verdicts.md: a `modify` is "Another packet of the same connection took its place"; "A changed address or
port makes another connection, so it reads as a drop and an injection"; a finding names "an injected packet as it
appeared".

A function with `normalize` alone loses a DNS query, and 100 ms later forges a TCP SYN between two other hosts. That
happens five times. The control gives the function no permission. """

# Open: H108
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, SYN, findings, main, need, port_of, tcp, udp


def job():
    chain = Chain("c", ["" if CONTROL else 'allow = ["normalize"]'])

    def forged(port):
        return tcp(port, 1, 0, flags=SYN, to=22, src=bytes([203, 0, 113, 66]), dst=bytes([198, 51, 100, 77]))

    chain.at["f1"] = lambda frame, out: (
        out(forged(port_of(frame) + 5000), 0.1) if port_of(frame) < 30000 else out(frame)
    )
    with Rig(chain) as rig:
        rig.background(chain, 100, 24)
        rig.stream(chain, 0.25, 2, 20, lambda n: udp(10000 + n, os.urandom(20)))
        rig.run(28)
        rows = rig.verdicts(chain)
    need(sum(frame[23] == 6 for frame in chain.delivered) == 5, "the forgeries were not delivered")
    named = sum(each.get("src_ip") == "203.0.113.66" for row in rows for each in row["findings"])
    print(
        f"expected 5 drops, and 5 injections that name the forged connections; got {findings(rows)}, and {named} that"
        " name one"
    )
    return findings(rows) != {"drop at f1": 5, "inject at f1": 5} or named != 5


main(job)
