# shellcheck shell=bash
# Functions shared by bin/sealstore and scripts/. The caller sets root_directory.

exit_with_error() {
  echo "sealstore: $*" >&2
  exit 1
}

# Exports JAVA_HOME=$1 if that directory holds Java 25 or later. Reads the release file, because
# starting a JVM to query its version would delay every command.
try_java_home() {
  local version_pattern='JAVA_VERSION="([0-9]+)'
  [[ -x $1/bin/java && -f $1/release && $(<"$1/release") =~ $version_pattern ]] &&
    ((BASH_REMATCH[1] >= 25)) && export JAVA_HOME=$1
}

select_java_home() {
  local candidate
  try_java_home "${JAVA_HOME:-}" && return
  candidate=$(command -v java) && candidate=$(readlink -f "$candidate") &&
    try_java_home "${candidate%/bin/java}" && return
  for candidate in /usr/lib/jvm/*; do
    try_java_home "$candidate" && return
  done
  [[ -x /usr/libexec/java_home ]] && try_java_home "$(/usr/libexec/java_home -v 25+)" && return
  exit_with_error "no JDK 25 found in JAVA_HOME='${JAVA_HOME:-}', PATH or /usr/lib/jvm." \
    "Install one ('apt-get install openjdk-25-jdk-headless' or" \
    "'brew install --cask temurin@25') or set JAVA_HOME."
}

run_maven() {
  command -v mvn >/dev/null || exit_with_error "mvn not found on PATH." \
    "Install Maven 3.8.7 or later ('apt-get install maven' or 'brew install maven')."
  local commit=""
  [[ -e ${root_directory:?}/.git ]] &&
    commit=$(git -C "$root_directory" describe --always --dirty --exclude='*' 2>/dev/null || true)
  (cd "$root_directory" &&
    mvn --batch-mode --no-transfer-progress "-Dbuild.suffix=${commit:++$commit}" "$@")
}

# Builds the module $1, which is not part of the distribution, and prints its class path.
build_tool_classpath() {
  local target_directory=${root_directory:?}/$1/target
  run_maven --quiet -Pquick -DskipTests --projects "$1" --also-make package \
    dependency:build-classpath -DincludeScope=runtime -Dmdep.outputFile=target/classpath >&2 &&
    echo "$target_directory/classes:$(<"$target_directory/classpath")"
}
