# Sourced by each reproduction. Argument: the unpacked installation. Exit status: 0 correct, 1 defect, 2 setup failure.
set -uo pipefail
fail_setup() { echo "SETUP FAILURE: $*" >&2; exit 2; }
[ -n "${JAVA_HOME:-}" ] && [ -x "${1:-}/bin/pinlog" ] || fail_setup "expected JAVA_HOME, and the installation directory as the first argument"
installation_directory=$(readlink -f "$1")
base_port=${BASE_PORT:-28000}
is_control=${CONTROL:-0}
export PINLOG_ADDRESS=127.0.0.1:$base_port PINLOG_JAVA_OPTIONS=${PINLOG_JAVA_OPTIONS:--Xmx768m}
export PATH=$installation_directory/bin:$JAVA_HOME/bin:$PATH
work_directory=$(mktemp -d)
cd "$work_directory" || exit 2
class_path="$installation_directory/lib/*:$(echo "$installation_directory"/maven/io/pinlog/pinlog-testkit/*/*.jar)"

clean_up() {
  cd "$work_directory" || return
  [ ! -d cluster ] || pinlog cluster stop --data-dir cluster >/dev/null 2>&1
  cd / && rm -rf "$work_directory"
}
trap clean_up EXIT

run_checked() { "$@" >"$work_directory/output.log" 2>&1 || fail_setup "$*: $(cat "$work_directory/output.log")"; }
start_cluster() { run_checked pinlog cluster start --nodes 1 --partitions 2 --base-port "$base_port" --data-dir cluster "$@"; }

# build_release NAME [LIBRARY_JAR] compiles standard input to NAME.jar, and nests the library as lib/fees.jar.
build_release() {
  mkdir -p "$1/classes/lib"
  { echo 'import io.pinlog.sdk.*; import java.time.*; import java.util.*;'; cat; } >"$1/Source.java"
  [ -z "${2:-}" ] || cp "$2" "$1/classes/lib/fees.jar"
  run_checked javac --release 17 -proc:none -cp "$class_path:${2:-.}" -d "$1/classes" "$1/Source.java"
  run_checked jar --create --file "$1.jar" -C "$1/classes" .
}

# build_library JAR PACKAGE EXPRESSION writes a JAR whose PACKAGE.Fees.getFee() returns EXPRESSION.
build_library() {
  local directory
  directory=$(mktemp -d -p "$work_directory")
  echo "package $2; public class Fees { public static long getFee() { return $3; } }" >"$directory/Fees.java"
  run_checked javac --release 17 -d "$directory/classes" "$directory/Fees.java"
  run_checked jar --create --file "$1" -C "$directory/classes" .
}

get_state() { curl -s "http://$PINLOG_ADDRESS/v1/workflows/$1" | jq -cS .state; }

# report_result EXPECTED FOUND
report_result() {
  echo "expected: $1"
  echo "found:    $2"
  [ "$1" = "$2" ] && exit 0 || exit 1
}
