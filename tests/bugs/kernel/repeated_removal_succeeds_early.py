"""`chain remove --file` is run while the tagger is paused, and exits 1. A script tries once more, and takes the
function down a second after the command has succeeded, if it does. The chain may have no finding.

With --control there is no pause.
"""

# Fixed: N1090

import signal
import tempfile
import time

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle


def test():
    network()
    cluster = Cluster(chain())
    jobs = Job("server", sink), Job("client", trickle, 14)
    time.sleep(2)
    if not CONTROL:
        cluster.nodes["tagger"].send_signal(signal.SIGSTOP)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(cluster.run("chain", "list", "--toml").stdout, file=file, flush=True)
        tries = [cluster.run("chain", "remove", "--file", file.name, check=False) for _ in range(2)]
    if tries[-1].returncode == 0:
        time.sleep(1)
        sh("ip link set dev fw-in nomaster")
    time.sleep(2)
    cluster.nodes["tagger"].send_signal(signal.SIGCONT)
    got, _ = [job.result() for job in jobs]
    verdicts = cluster.verdicts(wait=8)
    assert len(got) > 1000 and verdicts, (len(got), tally(verdicts))
    found = findings(verdicts)
    return bool(found), f"tries {[(t.returncode, t.stdout) for t in tries]}; {tally(verdicts)}, findings {found}"


main(test)
