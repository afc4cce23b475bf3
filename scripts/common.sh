# shellcheck shell=bash
# Functions that the scripts share. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
tools_directory=$PWD/build/tools
PATH=$PATH:/usr/sbin:/sbin:$tools_directory/usr/bin:$tools_directory/usr/sbin

# One job per core, and at most one per GiB of memory, which is what a compiler process can need.
get_default_job_count() {
  awk -v cores="$(nproc)" '/^MemTotal:/ { gib = int($2 / 2^20) + 1; print (gib < cores ? gib : cores) }' /proc/meminfo
}
job_count=${JOBS:-$(get_default_job_count)}

# Arguments: groups of scripts/packages.txt.
list_packages() {
  local group
  for group in "$@"; do
    awk -v group="$group" -v architecture="$(dpkg --print-architecture)" \
      '$1 == group || $1 == group ":" architecture { for (field = 2; field <= NF; field++) print $field }' \
      scripts/packages.txt
  done
}

list_missing_packages() {
  local package
  for package in $(list_packages "$@"); do
    if [[ ! -d $tools_directory/usr/share/doc/$package &&
      $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      echo "$package"
    fi
  done
}

run_apt_get() {
  local command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@")
  if ((EUID == 0)); then "${command[@]}"; else sudo "${command[@]}"; fi
}

unpack_package() (
  mkdir -p "$tools_directory"
  cd "$tools_directory" || exit
  apt-get -qq download "$1"
  dpkg-deb --extract "$1"_*.deb .
  rm "$1"_*.deb
)

# Arguments: groups of scripts/packages.txt. Needs root or sudo only if a package is missing.
install_packages() {
  local packages servers server
  mapfile -t packages < <(list_missing_packages "$@")
  mapfile -t servers < <(list_missing_packages "${@/%/-servers}")
  ((${#packages[@]} + ${#servers[@]} > 0)) || return 0
  echo "Installing ${packages[*]} ${servers[*]}" >&2
  run_apt_get update
  run_apt_get install --no-install-recommends "${packages[@]}" >/dev/null
  for server in "${servers[@]}"; do unpack_package "$server"; done
}

# Concurrent scripts can share a build directory, because this function and build_targets lock it.
# A configuration rewrites the files that a concurrent ctest reads, so it is repeated only with other options, or after
# a change of the CMake cache. The target build.ninja repeats it if the sources require that.
# Arguments: build_directory, CMake options.
configure_build() (
  options_path=$1/configured-options
  mkdir -p "$1"
  exec 9<"$1"
  flock 9
  if [[ $options_path -nt $1/CMakeCache.txt && -e $1/build.ninja && $(<"$options_path") == "${*:2}" ]]; then
    cmake --build "$1" --target build.ninja
  else
    CMAKE_GENERATOR=Ninja CMAKE_CXX_COMPILER_LAUNCHER=$(command -v ccache || true) \
      cmake -S . -B "$1" --log-level=WARNING "${@:2}" && echo "${*:2}" >"$options_path"
  fi
)

# Arguments: cross target, build_directory. scripts/cross-dependencies must have run.
configure_cross_build() {
  configure_build "$2" --toolchain "$PWD/cmake/toolchains/$1.cmake" -DCMAKE_UNITY_BUILD=ON \
    "-DCMAKE_FIND_ROOT_PATH=$PWD/build-$1/root" --no-warn-unused-cli
}

# Compilers have no timeout, so they yield to concurrent tests. Arguments: build_directory, targets.
build_targets() {
  flock "$1" nice -n 19 cmake --build "$1" --parallel "$job_count" --target "${@:2}"
}
