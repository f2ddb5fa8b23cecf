"""Group 0 loses its majority for 35 s, while the verdict group keeps its own. A tenant must go on reading at first.
After 31 s no token may work, since any may have been withdrawn.

Before that, a token is rotated while gateway-2 is paused. That gateway never hears of it from group 0, and must refuse
the old token all the same. Last, a rotation must name the verdict group while that is down.
Control: group 0 stays up.
"""
# Fixed: N1460

import signal
import time

from fleet import CONTROL, chain, ledger, main, wait

OTHER = "127.0.3.2"


def scene(f):
    def reads():
        return [f.get("/v1/chains/web/verdicts", OTHER, token=token)[0] for token in tokens]

    def rotate():
        return f.operator("tenant", "rotate-token", "zeta", check=False).stderr.strip().rpartition(": ")[2]

    f.nodes |= ledger(6) | {"other": dict(role="gateway", host=OTHER)}
    f.head = "groups = 1\nreplicas = 3\n"
    f.chains += '[[tenant]]\nname = "zeta"\n' + chain(vni=101).replace("acme", "zeta")
    f.boot()
    control, verdicts = ({each["node"] for each in f.group(number)["replicas"]} for number in (0, 1))
    assert len(control - verdicts) >= 2, (control, verdicts)
    tokens = [(f.setup / "tenants" / f"{name}.token").read_text().strip() for name in ("acme", "zeta")]
    assert wait(lambda: reads() == [200, 200], 10)
    f.processes["other"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    named = [rotate()]
    if not CONTROL:
        f.stop(*control - verdicts, kill=True)
    f.processes["other"].send_signal(signal.SIGCONT)
    assert wait(lambda: f.page(query="tenant=acme").get("freshness"), 10)
    seen = [reads()]
    time.sleep(35)
    seen.append(reads() + [f.get("/healthz", OTHER)[0]])
    if not CONTROL:
        f.start(*control - verdicts)
    assert f.healthy()
    f.stop(*verdicts - control, kill=True)
    named.append(rotate())
    wanted = [[200, 401], [200, 401, 200]] if CONTROL else [[200, 503], [503, 503, 503]]
    good = seen == wanted and named == ["other", "group 1"]
    return not good, f"reads {seen}; rotations named {named}"


main(scene)
