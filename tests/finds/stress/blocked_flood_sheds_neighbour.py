"""H908. docs/operations.md, Overload: a server "sheds whole chains, those of the busiest tenant first", and "A
tenant's own flood can so hide what is done to its chains". Promises 4 and 9.

Trigger: the verifier has one core. Tenant b sends 180,000 packets a second through three functions, all of them
watched. Tenant a then sends eight times that on four chains, whose firewalls block it. b's last link drops a packet
a second. The control's flood is a thousandth as fast. """

# Open: H908
# Needs: cores
# Shows: by timing
import os
import time

from harness import CONTROL, FLOOD, VICTIM, findings, main, show, spans, vouches


def scenario(lab):
    names = [f"a{number}c" for number in range(4)]
    for name in names:
        lab.chain(name, "a", fw={"may_drop": True})
    lab.chain("b", functions=3)
    os.sched_setaffinity(0, lab.cores[1:] or lab.cores)
    lab.cluster()
    lab.sh(f"taskset -apc {lab.cores[0]} {lab.processes['verifier'].pid}")
    time.sleep(1.5)
    for name in names + ["b"]:
        lab.send(f"{name}0x", 500)
    lab.warm("b")
    lab.drop("b6", VICTIM)
    for name in names:
        lab.drop(f"{name}1x", FLOOD)
    for step in range(5):
        lab.send("b0x", 36_000, dport=100 + step, mss=20)
        time.sleep(1)
    steady = lab.now()
    time.sleep(4)
    assert all(
        vouches(row) for row in lab.verdicts("b") if row["first"] > steady
    ), "this machine cannot watch the steady load"
    floods = [lab.send(f"{name}0x", 375 if CONTROL else 375_000, 20, dport=FLOOD, mss=20, pieces=100) for name in names]
    time.sleep(5)
    victims = lab.send("b0x", 1, 15, dport=VICTIM).wait()
    flood = sum(sender.wait().count for sender in floods)
    ended = lab.now()
    lab.wait("b's verdicts", lambda: any(row["last"] > ended + 4 for row in lab.verdicts("b")), 90)
    assert lab.dropped("b6", VICTIM) == victims.count
    rows = lab.verdicts("b")
    show(names[0], lab.verdicts(names[0]))
    show("b", rows)
    print("overloaded:", [name for name in lab.processes if "overloaded" in lab.log(name)])
    shed = sum(last - first for first, last in spans([row for row in rows if row.get("reason") == "tap_overflow"]))
    told = findings(rows).get("drop f3>exit", 0)
    return (
        told == victims.count,
        (
            f"expected tenant b's {victims.count} drops beside tenant a's flood of {flood} packets, and {told} were"
            f" told; b read tap_overflow for {shed:.0f} s"
        ),
    )


main(scenario)
