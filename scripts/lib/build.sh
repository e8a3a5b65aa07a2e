# Sourced by scripts that run the checkout's build. Expects repository_root.

# Builds every module unless the last build is newer than all sources. Prints to standard error.
build_if_needed() (
  cd "$repository_root"
  mkdir -p target
  exec 9>target/build.lock
  flock 9
  if [ -f target/build.stamp ] && [ -d cli/target/lib ] && [ -z "$(find . \
    \( -name target -o -name .git -o -name dist -o -name node_modules \) -prune -o \
    \( -path '*/src/*' -o -name pom.xml -o -name '*.options' \) -newer target/build.stamp -print -quit)" ]; then
    return
  fi
  echo "Building Pinlog..." >&2
  touch target/build.started
  # protoc leaves the classes of deleted messages behind, and they no longer compile.
  [ -z "$(find api/src/main/proto -newer target/build.stamp 2>/dev/null)" ] || rm -rf api/target
  # Maven leaves the JARs of removed dependencies behind, where they would be on the class path.
  [ -z "$(find pom.xml ./*/pom.xml -newer target/build.stamp 2>&1)" ] || rm -rf cli/target/lib
  scripts/mvn --quiet --threads 1C -Dmaven.test.skip=true package >&2
  mv target/build.started target/build.stamp
)

# get_class_path MODULE... prints the class path of a node, preceded by the given modules.
get_class_path() {
  local module
  for module; do printf '%s:' "$repository_root/$module/target/classes"; done
  echo "$repository_root/cli/target/lib/*"
}

# Runs `pinlog optimize`, as an installation does, once for each build. Needs run-java.sh.
optimize_if_needed() (
  exec 9>"$repository_root/target/optimize.lock"
  flock 9
  if [ ! -f "$(get_aot_cache_file "$repository_root/cli/target/lib")" ]; then
    PINLOG_JAVA_OPTIONS='' "$repository_root/pinlog" optimize >&2
  fi
)
