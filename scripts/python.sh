# Sourced after common.sh by the scripts that need Python packages.

# python_with PACKAGE...: installs them in a virtual environment under target/, and puts that first on the path.
python_with() {
    local venv=$TARGET/python
    install_packages python3 python3 python3-venv
    mkdir -p "$TARGET"
    (
        flock 9
        [[ -x $venv/bin/pip ]] || python3 -m venv "$venv"
        "$venv/bin/pip" install --quiet --disable-pip-version-check "$@"
    ) 9>"$venv.lock"
    source "$venv/bin/activate"
}
