"""N8003. networks.md: a silent tagger has no verdict for its last blocks "until it is back or taken away".

One of two taggers dies under tampering on other hops, while the verifiers restart. It is taken away before they are
back. Its last deeds must be told, and a record must close its flows. With `--control` the verifiers run on, and
it is taken away after 4 s.
"""

import time

from harness import CONTROL, Chain, Cluster, main, show, told, wait

VERIFIERS = () if CONTROL else ("verifier-1", "verifier-2", "spare")
DEEDS = (("drop", "fw"), ("modify", "fw>ids"), ("drop", "ids>exit"))


def job():
    web = Chain(stages={"tagger": [2, 1], "fw": [1], "ids": [2], "exit": [1]})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.traffic(20, 4, lambda _, n: DEEDS[n % 3] if n % 2 else ())
        cluster.kill("tagger-2", *VERIFIERS)
        time.sleep(4 * CONTROL)
        web.stages["tagger"] = [1]
        (cluster.root / "chain.toml").write_text(web.toml())
        done = cluster.run("chain", "apply", "chain.toml", check=False)
        assert done.returncode < 2, done.said  # The dead tagger cannot confirm.
        cluster.start(*VERIFIERS)
        deeds = {packet["port"] for packet in web.packets if packet["deed"]}

        def lacking():
            verdicts = cluster.verdicts(web)
            return len(deeds - told(verdicts)[0]), all(verdict["range"][1] is not None for verdict in verdicts)

        wait(lambda: not any(lacking()), 12)
        untold, is_unclosed = lacking()
        show(cluster.verdicts(web), start)
    seen = f"the chain is current; {untold} of {len(deeds)} deeds have no finding"
    return untold > 0 or is_unclosed, seen + ("; no record closes the tagger's flows" if is_unclosed else "")


main(job)
