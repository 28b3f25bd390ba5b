//! Rot in an object that several releases, or several servers, share.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::read_manifest;

use crate::channels::{add_release, assert_gives, origin};
use crate::following::expect;
use crate::harness::{Launch, MIB, Process};

const VOUCH: &str = "vouch r2/public/release.manifest --publisher-key r1/publisher.key";

/// A base in `base` and its hotfix in `fix`, an object that both use, and a sound seeder of both.
fn hotfixed() -> (Launch, String, Process) {
    let launch = Launch::new(4 * MIB, "");
    add_release(&launch, 1, "--open");
    add_release(&launch, 2, "--open --keys r1 --base r1/public");
    launch.copy("r1/public", "base");
    launch.copy("r2/public", "fix");
    let manifest = read_manifest(&launch.path("fix/release.manifest")).unwrap();
    let mut names = manifest.objects().map(|it| format!("objects/{}", it.path()));
    let shared = names.find(|it| !launch.has(&format!("fix/{it}"))).unwrap();
    let seeder = launch.start("seed r2/public/release.manifest r2/public --also r1/public");
    (launch, shared, seeder)
}

/// It moves the file's time, as another server's repair would. Returns the sound bytes.
fn damage(path: &Path) -> Vec<u8> {
    let sound = fs::read(path).unwrap();
    File::options().write(true).open(path).unwrap().write_all_at(&[!sound[9]], 9).unwrap();
    sound
}

fn files_in(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|it| files_in(it.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then_some(path)),
    }
}

#[test]
fn a_hotfix_and_its_base_both_start_and_mend_an_object_that_they_share() {
    let (launch, shared, _seeder) = hotfixed();
    let sound = damage(&launch.path(&format!("base/{shared}")));
    let rotten = launch.read(&format!("base/{shared}"));
    let mut server = origin(&launch, "fix", "--also base");
    for (number, folder) in [(1, "base"), (2, "fix")] {
        expect(&mut server, "matched", &launch, number);
        assert!(launch.read(&format!("{folder}/{shared}")) == sound);
        let aside = files_in(launch.path(&format!("{folder}/objects.set-aside")));
        assert!(aside.iter().any(|it| fs::read(it).unwrap() == rotten));
    }
    launch.succeed(VOUCH);
    assert_gives(&launch, "r2/public/release.manifest", "v2");
    server.terminate().expect_success();
}

#[test]
fn a_folder_at_an_objects_name_is_set_aside() {
    let (launch, shared, _seeder) = hotfixed();
    let path = format!("base/{shared}");
    let sound = launch.read(&path);
    fs::remove_file(launch.path(&path)).and_then(|()| fs::create_dir(launch.path(&path))).unwrap();
    launch.write(&format!("{path}/notes"), "mine");
    origin(&launch, "base", "").expect("matched");
    assert!(launch.read(&path) == sound);
    let aside = files_in(launch.path("base/objects.set-aside"));
    assert!(aside.iter().any(|it| fs::read(it).unwrap() == b"mine"));
}

#[test]
fn a_link_to_a_rotten_object_is_replaced_and_what_it_led_to_is_left_alone() {
    let (launch, shared, _seeder) = hotfixed();
    launch.copy("base/objects", "fix/objects");
    let [target, link] = ["base", "fix"].map(|it| launch.path(&format!("{it}/{shared}")));
    fs::remove_file(&link).and_then(|()| symlink(&target, &link)).unwrap();
    drop(origin(&launch, "fix", ""));
    let time = target.metadata().unwrap().modified().unwrap();
    let sound = damage(&target);
    File::open(&target).unwrap().set_modified(time).unwrap();
    origin(&launch, "fix", "").expect("matched");
    assert!(fs::read(link).unwrap() == sound && fs::read(target).unwrap() != sound);
}

#[test]
fn a_running_server_takes_no_change_in_a_shared_folder_for_an_edit() {
    let (launch, shared, mut seeder) = hotfixed();
    seeder.terminate().end();
    launch.copy("base/objects", "fix/objects");
    let mut server = origin(&launch, "fix", "");
    launch.succeed(VOUCH);
    damage(&launch.path(&format!("fix/{shared}")));
    let mut player = launch.start("update r2/public/release.manifest --install game");
    server.expect("damaged");
    // As the server of another release would.
    launch.copy(&format!("base/{shared}"), "draft");
    fs::rename(launch.path("draft"), launch.path(&format!("fix/{shared}"))).unwrap();
    server.expect("matched");
    assert_eq!(player.expect("saved")["version"], "v2");
}

/// Any read of the old file's first sector fails. The file that replaces it has another number.
#[test]
#[cfg(target_os = "linux")]
fn a_bad_sector_in_an_object_with_two_names_is_mended() {
    use std::os::unix::fs::MetadataExt;

    let (launch, shared, _seeder) = hotfixed();
    let mut first = origin(&launch, "fix", "--also base");
    [1, 2].into_iter().for_each(|number| expect(&mut first, "progress", &launch, number));
    first.terminate().expect_success();
    let number = launch.path(&format!("base/{shared}")).metadata().unwrap().ino();
    let line = "origin fix/release.manifest fix --also base --key r1/origin-0.key --no-http --json";
    let mut command = launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port));
    let functions = format!(
        "#include <errno.h>\n#include <sys/stat.h>
        static int fails(int file) {{
            struct stat it;
            return !fstat(file, &it) && S_ISREG(it.st_mode) && it.st_ino == {number} && (errno = EIO);
        }}
        long pread64(int file, void *to, size_t len, long at) {{
            return at < 4096 && fails(file) ? -1 : syscall(SYS_pread64, file, to, len, at);
        }}
        long copy_file_range(int from, long *at, int to, long *to_at, size_t len, unsigned flags) {{
            return fails(from) ? -1 : syscall(SYS_copy_file_range, from, at, to, to_at, len, flags);
        }}"
    );
    launch.preload(&mut command, &functions);
    // So that no new file gets the old number.
    let _held = File::open(launch.path(&format!("base/{shared}"))).unwrap();
    let mut second = Process::spawn(command);
    [1, 2].into_iter().for_each(|number| expect(&mut second, "matched", &launch, number));
}

#[test]
fn an_old_release_that_takes_no_objects_keeps_no_other_from_starting() {
    let (launch, _, _seeder) = hotfixed();
    launch.copy("base/objects", "fix/objects");
    fs::remove_dir_all(launch.path("base/objects")).unwrap();
    launch.write("base/objects", "not even root can link into this");
    expect(&mut origin(&launch, "fix", "--also base"), "progress", &launch, 2);
}
