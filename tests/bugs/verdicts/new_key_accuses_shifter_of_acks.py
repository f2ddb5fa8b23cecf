"""An honest function with `normalize` (no `may_drop`) shifts sequence numbers by a fixed offset and takes 20 ms.
It carries the bare ACKs of one IPv6 download, 100 a second. After `chain rotate-key` it must not be accused of `drop`.
It depends on the moment, so six chains do the same.

--fast: 3 ms and 1,000 a second. --ipv4: IPv4 with id 0. --control: the key stays.
"""

# Fixed: N741

import struct
import sys

from rig import A, B, CONTROL, SYN, Chain, Rig, findings, main, need, outcomes, tcp

V4 = "--ipv4" in sys.argv
HOSTS = dict(src=A, dst=B) if V4 else dict(src=b"\xfd" + bytes(14) + b"\1", dst=b"\xfd" + bytes(14) + b"\2")
DELAY, RATE = (0.003, 1000) if "--fast" in sys.argv else (0.02, 100)
SETTINGS, CHAINS, END = 'allow = ["normalize"]', 6, 10
TCP = 34 if V4 else 54


def shift(frame, out):
    if (frame[23] == 6) if V4 else (frame[12] == 0x86):
        seq, ack = struct.unpack_from("!2I", frame, TCP + 4)
        frame = tcp(4000, seq + 77777, ack, flags=frame[TCP + 13], **HOSTS)
    out(frame, DELAY)


def job():
    chains = [Chain(f"web{n}", [SETTINGS]) for n in range(CHAINS)]
    with Rig(*chains) as rig:
        for n, chain in enumerate(chains):
            chain.at["f1"] = shift
            rig.background(chain, 50, END + 1)
            rig.later(0.1, rig.send, chain, tcp(4000, 999, 0, flags=SYN, **HOSTS))
            rig.stream(chain, RATE, 0.5, END, lambda n: tcp(4000, 1000, 5000 + 2896 * n, **HOSTS))
            if not CONTROL:
                rig.later(3 + n * 0.113, rig.cli_aside, "chain", "rotate-key", chain.name)
        rig.run(END + 6)
        stands = False
        for chain in chains:
            rows, sent = rig.verdicts(chain), int(50 * (END + 1) + RATE * (END - 0.5))
            need(rows and len(chain.delivered) >= sent, f"{len(chain.delivered)} of {sent} were delivered")
            when = [round(row["first"], 1) for row in rows if row["findings"]]
            print(f"{chain.name}: blocks {outcomes(rows)}; findings {findings(rows)}, at {when[:1] + when[-1:]} s")
            stands |= bool(when)
    return stands


main(job)
