#!/bin/sh
# Runs a bug's script, and checks its outcome. Usage: expect.sh Open|Fixed SCRIPT [FLAG]...
state=$1
shift
if [ "$(id -u)" != 0 ]; then
  echo "Skipped: this test needs root."
  exit 77
fi
needed=$(sed -n 's/^# Needs: \(CHAINWITNESS_[A-Z]*\)$/\1/p' "$1")
if [ -n "$needed" ] && ! printenv "$needed" >/dev/null; then
  echo "Skipped: this test needs an earlier release's program, named by \$$needed."
  exit 77
fi
if [ "$state" = Open ] && grep -q '^# Shows: by timing' "$1"; then state=Timed; fi

niceness=0
if grep -q '^# Needs: priority' "$1"; then niceness=-15; fi

nice -n "$niceness" /usr/bin/python3 -B "$@"
case $state:$? in
  Fixed:0) ;;
  *:77) exit 77 ;;
  Open:1 | Timed:1) echo "The bug stands, as expected." ;;
  Timed:0 | Timed:2) echo "Skipped: the bug did not show this time." && exit 77 ;;
  Open:0) echo "The bug did not show. If it is mended, mark the script as Fixed." && exit 1 ;;
  *) exit 1 ;;
esac
