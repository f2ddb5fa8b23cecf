"""An exit returns with a disk from before a chain was removed, while the cluster is paused. If its VNI has gone to
another tenant, the exit sends that tenant's packets to the former one. So the VNI must be refused to the other tenant,
even once it is free for its own.
"""

# Fixed: N915

import subprocess
import time
from pathlib import Path

from rig import Chain, Rig, main, need


def job():
    def add(text):
        Path(rig.folder, "new.toml").write_text(text)
        try:
            return rig.cli("chain", "apply", "new.toml")
        except subprocess.CalledProcessError as refused:
            return refused.stderr

    chain = Chain("web", [])
    with Rig(chain) as rig:
        rig.cli("chain", "remove", "web")
        while "closing" in rig.cli("chain", "list", "--removed"):
            need(rig.now() < 60, "the chain did not close")
            time.sleep(1)
        time.sleep(2)
        theirs = add('[[tenant]]\nname = "u"\n' + chain.toml().replace('tenant = "t"', 'tenant = "u"'))
        need("added" in theirs or "1 added" in add(chain.toml()), "the VNI did not come free")
    print(theirs)
    return "never another's" not in theirs


main(job)
