# Sourced by the launchers and scripts. Exports JAVA_HOME as a JDK 25 or later, or exits.

is_supported_jdk() {
  local major_version
  [ -x "$1/bin/java" ] && [ -f "$1/release" ] || return 1
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${major_version:-0}" -ge 25 ]
}

find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Pinlog needs JDK 25; none is in JAVA_HOME, PATH or /usr/lib/jvm." >&2
  echo "Install one (package openjdk-25-jdk, or Eclipse Temurin 25) and set JAVA_HOME." >&2
  exit 1
}

find_jdk
