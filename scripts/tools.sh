# Sourced from the repository's root. Puts the programs that the tests need on the PATH.

source scripts/install_tool.sh

# Debian 12 has Node.js 18, whose npm can install a later one.
install_debian_node() {
  install_debian_packages npm
  npm install --global --prefix "$tools_directory/nodejs" --loglevel error node@22 npm@11
}

# First, so that a machine that cannot get it fails before anything else is installed.
report_missing_seaweedfs() {
  echo "cannot install SeaweedFS, which comes only from conda-forge: put micromamba (one executable, which" \
    "needs no root), conda or SeaweedFS's weed on the PATH, and run this again" >&2
  return 1
}
install_tool seaweedfs report_missing_seaweedfs weed version

install_nextest_from_source() { cargo install --quiet --locked --root "$tools_directory/cargo-nextest" cargo-nextest; }
install_tool cargo-nextest install_nextest_from_source cargo nextest show-config version

install_tool curl "install_debian_packages curl" curl --version
install_tool xz "install_debian_packages xz-utils" xz --version
install_tool libxml2 "install_debian_packages libxml2-utils" xmllint --version
install_tool openssl "install_debian_packages openssl" openssl version
# conda-forge has neither this PKCS #11 token nor its client.
{ command -v softhsm2-util && command -v pkcs11-tool; } >/dev/null || install_debian_packages softhsm2 opensc
install_tool python=3.12 "install_debian_packages python3 python3-venv" \
  python3 -c 'import ensurepip, sys; sys.exit(sys.version_info < (3, 11))'
install_tool nodejs=22 install_debian_node \
  node -e 'process.exit(+(process.version.localeCompare("v20.19.3", "en", { numeric: true }) < 0))'

scripts/install-node-tools

# conda-forge has no Chromium. Playwright's own build needs no root.
if [[ -z ${CHROMIUM:-} ]] && ! CHROMIUM=$(command -v chromium); then
  if [[ $EUID == 0 ]]; then
    install_debian_packages chromium
    CHROMIUM=$(command -v chromium)
  else
    npx playwright-core install --no-shell chromium
    CHROMIUM=$(node --print 'require("playwright-core").chromium.executablePath()')
  fi
fi
export CHROMIUM
