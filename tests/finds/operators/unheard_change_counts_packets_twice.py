"""N2050. Promise 2: every block gets exactly one verdict, so packets add up to those sent. verdicts.md: a stray is
"what fits no block".

Trigger: a function is inserted while its witness is cut off from the ledger nodes. --control: no cut."""

# Open: N2050
# Shows: by timing
import time

from harness import CONTROL, EDGE2, Sender, kernel_chain, main, make_wire, sh, table


def scene(f):
    make_wire("a"), make_wire("b")
    sh("ip link add mid up type bridge mcast_snooping 0")
    sh("ip link set a-dst master mid && ip link set b-src master mid")
    f.nodes["witness"] = dict(role="witness", host=EDGE2)
    f.chains = kernel_chain(exit_at=["b-out:tx"])
    f.boot()
    time.sleep(4)
    if not CONTROL:
        f.cut("witness")
    function = table("chain.function", name="fw", witness="witness", enters=["a-dst:rx"], leaves=["b-src:tx"])
    assert f.apply(f.chains + function, check=False).returncode == (0 if CONTROL else 1)
    time.sleep(6 if CONTROL else 0)
    sent = Sender("a").stop(after=4)
    time.sleep(1)
    f.mend()
    assert f.healthy()
    time.sleep(10)
    verdicts = f.verdicts()
    strays = sum(v["packets"] for v in verdicts if v["flow"].endswith("-1"))
    blocks = sum(v["packets"] for v in verdicts) - strays
    told = [line for line in f.attempt("incidents").stdout.splitlines() if "settings_changed at" in line]
    return blocks + strays > sent, f"sent {sent} packets; came {blocks} in blocks, {strays} as strays, and {told}"


main(scene)
