# Sourced by the launchers, after find-jdk.sh.

# get_aot_cache_file LIBRARY_DIRECTORY prints the path of the JVM cache: beside that directory or, for
# a read-only installation, in the user's cache directory. A cache fits only one set of JARs and one
# JDK, so its name includes a checksum of both.
get_aot_cache_file() {
  local checksum name directory=${1%/*}
  checksum=$(stat -L -c '%n %s %Y' "$1"/*.jar "$JAVA_HOME/lib/modules" 2>/dev/null | cksum) || true
  name=pinlog-${checksum%% *}.aot
  if [ ! -r "$directory/$name" ] && [ ! -w "$directory" ]; then
    directory=${XDG_CACHE_HOME:-${HOME:-}/.cache}/pinlog
  fi
  echo "$directory/$name"
}

# run_java CLASS_PATH EXAMPLES_DIRECTORY MAIN_CLASS [ARGUMENT...]
# The last entry of CLASS_PATH is LIBRARY_DIRECTORY/*, which is the class path of nodes.
# PINLOG_JAVA_OPTIONS comes last, so it overrides the heap limit.
run_java() {
  local class_path=$1 examples_directory=$2 java_options
  local node_class_path=${class_path##*:} options_directory=${BASH_SOURCE[0]%/*} aot_cache_file
  aot_cache_file=$(get_aot_cache_file "${node_class_path%/*}")
  shift 2
  read -r -a java_options <<<"${PINLOG_JAVA_OPTIONS:-}"
  # Most commands end before the optimizing compiler pays off.
  case "$1 ${2:-} ${3:-}" in
    *" node "*)
      (($(nproc) > 1)) || java_options=("@$options_directory/one-core.options" "${java_options[@]}")
      # Logic that exhausts the heap must not end a store that it shares the process with.
      [[ " $* " != *" --in-process-worker "* ]] || java_options=(-XX:-ExitOnOutOfMemoryError "${java_options[@]}")
      java_options=("@$options_directory/node.options" "${java_options[@]}")
      ;;
    *" import start" | *" import verify" | *" stream export" | *" backup "*) ;;
    io.pinlog.cli.Main*) java_options=(-XX:TieredStopAtLevel=1 "${java_options[@]}") ;;
  esac
  if [ "$class_path" = "$node_class_path" ] && [ -r "$aot_cache_file" ] && [ -r "$aot_cache_file.classes" ]; then
    java_options=(-XX:AOTCache="$aot_cache_file" -Xlog:aot=off "${java_options[@]}")
  fi
  # The JVM decodes arguments and paths with the locale's charset.
  [[ $(locale charmap 2>/dev/null) == UTF-8 ]] || export LC_ALL=C.UTF-8
  exec "$JAVA_HOME/bin/java" -Xmx2g "@$options_directory/common.options" -Dpinlog.examples="$examples_directory" \
    -Dpinlog.class.path="$node_class_path" -Dpinlog.aot.cache="$aot_cache_file" \
    "${java_options[@]}" -cp "$class_path" "$@"
}
