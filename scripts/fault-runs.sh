#!/usr/bin/env bash
# Plays a judged load through every fault that docs/internals/fault-runs.md lists, one fresh cluster each.
#
#   scripts/fault-runs.sh                    all of them, in about half an hour
#   scripts/fault-runs.sh cut region         only these
#   AGENTS=6000 scripts/fault-runs.sh kill   at the standard load
#
# Further options for 'jigsaw bench' go in BENCH_OPTIONS. Each run's output is kept in LOGS.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
logs=${LOGS:-run/fault-runs}
agents=${AGENTS:-480}
fleet="--agents $agents --lead $((30 + agents / 400))s --duration"

# In a run of 40 s, the dark squad returns at 19.7 s.
runs=(
  "kill        $fleet 40s --fault kill:n1@5s+5s --fault kill:n2@30s+5s"
  "pause       $fleet 40s --fault pause:n1@4s+5s --fault pause:n2@14s+5s --fault pause:n3@28s+5s"
  "cut         $fleet 40s --fault cut:n1@4s+6s --fault cut:n2@14s+6s --fault cut:n3@28s+6s"
  "mute        $fleet 40s --fault mute:n1@4s+6s --fault mute:n2@14s+6s --fault mute:n3@28s+6s"
  "deaf        $fleet 40s --fault deaf:n1@4s+6s --fault deaf:n2@14s+6s --fault deaf:n3@28s+6s"
  "slow-disk   $fleet 60s --fault slow-disk:n1@4s+12s --fault slow-disk:n2@22s+12s --fault slow-disk:n3@42s+12s"
  "full-disk   $fleet 50s --fault low-disk:n1@4s+10s --fault full-disk:n2@20s+10s"
  "lost-disk   $fleet 60s --fault empty:n1@5s+2s --fault old:n2@30s+20s"
  "corrupt     $fleet 80s --fault corrupt-checkpoint:n1@8s+1s --fault corrupt-raft:n2@20s+1s --fault corrupt-ledger:n3@32s+1s --fault corrupt-evidence:n1@48s+1s --fault empty:n2@68s+1s"
  "restart-all $fleet 60s --fault kill:all@8s+2s --fault kill:all@29s+2s"
  "two-down    $fleet 40s --fault kill:n1,n2@8s+8s"
  "dead        $fleet 50s --nodes 4 --fault dead:n1@8s+15s"
  "reader      $fleet 40s --fault stalled-reader:all@2s+35s"
  "replay-flap $fleet 40s --preset flapping"
  "replay-kill $fleet 40s --fault kill:n1@20.2s+8s"
  "region-replay --preset region-replay --agents $((agents > 1000 ? agents : 1000)) --duration 60s --lead 45s"
  "region      --agents $((agents > 1000 ? agents : 1000)) --duration 50s --lead 40s --rate 5 --nodes 6 --fault region:n4,n5,n6@6s+30s"
  "overload    $fleet 60s --preset demo --rate ${OVERLOAD_RATE:-300} --node-cpus 0/0/0 --overload"
  "scripted"
)

for name in "$@"; do
  if ! printf '%s\n' "${runs[@]%% *}" | grep -qxF -- "$name"; then
    echo "There is no run named $name. The runs are: ${runs[*]%% *}" >&2
    exit 2
  fi
done

play() {
  if [ "$1" = scripted ]; then
    source scripts/find-jdk.sh
    require_jdk
    mvn -B -q -pl tests/system-tests -am test -Dtest=jigsaw.system.FaultsTest,FloodTest,DisasterTest -Dtest.excluded= \
      -Dsurefire.failIfNoSpecifiedTests=false
  else
    # shellcheck disable=SC2086 # The options are separate words.
    ./jigsaw bench $2 ${BENCH_OPTIONS:-}
  fi
}

mkdir -p "$logs"
failed=0
for run in "${runs[@]}"; do
  read -r name options <<<"$run"
  [[ $# -eq 0 || " $* " == *" $name "* ]] || continue
  if play "$name" "$options" >"$logs/$name.txt" 2>&1; then
    echo "passed  $name"
  else
    echo "FAILED  $name, see $logs/$name.txt"
    failed=1
  fi
done
exit $failed
