use patchswarm_trust::Object;

use super::*;
use crate::patch::{ObjectDownload, PARTIAL};

const OLD: [&[u8]; 3] = [&[1; 100], &[2; 2048], &[3; 7]];
const NEW: [&[u8]; 4] = [&[3; 7], &[4; 900], &[1; 100], &[0; 50]];

struct Home(TempDir);

fn release(contents: &[&[u8]]) -> Manifest {
    let objects = Vec::from_iter(contents.iter().map(|it| Object::of(it)));
    let terms = Terms { open: true, ..Terms::example(identity().id()) };
    Manifest::sign_objects(&objects, b"", [0; 16], 64, terms, &identity()).unwrap()
}

impl Home {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn folder(&self) -> PathBuf {
        self.0.path().join("objects")
    }

    fn path(&self, bytes: &[u8], suffix: &str) -> PathBuf {
        self.folder().join(Object::of(bytes).path() + suffix)
    }

    fn state(&self, name: &str, manifest: &Manifest) -> Arc<State> {
        Arc::new(State::open(self.0.path().join(name), manifest).unwrap())
    }

    fn download(&self, contents: &[&[u8]]) -> Result<ObjectDownload, Error> {
        let manifest = release(contents);
        let state = self.state(&manifest.id().to_string(), &manifest);
        ObjectDownload::open(self.folder().into(), None, &manifest, &identity(), &state)
            .map(|it| it.0)
    }

    fn get(&self, contents: &[&[u8]]) -> Vec<u32> {
        let download = self.download(contents).unwrap();
        let lacking = fetch(&download, contents);
        let Attempt::Saved(verified) = download.save(NEVER, CLEAR).unwrap() else { panic!() };
        assert!(download.hand_over(verified).unwrap());
        lacking
    }

    fn serve(&self, contents: &[&[u8]]) -> Result<(Source, Stored), Error> {
        let manifest = release(contents);
        let state = self.state("server", &manifest);
        Source::open(&self.folder(), false, &manifest, &identity(), &state, None, NEVER)
            .map(Option::unwrap)
    }

    fn rot(&self, bytes: &[u8]) {
        let file = File::options().write(true).open(self.path(bytes, "")).unwrap();
        let time = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(&[0xee], 5).and_then(|()| file.set_modified(time)).unwrap();
    }

    fn assert_holds(&self, contents: &[&[u8]]) {
        for bytes in contents {
            assert_eq!(fs::read(self.path(bytes, "")).unwrap(), *bytes);
            assert!(!self.path(bytes, PARTIAL).exists());
        }
    }
}

/// Writes the last slot of each generation that is lacking, and then the generation.
fn fetch(download: &ObjectDownload, contents: &[&[u8]]) -> Vec<u32> {
    let (patch, layout) = (&download.patch, &download.patch.layout);
    let lacking = patch.scan(NEVER, || Ok(())).unwrap().unwrap();
    for &generation in &lacking {
        patch.file.write(layout.offset(generation) + 31 * 64, &[0xcd; 64]).unwrap();
        patch.file.write(layout.offset(generation), contents[generation as usize]).unwrap();
    }
    lacking
}

#[test]
fn a_later_release_fetches_only_what_is_new_and_leaves_the_rest_untouched() {
    let home = Home::new();
    assert_eq!(home.get(&OLD), [0, 1, 2]);
    let (server, _) = home.serve(&OLD).unwrap();
    let before = server.patch.file.version().unwrap();
    assert_eq!(home.get(&NEW), [1]);
    home.assert_holds(&OLD);
    home.assert_holds(&NEW);
    assert_eq!(server.patch.file.version().unwrap().fingerprint, before.fingerprint);
}

#[test]
fn an_unfinished_download_has_no_object_under_its_own_name_and_serves_the_next_release() {
    let home = Home::new();
    fetch(&home.download(&OLD).unwrap(), &OLD);
    assert!(OLD.iter().all(|bytes| !home.path(bytes, "").exists()));
    assert_eq!(home.get(&NEW), [1]);
    home.assert_holds(&NEW);
}

