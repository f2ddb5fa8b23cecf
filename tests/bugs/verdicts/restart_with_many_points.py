"""A tagger has one inline chain and 500 idle chains in the kernel. After a restart the inline one is dead for seconds.

It should forward again within 1 s, or on a slow machine at least before the others are attached. `--control` has the
same interfaces and as many chains, but all are inline.
"""

# Fixed: N243
# Needs: priority

import subprocess

from rig import CONTROL, EGRESS, HOST, Chain, Rig, main, need, udp

OTHERS = 500
START = 2.5


class Last(Chain):
    def toml(self):
        text = ""
        for n in range(OTHERS):
            text += f'[[chain]]\ntenant = "t"\nname = "c{n}"\nvni = {1000 + n}\ntagger = "tagger"\nexit = "exit"\n'
            text += f'egress = "{HOST}:{EGRESS}"\n' if CONTROL else f'tagger_at = ["a{n}:rx"]\nexit_at = ["b{n}:rx"]\n'
        return text + super().toml()


def batch(program, lines):
    subprocess.run([program, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def job():
    batch("ip", (f"link add a{n} type veth peer name b{n}" for n in range(OTHERS)))
    batch("tc", (f"qdisc add dev {end}{n} clsact" for n in range(OTHERS) for end in "ab"))
    chain, times, attached = Last("web", [""]), [], []

    def note(frame, out):
        times.append(rig.now())
        if times[-1] > START and not attached:
            attached.append(b"on_rx" in subprocess.check_output(f"tc filter show dev a{OTHERS - 1} ingress".split()))
        out(frame)

    with Rig(chain) as rig:
        chain.at["link 0"] = note
        rig.stream(chain, 100, 0, 30, lambda n: udp(3000, b"%d" % n))
        rig.later(START - 0.5, rig.kill, "tagger")
        rig.later(START, rig.start, "tagger")
        while rig.now() < 30 and not (times and times[-1] > START):
            rig.run(rig.now() + 0.5)
    need(times and times[0] < 1, "nothing passed before the restart")
    took = min([at for at in times if at > START], default=30) - START
    print(f"with {OTHERS} other chains, the inline one was forwarded again {took:.2f} s after the restart")
    return took > 1 and attached != [False]


main(job)
