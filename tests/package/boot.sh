#!/usr/bin/env bash
# Installs the package on a minimal Debian 12, boots that under QEMU with no network, and runs inside.sh there.
# Needs root. Usage: boot.sh PACKAGE.deb FOLDER, where FOLDER keeps the minimal system for the next run.
set -euo pipefail

package=$(realpath "$1")
inside=$(realpath "$(dirname "$0")/inside.sh")
mkdir -p "$2"
cd "$2"

if [[ ! -d minimal ]]; then
  rm -rf unfinished
  debootstrap --variant=minbase --include=systemd-sysv,dbus,udev,linux-image-cloud-amd64 bookworm unfinished
  mv unfinished minimal
fi

rm -rf system disk
cp -a minimal system
cp "$package" system/root/chainwitness.deb
cp "$inside" system/root/inside.sh
chroot system apt-get -qq update
chroot system env DEBIAN_FRONTEND=noninteractive apt-get -qq install --yes --no-install-recommends \
  /root/chainwitness.deb iproute2 >install.log
cat >system/etc/systemd/system/inside.service <<'END'
[Unit]
After=multi-user.target

[Service]
ExecStart=/root/inside.sh
StandardOutput=tty
TTYPath=/dev/ttyS1

[Install]
WantedBy=multi-user.target
END
chroot system systemctl --quiet enable inside
mke2fs -q -t ext4 -d system disk 3G
rm -rf system

# The script cuts its own power once, so there are two boots.
for boot in 1 2; do
  timeout 1200 qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 3G -display none -nic none -no-reboot \
    -kernel minimal/boot/vmlinuz-* -initrd minimal/boot/initrd.img-* -append 'root=/dev/vda rw console=ttyS0' \
    -drive file=disk,format=raw,if=virtio -serial "file:console-$boot.log" -serial stdio </dev/null |
    tee "boot-$boot.log"
  grep -q '^PASSED' "boot-$boot.log"
done
rm disk
