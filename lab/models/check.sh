#!/bin/bash
# Checks restart_rule.pml with spin, and prints "holds" or "violated" with the number of states.
#   check.sh REPLICAS CANDIDATES TERMS ENTRIES RESTARTS [PLANTED_RULE]
set -euo pipefail

model=$(realpath "$(dirname "$0")/restart_rule.pml")
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"

spin -DN="$1" -DCANDIDATES="$2" -DTERMS="$3" -DENTRIES="$4" -DRESTARTS="$5" ${6:+-D"$6"} -a "$model"
cc -O2 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=16000 -o pan pan.c
./pan -n -m100000 -w26 > report

states=$(awk '/states, stored/ {print $1}' report)
if grep -q 'assertion violated' report; then
  echo "violated after $states states"
elif grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report; then
  echo "holds in $states states"
else
  cat report >&2
  exit 1
fi
