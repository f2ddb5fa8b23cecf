"""H907. docs/operations.md, Overload: a server sheds when it "gets more packets than it can watch", and "A chain is
shed for at least 2 s, and comes back when there seems to be room."

Trigger: a chain of three functions carries 300,000 honest packets a second, all of them watched. For 1 s it gets a
burst of 3 million. From 40 s after the burst, the last link drops a packet a second. The control leaves the burst
out. On a noisy machine the chain may fall into the same cycle with no burst. The script then exits 2, or its
control fails: see REPORT.md. """

# Open: H907
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, FLOOD, VICTIM, findings, main, outcomes, show, spans, vouches


def scenario(lab):
    lab.chain("a", functions=3)
    lab.cluster()
    time.sleep(1.5)
    lab.send("a0x", 1000)
    lab.warm("a")
    lab.drop("a6", VICTIM)
    for step in range(6):
        lab.send("a0x", 50_000, dport=FLOOD + step, mss=20)
        time.sleep(1)
    steady, used = lab.now(), lab.cpu("verifier")
    time.sleep(6)
    share = (lab.cpu("verifier") - used) / 6
    unsound = outcomes([row for row in lab.verdicts("a") if row["first"] > steady and not vouches(row)])
    assert not unsound, f"this machine cannot watch the steady load: {unsound}"
    lab.send("a0x", 1 if CONTROL else 3e6, 1, dport=FLOOD + 9, mss=20, pieces=400).wait()
    time.sleep(40)
    since = lab.now()
    victims = lab.send("a0x", 1, 15, dport=VICTIM).wait()
    time.sleep(5)
    assert lab.dropped("a6", VICTIM) == victims.count
    rows = lab.verdicts("a")
    show("a", rows)
    shed = sum(
        last - max(first, since)
        for first, last in spans([row for row in rows if row.get("reason") == "tap_overflow"])
        if last > since
    )
    told = findings([row for row in rows if row["last"] > since]).get("drop f3>exit", 0)
    return (
        told == victims.count,
        (
            f"expected {victims.count} drops under a load that took {share:.0%} of a core to verify, and {told} were"
            f" told; {shed:.0f} of the last 20 s read tap_overflow"
        ),
    )


main(scenario)
