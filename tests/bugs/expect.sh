#!/bin/sh
# Runs a bug's script, and checks its outcome. Usage: expect.sh Open|Fixed SCRIPT [FLAG]...
state=$1
shift
if [ "$(id -u)" != 0 ]; then
  echo "Skipped: this test needs root."
  exit 77
fi

/usr/bin/python3 -B "$@"
case $state:$? in
  Fixed:0) ;;
  *:77) exit 77 ;;
  Open:1) echo "The bug stands, as expected." ;;
  Open:0) echo "The bug did not show. If it is mended, mark the script as Fixed." && exit 1 ;;
  *) exit 1 ;;
esac
