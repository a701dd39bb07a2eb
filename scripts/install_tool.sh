# Sourced from the repository's root. Defines `install_tool`, which puts a program on the PATH. A missing or
# outdated one is installed from conda-forge into target/ if micromamba or conda is there, which needs
# no root, and otherwise with apt-get.

tools_directory=$PWD/target/tools

install_debian_packages() {
  if ! command -v apt-get >/dev/null; then
    echo "cannot install $*: install that, or micromamba, and run this again" >&2
    return 1
  fi
  local as_root=(env DEBIAN_FRONTEND=noninteractive)
  [[ $EUID == 0 ]] || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -y -qq --no-install-recommends "$@" >/dev/null
}

# Usage: install_tool CONDA_PACKAGE DEBIAN_COMMAND CHECK_COMMAND...
install_tool() {
  local package=$1 debian_command=$2 prefix=$tools_directory/${1%%=*} conda
  shift 2
  export PATH=$prefix/bin:$PATH
  "$@" &>/dev/null && return
  echo "installing $package" >&2
  if conda=$(command -v micromamba || command -v conda); then
    "$conda" create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$package"
  else
    $debian_command
  fi
  hash -r
  "$@" >/dev/null || { echo "the system's version is too old: install $package" >&2 && return 1; }
}
