# Shared by the scripts beside it: finds Java, and builds Almanac when its sources have changed.
# The caller sets $root, the folder above bin/.

fail() {
  printf 'almanac: %s\n' "$*" >&2
  exit 1
}

# Succeeds if the folder $1 holds Java 25 or later, with the program $2.
is_recent_java() {
  [[ -x $1/bin/$2 && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

# Exports JAVA_HOME for a Java 25 that has the program $1 (java or javac), or returns 1.
find_java() {
  local on_path home
  on_path=$(readlink -f "$(command -v "$1")" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${on_path%/bin/*}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /usr/local/*jdk* ~/.sdkman/candidates/java/* ~/.jdks/* ~/.asdf/installs/java/* ~/.local/share/mise/installs/java/* \
    "${CONDA_PREFIX:-/opt/conda}/lib/jvm"; do
    if is_recent_java "$home" "$1"; then
      export JAVA_HOME=$home
      return
    fi
  done
  return 1
}

require_java() {
  find_java "$1" || fail "needs JDK 25 or later, and found none in JAVA_HOME, on the PATH or in the usual folders.
Install one in any of these ways, then run this command again:
  sudo apt install openjdk-25-jdk-headless      (Debian 13, Ubuntu 24.04 and later)
  sudo dnf install java-25-openjdk-devel        (Fedora, RHEL)
  conda install -c conda-forge openjdk=25
  unpack one from https://adoptium.net/temurin/releases/?version=25 and set JAVA_HOME to its folder"
}

require_build_tools() {
  require_java javac
  command -v mvn >/dev/null ||
    fail "needs Maven 3.8 or later to build. Install it (sudo apt install maven), then run this command again."
}

list_sources() {
  (cd "$root" && find pom.xml .mvn ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z)
}

digest_sources() {
  list_sources | (cd "$root" && xargs -0 sha256sum) | sha256sum | cut -c1-16
}

# Sets $lib to the folder of jars that matches the sources, building it if there is none. A build is named after the
# sources' content and never changes, so running nodes keep theirs, and a copied tree needs no Maven.
find_or_build() {
  if [[ ! -e $root/pom.xml ]]; then
    lib=$root/lib
    return
  fi
  lib=$root/.build/$(digest_sources)
  [[ -d $lib ]] && return
  mkdir -p "$root/.build"
  (
    flock 9
    [[ -d $lib ]] || build
  ) 9>"$root/.build/lock"
}

# Builds from a copy of the sources, so that it can't disturb a Maven run or an IDE that is using target/.
build() {
  require_build_tools
  local work=$root/.build/work log=$root/.build/maven.log
  echo "Building Almanac (the first build also downloads its libraries)..." >&2
  rm -rf "$work"
  mkdir "$work"
  list_sources | (cd "$root" && xargs -0 cp --parents -t "$work")
  if ! (cd "$work" && mvn -B -q -Pdist -Dmaven.test.skip -pl bench -am package) >"$log" 2>&1 </dev/null 9>&-; then
    head -n 40 "$log" >&2
    fail "the build failed. Maven's whole output is in $log"
  fi
  mv "$work/cli/target/lib" "$lib"
  rm -rf "$work"
  remove_old_builds
}

# Keeps the two newest builds, and any that a running process was started from.
remove_old_builds() {
  local old
  ls -dt "$root"/.build/*/ | tail -n +3 | while read -r old; do
    grep -qsFf - /proc/[0-9]*/cmdline <<<"$old" || rm -rf "$old"
  done
}

# Adds to $options what lets Java map an upload's classes, parsed and linked, from the user's cache. An archive fits one
# build and one Java. Without one, this process lists its classes, and they are archived after it. See journal/senders.md.
use_class_archive() {
  local folder=${XDG_CACHE_HOME:-${HOME:+$HOME/.cache}} fit
  # Java reads these characters in a path as a list or a pattern.
  [[ $folder == /* && $folder != *[:%]* ]] || return 0
  fit=$(stat -Lc '%n %s %Y' "$lib"/almanac-*.jar "$JAVA_HOME/lib/modules" 2>&1 | sha256sum) || return 0
  local archive=$folder/almanac/upload-${fit:0:16}
  if [[ -O $archive.jsa ]]; then
    options+=("-XX:SharedArchiveFile=$archive.jsa" '-Xlog:cds*=off,aot*=off:stderr')
  elif (umask 077 && mkdir -p "$folder/almanac" && [[ -O $folder/almanac ]] && : >"$archive.$$") 2>/dev/null; then
    (archive_classes_later "$archive" </dev/null &>/dev/null &)
    options+=("-XX:DumpLoadedClassList=$archive.$$")
  fi
}

archive_classes_later() {
  local open
  # Nobody is to wait for it at a pipe, a lock or a mount.
  for open in /proc/self/fd/*; do
    open=${open##*/}
    ((open < 3)) || exec {open}>&-
  done
  cd /
  tail -f -s 0.2 --pid=$$ /dev/null || true
  # A run that got no outcome lacks most of the classes.
  if grep -qF 'Outcome$Committed' "$1.$$" && exec 9<"${1%/*}" && flock -n 9 && [[ ! -e $1.jsa ]]; then
    ls -t "${1%-*}"-*.jsa | tail -n +3 | xargs -rd '\n' rm -f || true
    find "${1%/*}" -name 'upload-*' ! -name '*.jsa' -mtime +0 -delete
    nice "$JAVA_HOME/bin/java" "${options[@]}" -Xshare:dump -XX:+AOTClassLinking "-XX:SharedClassListFile=$1.$$" \
      "-XX:SharedArchiveFile=$1.draft" -cp "$lib/almanac-cli.jar" && sync "$1.draft" && mv "$1.draft" "$1.jsa" ||
      rm -f "$1.draft"
  fi
  rm -f "$1.$$"
}
