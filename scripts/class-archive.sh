# shellcheck shell=bash
# Sourced by the launchers. A class-data archive shortens the start of a command.

# add_node_options NODE_DIR: adds to the array `java`. A node makes its own archive, from this list.
add_node_options() {
  java+=(-XX:DumpLoadedClassList="$1/classes.list")
  if [ -f "$1/classes.jsa" ]; then
    java+=(-XX:SharedArchiveFile="$1/classes.jsa" -XX:+VerifySharedSpaces)
  fi
  java+=("@$1/jvm.options")
}

# add_agent_options: adds to the array `java`. A robot's computer is small, and one agent's work is
# light, so its heap grows only as far as it is used.
add_agent_options() {
  java+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms16m
    -XX:MinHeapFreeRatio=10 -XX:MaxHeapFreeRatio=30 -XX:-ShrinkHeapInSteps)
}

# add_gateway_options: adds to the array `java`. This heap carries 2,000 robots, and an eighth of it
# holds their events while the cluster is out of reach. A later -Xmx replaces it.
add_gateway_options() {
  java+=(-XX:+UseZGC -Xmx700m -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem)
  # A gateway starts under its full load, so it compiles as a node does: rare branches too, which
  # would otherwise discard the hot code at a window's end, and with less inlining.
  java+=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0)
  java+=(-XX:FreqInlineSize=70 -XX:InlineSmallCode=600 -XX:MaxInlineLevel=6)
  java+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off:stderr -Dio.netty.leakDetection.level=disabled)
}

# add_order_options ARGS...: adds to the array `java`. An order for one region is over before the
# optimizing compiler repays its work.
add_order_options() {
  if [[ ${1:-} =~ ^(agent|mission)$ && $* == *" --region"* && $* == *" --reason"* ]]; then
    java+=(-XX:TieredStopAtLevel=1)
  fi
}

# run_with_archive ARCHIVE COMMAND JAVA ARGS...: runs Java with the archive, and does not return.
# The first `status` that succeeds makes it, since that loads what every query needs: TLS, HTTP
# and JSON. Java ignores an archive that other jars made.
run_with_archive() {
  local archive=$1 command=$2 binary=$3 status=0
  shift 3
  if [ -f "$archive" ] && [ "$command" != node ]; then
    exec "$binary" -XX:SharedArchiveFile="$archive" "$@"
  elif [ "$command" != status ] || ! mkdir -p "${archive%/*}" 2>/dev/null || [ ! -w "${archive%/*}" ]; then
    exec "$binary" "$@"
  fi
  # Under its own name until it is whole, since another command may start meanwhile.
  "$binary" -XX:ArchiveClassesAtExit="$archive.$$" "$@" || status=$?
  if [ $status = 0 ] && [ -f "$archive.$$" ]; then mv -f "$archive.$$" "$archive"; fi
  rm -f "$archive.$$"
  exit $status
}
