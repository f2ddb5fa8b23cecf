"""V310. Frames that a chain's `select` leaves out run its gate. The chain is then never clean, and they are held too.

Promise: a chain alone gets 99.9% coverage at 25 packets/s (timing.md, Limits). What `select` leaves out just passes.

The chain selects "udp dst port 5000", of which it has 500 a second (--rate). The same guest sends 5,000 a second
(--other) to another port. With --control it sends none of those.
"""

from harness import CONTROL, CPUS, Cluster, Flow, chain, main, network, option, tally, warnings


def test():
    network()
    cluster = Cluster(chain(more='select = ["udp dst port 5000"]'))
    other = None if CONTROL else Flow(20, option("other", 5000), port=5001, cpus=CPUS[:1])
    sent = Flow(20, option("rate", 500), cpus=CPUS[-1:]).result()["sent"]
    other = other and other.result()
    verdicts = tally(cluster.verdicts(wait=2))
    return verdicts.get("clean", 0) < 0.8 * sent, (
        f"verdicts of the {sent} selected packets: {verdicts}; "
        f"{cluster.metric('tagger', 'tap_delayed_total')} packets were held; "
        f"the median delay of those left out was {other and other['p50_us']} us; warnings {warnings(cluster)}")


main(test)
