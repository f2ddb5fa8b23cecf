"""A tap and a gateway are paused while trust is taken away. Each command must exit 1 and name just those of them that
would still honour it, and must succeed once they are back. With --control none is paused.
"""

# Fixed: K67

import signal

from fleet import CONTROL, main


def scene(f):
    def unheard(*words):
        done = f.operator(*words, check=False)
        assert done.returncode in (0, 1), done.said
        return done.stderr.strip().rpartition(": ")[2] if done.returncode else "", done.stdout.strip()

    f.nodes |= {"other": dict(role="gateway", host="127.0.3.2"), "stolen": dict(role="verifier", host="127.0.4.1")}
    f.boot()
    paused = [] if CONTROL else [f.processes[node] for node in ("exit", "other")]
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    expel = "server", "expel", "127.0.4.1"
    rotation, token = unheard("tenant", "rotate-token", "acme")
    named = [rotation, unheard(*expel)[0]]
    assert f.get("/v1/chains", token=token)[0] == 200
    for process in paused:
        process.send_signal(signal.SIGCONT)
    named.append(unheard(*expel)[0])
    return named != (["", "", ""] if CONTROL else ["other", "exit, other", ""]), f"the commands named {named}"


main(scene)
