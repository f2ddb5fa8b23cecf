"""H904 (K85). Promise 9: "one tenant's flood does not delay another's verdicts".

Trigger: for 3 s one tenant sends merged TCP frames with a segment size of 1 byte through its NAT's chain, at 1.6
Gbit/s. Another tenant sends 1,000 packets a second through the same taps. The control sends the same bytes with a
segment size of 1,500. """

# Open: H904
# Needs: cores
# Shows: by timing
from harness import CONTROL, FLOOD, main, show


def scenario(lab):
    lab.chain("a", fw={"allow": ["nat", "normalize"]})
    lab.chain("b")
    lab.cluster()
    lab.send("a0x", 1000)
    lab.send("b0x", 1000)
    lab.warm("a", "b")
    followed, began = lab.follow("b"), lab.now()
    mss = 1500 if CONTROL else 1
    lab.send("a0x", 2e8 / mss, 3, dport=FLOOD, mss=mss, pieces=60000 // mss).wait()
    lab.warm("b", after=3, limit=120)
    show("b", followed)
    slowest = max(row["read"] - row["last"] for row in followed if row["last"] > began - 1)
    return (
        slowest < 3,
        f"expected the other tenant's verdicts within 2 s (3 are let pass), and its slowest took {slowest:.1f} s",
    )


main(scenario)
