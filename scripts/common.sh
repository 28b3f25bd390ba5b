# Sourced by the other scripts: moves to the top of the tree, checks what a build and a launch need, and can install the rest.
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

need() {
    command -v "$1" >/dev/null && return
    echo "$2, and run this again" >&2
    exit 1
}

command -v cargo >/dev/null || PATH=$PATH:$HOME/.cargo/bin
need cargo "Rust is not installed; get it from https://rustup.rs"
need "${CC:-cc}" "There is no C compiler; install one (on Debian, build-essential)"

TARGET=$(realpath -m "${CARGO_TARGET_DIR:-target}")
TOOLS=${XDG_CACHE_HOME:-$HOME/.cache}/patchswarm-tools
# micromamba refuses a folder that anything else has written to.
CONDA_TOOLS=$TOOLS/conda
PATH=$PATH:/usr/sbin:/sbin:$TOOLS/bin:$CONDA_TOOLS/bin:$CONDA_TOOLS/lib/dotnet

# Work that runs beside the tests holds this lock shared. The tests with deadlines wait to hold it alone.
BUSY_LOCK=$TARGET/busy.lock

# A launch holds several descriptors for each of its peers.
ulimit -n "$(ulimit -Hn)" 2>/dev/null || true

has_programs() {
    # shellcheck disable=SC2086
    type $1 &>/dev/null
}

# install_packages "PROGRAM..." PACKAGE...: installs Debian's packages unless the programs are there.
install_packages() {
    local programs=$1
    shift
    has_programs "$programs" && return
    if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
        echo "Install $* (as Debian names them), and run this again" >&2
        return 1
    fi
    echo "Installing $*" >&2
    with_apt env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install -qq --no-install-recommends "$@"
}

# with_apt COMMAND...: runs it with fresh lists of packages. Scripts take turns, since apt does not wait for the lists' lock.
with_apt() {
    flock --close /run/lock/patchswarm-apt sh -c 'apt-get update -qq; exec "$@"' sh "$@"
}

# Unpacks Debian's chronyd among the tools. Installing the package would start a service that sets this machine's clock.
unpack_chronyd() {
    has_programs chronyd && return
    if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
        echo "Install chrony, and run this again" >&2
        return 1
    fi
    local folder
    folder=$(mktemp -d)
    (cd "$folder" && with_apt apt-get download -qq chrony && dpkg -x chrony_*.deb . &&
        install -D usr/sbin/chronyd "$TOOLS/bin/chronyd")
    rm -rf "$folder"
    has_programs chronyd
}

# install_from_conda_forge "PROGRAM..." PACKAGE...: the same for what Debian lacks. It needs micromamba, and no root.
install_from_conda_forge() {
    local programs=$1 verb=create
    shift
    has_programs "$programs" && return
    if ! command -v micromamba >/dev/null; then
        echo "Install $* (as conda-forge names them) or micromamba, and run this again" >&2
        return 1
    fi
    echo "Installing $* in $CONDA_TOOLS" >&2
    mkdir -p "$(dirname "$CONDA_TOOLS")"
    (
        flock 9
        [[ ! -d $CONDA_TOOLS/conda-meta ]] || verb=install
        micromamba $verb --yes --quiet --prefix "$CONDA_TOOLS" --override-channels --channel conda-forge "$@"
    ) 9>"$CONDA_TOOLS.lock"
}

# Builds the programs, the examples and the C library in $TARGET/debug. The examples give the libraries the features
# that the tests' build gives them, so that nothing is compiled twice.
build_programs() {
    cargo build --locked --workspace --lib --bins --examples
}
