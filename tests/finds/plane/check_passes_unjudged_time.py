"""H412. Just after `chain apply`, `chain check` says "no mistake was seen" of a time in which extra packets were
not judged.

docs/trying-a-chain.md: the check "watches for 3 s, or with `--for` up to 20 s, and waits for that time's verdicts",
names `lacking_permission` if "A function changes, drops or sends packets", and "Once no mistake is seen, take
`staged` out".

Trigger: a function without `may_send` sends 20 packets a second of its own. The staged chain is applied, and
checked at once for 2 s. With --control the check begins 5 s later. """

# Open: H412
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, Cluster, Job, chain, main, network, paced, raw, sink, trickle, udp_frame


def own_packets():
    line = raw("eb")
    for serial in paced(60, 20):
        line.send(udp_frame(serial, more=b"the function's own"))


def test():
    network()
    cluster = Cluster("", wait=False)
    Job("server", sink, 5000, 60), Job("client", trickle, 60, 300), Job("fw", own_packets)
    cluster.apply(chain(more="staged = true"))
    time.sleep(5 if CONTROL else 0)
    checks = [cluster.run("chain", "check", "web", "--for", length, check=False) for length in ("2s", "5s")]
    first, later = (" ".join(each.stdout.split("\n\n", 1)[-1].split()) for each in checks)
    print(checks[0].stdout)
    assert "may_send" in later, later
    return (
        checks[0].returncode == 0,
        (
            f"expected exit 1, with the mistake or `too_early`; got {checks[0].returncode}: {first!r}; a later check"
            f" said {later!r}"
        ),
    )


main(test)