#[test]
fn a_damaged_object_stays_as_it_is_until_its_replacement_is_verified() {
    let home = Home::new();
    home.get(&OLD);
    home.rot(OLD[1]);
    let (rotten, download) =
        (fs::read(home.path(OLD[1], "")).unwrap(), home.download(&OLD).unwrap());
    assert_eq!(fetch(&download, &[OLD[0], &[9; 2048], OLD[2]]), [1]);
    assert!(matches!(download.save(NEVER, CLEAR), Ok(Attempt::Damaged(it)) if it == [1]));
    download.cancel().unwrap();
    assert_eq!(fs::read(home.path(OLD[1], "")).unwrap(), rotten);
    home.assert_holds(&[OLD[0], OLD[2]]);
    assert!(!home.path(OLD[1], PARTIAL).exists());
}

#[test]
fn nothing_gets_its_name_without_a_yes_and_a_second_download_is_kept_out() {
    let home = Home::new();
    let download = home.download(&OLD).unwrap();
    assert!(matches!(home.download(&NEW), Err(Error::OutputInUse(_))));
    fetch(&download, &OLD);
    assert!(matches!(download.save(NEVER, &|| Ok(None)), Ok(Attempt::Abandoned)));
    assert!(!home.path(OLD[0], "").exists());
}

#[test]
fn a_server_names_a_missing_object_and_repairs_a_rotten_one() {
    let home = Home::new();
    home.get(&OLD);
    assert!(
        matches!(home.serve(&NEW), Err(Error::NoObject(path)) if path == home.path(NEW[1], ""))
    );
    assert_eq!(home.serve(&OLD).unwrap().1, Stored::Everything);
    home.rot(OLD[0]);
    let (server, _) = home.serve(&OLD).unwrap();
    assert_eq!(server.rotten_at_start, [0]);
    server.repair.write(0, OLD[0]).unwrap();
    assert!(matches!(server.save(NEVER), Ok(Attempt::Matched)));
    home.assert_holds(&OLD);
}

#[test]
fn a_servers_folder_that_is_away_for_a_moment_is_waited_for() {
    let (objects, plain) = (Home::new(), super::Home::new());
    objects.get(&OLD);
    fs::create_dir_all(plain.path("game/saves")).unwrap();
    fs::write(plain.path("game/pak"), OLD[0]).unwrap();
    let folder = Published::folder(&[("pak", OLD[0].into())]);
    for (path, opened) in [
        (objects.folder(), objects.serve(&OLD)),
        (plain.path(GAME), plain.serve(&folder, "state", false)),
    ] {
        let (file, away, mut bytes) =
            (opened.unwrap().0.patch.file, path.with_extension("away"), [0; 100]);
        // It closes the files.
        file.version().unwrap();
        fs::rename(&path, &away).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| file.read(0, &mut bytes).unwrap());
            std::thread::sleep(Duration::from_millis(50));
            fs::rename(&away, &path).unwrap();
        });
        assert_eq!(bytes, OLD[0]);
    }
}

#[test]
fn a_release_goes_on_with_what_a_withdrawn_one_has_gathered_of_their_objects() {
    let home = Home::new();
    let gathered = Arc::<crate::patch::Gathered>::default();
    home.get(&[&[5; 10]]);
    let open = |name, contents| {
        let manifest = release(contents);
        let (state, shared) = (home.state(name, &manifest), Some(gathered.clone()));
        let source =
            Source::open(&home.folder(), true, &manifest, &identity(), &state, shared, NEVER);
        (source.unwrap().unwrap().0, manifest)
    };
    let ((old, _), (new, manifest)) = (open("old", &OLD), open("new", &NEW));
    old.patch.home.disk.write(64, &[0xcd; 64]).unwrap();
    old.step_aside();
    drop(old);
    fs::remove_dir_all(home.0.path().join("old")).unwrap();

    let mut slot = [0; 64];
    new.patch.home.disk.read(manifest.layout().offset(2) + 64, &mut slot).unwrap();
    assert_eq!(slot, [0xcd; 64]);
    for (generation, bytes) in (0..).zip(NEW) {
        new.patch.home.disk.write(manifest.layout().offset(generation), bytes).unwrap();
    }
    assert!(matches!(new.save(NEVER), Ok(Attempt::Matched)));
    home.assert_holds(&NEW);
}
