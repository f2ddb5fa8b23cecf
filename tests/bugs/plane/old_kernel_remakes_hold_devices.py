"""N8068. On Linux 6.1 an idle tagger deletes and remakes its hold devices for ever, and warns that one was changed.

It boots Debian 12's kernel under QEMU, with five nodes, one chain and no traffic, and reads the tagger's log after
40 s. Needs $CHAINWITNESS, and $KERNEL: the folder `kernel` that tests/kernel/on_debian_kernel.sh leaves.
With --control it boots $LATER_KERNEL instead, such as Debian 12's 6.12.
"""

import os
import subprocess
import sys
import tempfile

SETTINGS = """data_dir = "/tmp/data"
groups = 1
replicas = 1
node = [{ role = "gateway" }, { role = "verifier" }, { role = "tagger" }, { role = "exit" }, { role = "ledger" }]
[[tenant]]
name = "acme"
[[chain]]
tenant = "acme"
name = "web"
vni = 100
tagger = "tagger"
exit = "exit"
tagger_at = ["in:tx"]
exit_at = ["out:rx"]
"""

INIT = """#!/bin/sh
export PATH=/bin
mount -t proc none /proc; mount -t sysfs none /sys; mount -t devtmpfs none /dev; mount -t tmpfs none /tmp
for module in $(cat /modules); do insmod /$module; done
ip link set lo up; ip link add name in type veth peer name out
for port in in out; do tc qdisc add dev $port clsact; ip link set dev $port up; done
cd /tmp; cat /cluster.toml >cluster.toml; chainwitness init cluster.toml
for node in ledger gateway verifier tagger exit; do chainwitness run $node --settings cluster.toml >$node.log 2>&1 &
done
sleep 40; tail -n 3 ledger.log; cat tagger.log; ip link | grep -q cwh && echo DONE; sleep 1
"""

BOOT = r"""mkdir -p bin dev etc proc run sys tmp; chmod +x init
cp "$CHAINWITNESS" bin/chainwitness
for tool in sh mount insmod ip tc grep sleep cat tail; do cp "$(command -v $tool)" bin; done
ldd bin/* 2>/dev/null | grep -o '[[:space:]]/[^ ]*' | sort -u | xargs cp --parents --target-directory .
modprobe --dirname "$KERNEL" --set-version "$(ls "$KERNEL"/lib/modules)" --all --show-depends sch_ingress sch_htb \
  sch_tbf cls_bpf cls_u32 act_mirred ifb macvlan veth tun bridge |
  awk '$1 == "insmod" && !seen[$2]++ { print $2 }' >../paths
for path in $(cat ../paths); do
  name=$(basename $path .xz); xz --decompress --force --stdout $path >$name; echo $name >>modules
done
find . | cpio --quiet --create --format newc >../initrd
timeout 120 qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 3G -display none -nic none -no-reboot -serial stdio \
  -kernel "$KERNEL"/boot/vmlinuz-* -initrd ../initrd -append 'console=ttyS0 loglevel=0 panic=-1' </dev/null
"""


def main():
    kernel = os.environ["LATER_KERNEL" if "--control" in sys.argv else "KERNEL"]
    paths = {"KERNEL": os.path.abspath(kernel), "CHAINWITNESS": os.path.abspath(os.environ["CHAINWITNESS"])}
    with tempfile.TemporaryDirectory() as folder:
        os.mkdir(root := f"{folder}/root")
        for name, text in (("cluster.toml", SETTINGS), ("init", INIT)):
            with open(f"{root}/{name}", "w") as file:
                file.write(text)
        done = subprocess.run(["bash", "-ec", BOOT], cwd=root, env=os.environ | paths, capture_output=True, text=True)
    if "DONE" not in done.stdout:
        print(done.stdout[-1000:], done.stderr[-1000:], "the harness failed")
        return 2
    count = done.stdout.count("making new ones")
    print("FAULT:" if count else "ok:", f"the hold devices were made anew {count} times")
    return int(count > 0)


sys.exit(main())
