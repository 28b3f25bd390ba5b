# Sourced after common.sh by the scripts that need Python packages.

# python_with PACKAGE...: installs them in a virtual environment under target/, and puts that first on the path.
python_with() {
    local venv=${CARGO_TARGET_DIR:-$PWD/target}/python
    install_packages python3 python3 python3-venv
    [[ -x $venv/bin/pip ]] || python3 -m venv "$venv"
    source "$venv/bin/activate"
    pip install --quiet --disable-pip-version-check "$@"
}
