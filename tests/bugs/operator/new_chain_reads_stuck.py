"""Chains are added to a sound cluster, while `status` is asked over and over. It must never say `stuck`.
With --control a key is rotated instead.
"""

# Fixed: G15

import threading

from fleet import CONTROL, main

PATH = "--tenant acme --tagger tagger --exit exit --egress 127.0.0.1:9000".split()


def scene(f):
    def change():
        for n in range(20):
            f.operator("chain", *(["rotate-key", "web"] if CONTROL else ["add", f"c{n}", "--vni", 200 + n, *PATH]))
        done.append(True)

    f.boot()
    done, answers = [], []
    changes = threading.Thread(target=change)
    changes.start()
    while changes.is_alive():
        answers.append(f.status())
    assert done and answers
    stuck = [answer["problems"] for answer in answers if answer["health"] == "stuck"]
    return bool(stuck), f"{len(stuck)} of {len(answers)} answers say stuck: {stuck[:1]}"


main(scene)
