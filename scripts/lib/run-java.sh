# Sourced by the launchers, after find-jdk.sh.

# run_java CLASS_PATH EXAMPLES_DIRECTORY MAIN_CLASS [ARGUMENT...]
# PINLOG_JAVA_OPTIONS comes last, so it overrides the heap limit.
run_java() {
  local class_path=$1 examples_directory=$2 java_options
  shift 2
  read -r -a java_options <<<"${PINLOG_JAVA_OPTIONS:-}"
  # Most commands end before the optimizing compiler pays off.
  case "$1 ${2:-} ${3:-}" in
    *" node "*) # See Processes.NODE_COMPILER_OPTIONS.
      java_options=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:FreqInlineSize=70
        -XX:InlineSmallCode=700 "${java_options[@]}")
      ;;
    *" import start" | *" import verify" | *" stream export" | *" backup "*) ;;
    io.pinlog.cli.Main*) java_options=(-XX:TieredStopAtLevel=1 "${java_options[@]}") ;;
  esac
  # The JVM decodes arguments and paths with the locale's charset.
  [[ $(locale charmap 2>/dev/null) == UTF-8 ]] || export LC_ALL=C.UTF-8
  exec "$JAVA_HOME/bin/java" -Xmx2g --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -Dpinlog.examples="$examples_directory" \
    -Dpinlog.class.path="$class_path" "${java_options[@]}" -cp "$class_path" "$@"
}
