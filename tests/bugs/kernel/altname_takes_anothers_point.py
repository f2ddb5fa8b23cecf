"""Another tenant's chain names the first one's interface by its alternative name, as `eth0` and `enp0s3` are one on
many hosts. The other tenant may not read of acme's connections, and acme may get no finding.

With --control it uses the same name.
"""

# Fixed: N962

import json
import time

from net import CLIENT, CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle


def test():
    network()
    sh("ip link property add dev in altname enp0s3; ip link add name out2 up type veth peer name out2-end")
    cluster = Cluster(chain())
    second = chain("in:rx" if CONTROL else "enp0s3:rx", None, None, "out2:tx", name="second", vni=101)
    with open("second.toml", "w") as settings:
        settings.write('[[tenant]]\nname = "other"\n' + second.replace("acme", "other"))
    refused = cluster.run("chain", "apply", "second.toml", check=False).returncode != 0
    time.sleep(4)
    got, sent = [job.result() for job in (Job("server", sink), Job("client", trickle, 4))]
    assert len(got) > sent / 2, (len(got), sent)
    own, others = cluster.verdicts(), [] if refused else cluster.verdicts("second", 0)
    assert own, "no verdicts"
    named = CLIENT in json.dumps(others)
    seen = f"refused: {refused}; healthy: {cluster.healthy()}; acme has {findings(own)}, {tally(own)}; "
    return named or bool(findings(own)), seen + f"the other has {findings(others)}, and reads acme's client: {named}"


main(test)
