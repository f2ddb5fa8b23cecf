#!/usr/bin/env bash
# Runs every scenario, and demands clean verdicts where ctest is content with intact ones. Usage: run.sh CHAINWITNESS
set -uo pipefail

scenarios=("$(dirname "$0")"/scenarios/*.sh "$(dirname "$0")"/ovn.sh)
failed=()
for scenario in "${scenarios[@]}"; do
  name=$(basename "$scenario" .sh)
  echo "== $name"
  PILOT_TIMING=1 "$scenario" "$1" || failed+=("$name")
done
jq -cn --argjson count ${#scenarios[@]} '{scenarios: $count, failed: $ARGS.positional}' --args "${failed[@]}"
((${#failed[@]} == 0))
