//! Asks `lsof` who has a file open. macOS comes with it, and has no `/proc`.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::FileContext;

use super::Users;

/// Not left to `PATH`, which a launcher's child need not have.
const PROGRAM: &str = if cfg!(target_os = "macos") { "/usr/sbin/lsof" } else { "lsof" };

/// Those of these canonical paths that one of this user's processes has open or mapped.
pub(crate) fn find_users(paths: &BTreeSet<PathBuf>) -> Result<Users, Error> {
    let mut users = Users::new();
    if paths.is_empty() {
        return Ok(users);
    }
    // Each field is a letter, a value and a zero byte. Nothing is looked up over the network.
    let mut command = Command::new(PROGRAM);
    command.args(["-n", "-P", "-l", "-w", "-F", "pcn0"]).stdin(Stdio::null());
    let listed = match command.output() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(users),
        listed => listed.to("run", Path::new(PROGRAM))?,
    };
    let (mut id, mut name) = Default::default();
    for field in listed.stdout.split(|&byte| byte == 0) {
        match field.trim_ascii_start() {
            [b'p', value @ ..] => id = String::from_utf8_lossy(value),
            [b'c', value @ ..] => name = String::from_utf8_lossy(value),
            [b'n', value @ ..] => {
                let path = paths.get(Path::new(OsStr::from_bytes(&unescaped(value))));
                let file = path
                    .filter(|path| !patchswarm_runtime::files::is_folder(path).unwrap_or(false));
                users.extend(file.map(|path| (path.clone(), format!("{name} (process {id})"))));
            }
            _ => {}
        }
    }
    Ok(users)
}

/// Depending on the locale, a byte outside ASCII is printed as `\xc3`.
fn unescaped(mut name: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let [first, rest @ ..] = name {
        let digits = name.strip_prefix(b"\\x").and_then(|it| str::from_utf8(it.get(..2)?).ok());
        let escaped = digits.and_then(|digits| u8::from_str_radix(digits, 16).ok());
        bytes.push(escaped.unwrap_or(*first));
        name = if escaped.is_some() { &name[4..] } else { rest };
    }
    bytes
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;

    use super::*;

    #[test]
    fn lsof_names_the_user_of_an_open_file_and_of_no_other() {
        if Command::new(PROGRAM).arg("-v").output().is_err() {
            return writeln!(std::io::stderr(), "SKIPPED: lsof is not installed").unwrap();
        }
        let folder = tempfile::tempdir().unwrap();
        let paths = ["caf\u{e9} 1.pak", "idle"];
        let [used, idle] = paths.map(|name| folder.path().canonicalize().unwrap().join(name));
        let _game = File::create(&used).unwrap();
        let users = find_users(&[used.clone(), idle].into()).unwrap();
        assert_eq!(users.keys().collect::<Vec<_>>(), [&used]);
        assert!(users[&used].contains("(process "));
    }
}
