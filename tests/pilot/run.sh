#!/usr/bin/env bash
# Runs every scenario, and demands clean verdicts where ctest is content with intact ones. Usage: run.sh CHAINWITNESS
set -uo pipefail

scenarios=("$(dirname "$0")"/scenarios/*.sh "$(dirname "$0")"/{many-servers,ovn}.sh)
failed=()
for scenario in "${scenarios[@]}"; do
  name=$(basename "$scenario" .sh)
  echo "== $name"
  PILOT_TIMING=1 "$scenario" "$1" || failed+=("$name")
done
# No tagger can hold a frame at a port that is right on a switch in user space.
echo "== ovn-plain"
PILOT_TIMING='' PILOT_PLAIN_PLUG=1 "$(dirname "$0")/ovn.sh" "$1" || failed+=(ovn-plain)
jq -cn --argjson count $((${#scenarios[@]} + 1)) '{scenarios: $count, failed: $ARGS.positional}' --args "${failed[@]}"
((${#failed[@]} == 0))
