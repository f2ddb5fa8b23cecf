"""V711. A `drop` is a `warning` only from 0.1% of the chain's packets (tenants.md), and `chain_drop_rate` is that
share.

A chain carries 20,000 packets/s, and its function loses one every 2 s, which is 0.0025%. The verifier is short of
memory and is paused for 6 s, so it only counts the chain. The fault stands if a `drop` incident is a `warning`, or
gives a rate of ten times the true one.

Control: the verifier has its default memory, and is paused as long.
"""

from harness import CONTROL, DROPPED_PORT, chain, count_of, fetch, frame, main, paced, time, writer


def scene(cluster):
    cluster.apply(chain(), "--wait")
    pushed = cluster.webhook("--severity", "warning")
    stream = cluster.stream(20_000)
    time.sleep(6)
    cluster.pause("verifier-1")
    time.sleep(6)
    cluster.resume("verifier-1")
    line, was_counted = writer("gen1"), False
    for serial in paced(0.5, 50):
        line.send(frame(serial, 5000 + serial, DROPPED_PORT))
        was_counted |= "chainwitness_chains_coarse 1" in fetch("", "/metrics", port=7401)[1]
    stream.kill()
    assert was_counted != CONTROL
    time.sleep(5)
    cluster.settle(80)
    drops = cluster.lines("incidents", "--all", "--type", "drop")
    assert drops, "no drop was told"
    true, said = 25 / count_of("sink1"), max(each["chain_drop_rate"] for each in drops)
    pages = [each["summary"] for each in pushed if each["type"] == "drop"]
    return said > 10 * true or bool(pages), (
        f"the chain lost {true:.4%} of its packets; its incidents say {said:.4%}, and are "
        f"{[each['severity'] for each in drops]}; the pager got {pages}"
    )


main(scene, verifier_keys="" if CONTROL else "memory_mib = 1")
