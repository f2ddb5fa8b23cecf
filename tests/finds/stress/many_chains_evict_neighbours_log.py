"""H906. Promise 9, "Tenants are apart", and docs/failures.md: after an outage "Verdicts follow later, as far as the
taps' logs reach".

Trigger: the only verifier is down for 16 s. Tenant b sends 60,000 packets a second on one chain, a twelfth of what
the taps can keep, and its last link drops some in the first 3 s. Tenant a meanwhile sends 45,000 a second on each
of 32 chains. The control puts the same flood on one chain of tenant a. """

# Open: H906
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, FLOOD, VICTIM, findings, main, show


def scenario(lab):
    names = [f"a{number}c" for number in range(32)]
    for name in names:
        lab.chain(name, "a")
    lab.chain("b")
    lab.cluster()
    time.sleep(1.5)
    lab.send("b0x", 1000)
    lab.warm("b")
    lab.drop("b2", VICTIM)
    lab.kill("verifier")
    victims = lab.send("b0x", 4, 3, dport=VICTIM)
    own = lab.send("b0x", 60_000, 16, dport=FLOOD, mss=20, pieces=100)
    floods = [
        lab.send(f"{names[0] if CONTROL else name}0x", 45_000, 16, dport=FLOOD, mss=20, pieces=400) for name in names
    ]
    flood = sum(sender.wait().count for sender in floods)
    assert lab.dropped("b2", VICTIM) == victims.wait().count
    assert (
        sum(lab.metric(tap, "tap_unlogged_total") for tap in ("tagger", "witness", "exit")) < flood / 10
    ), "the taps were short of time"
    lab.start("verifier")
    lab.warm("b", after=1, limit=100)
    rows = lab.verdicts("b")
    show("b", rows)
    told = findings(rows).get("drop fw>exit", 0)
    return (
        told == victims.count,
        (
            f"expected {victims.count} drops among tenant b's {own.wait().count} packets, beside tenant a's {flood}, "
            f"and {told} were told"
        ),
    )


main(scenario)
