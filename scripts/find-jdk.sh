# shellcheck shell=bash
# Sourced by the other scripts. find_jdk exports JAVA_HOME as a JDK 25 or newer, or fails.

is_jdk_25() {
  [ -x "$1/bin/javac" ] && grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"
}

find_jdk() {
  local home on_path
  on_path=$(readlink -f "$(command -v javac)" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* ~/.cache/jigsaw/jdk/lib/jvm; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return
  echo "jigsaw needs a JDK 25 and found none. Install one (apt install openjdk-25-jdk," \
    "brew install openjdk@25, or https://adoptium.net), or set JAVA_HOME to it." >&2
  exit 2
}

# Java decodes arguments and file names by the locale, and loses all but ASCII if there is none, or if
# any part of it is not installed. That makes `locale` complain, in a sentence.
default_to_utf8() {
  case "$(locale charmap 2>&1)" in
    ANSI_X3.4-1968 | US-ASCII | *' '*) export LC_ALL=C.UTF-8 ;;
  esac
}
