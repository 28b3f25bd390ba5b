//! A build pipeline that calls the library, with no origin running.

use std::fs;
use std::path::Path;

use patchswarm_runtime::{Code, load_manifest};
use patchswarm_studio::change::Outcome;
use patchswarm_studio::{
    LaunchOptions, PromoteOptions, RecipeOptions, ReleaseOptions, Released, Selection, promote,
    release, withdraw,
};

fn make(folder: &Path, version: &str, keys: Option<&str>) -> Released {
    let build = folder.join("build");
    fs::create_dir_all(&build).unwrap();
    fs::write(build.join("data.pak"), [7; 50_000]).unwrap();
    fs::write(build.join("version"), version).unwrap();
    let launch = LaunchOptions::new(vec!["127.0.0.1:1".into()], folder.join(version));
    let options = ReleaseOptions {
        recipe: RecipeOptions { build, version: Some(version.into()), ..RecipeOptions::default() },
        launch: LaunchOptions { keys: keys.map(|it| folder.join(it)), ..launch },
        product: "sky".into(),
        base: keys.map(|it| folder.join(it)),
    };
    release(&options, &|_, _, _| {}).unwrap()
}

#[test]
fn a_pipeline_releases_promotes_and_withdraws_and_is_told_what_is_pending() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut pins) = (folder.path(), Vec::new());
    let (channel, publisher_key) =
        (folder.join("www/live.channel"), folder.join("1.0/publisher.key"));
    let promotion = |version: &str| PromoteOptions {
        manifest: folder.join(version).join("public/release.manifest"),
        channel: channel.clone(),
        publisher_key: publisher_key.clone(),
        copy: true,
        ..PromoteOptions::default()
    };
    for (version, keys) in [("1.0", None), ("1.1", Some("1.0"))] {
        let made = make(folder, version, keys).summary;
        let promoted = promote(&promotion(version)).unwrap();
        assert!(promoted.failure.is_none() && promoted.pending[0].outcome == Outcome::NoAnswer);
        assert_eq!(load_manifest(&channel, made.publisher).unwrap().id(), made.patch);
        pins.push(made.publisher);
    }
    assert_eq!(pins[0], pins[1]);

    let (manifest, release) = (channel.clone(), Some("1.1".into()));
    let selection = Selection {
        manifest,
        publisher_key: publisher_key.clone(),
        release,
        ..Selection::default()
    };
    let report = withdraw(&selection, "crashes").unwrap();
    assert_eq!(report.announcement.failure.unwrap().code(), Code::Network);
    assert!(report.written.files.contains(&channel));
    assert_eq!(promote(&promotion("1.1")).unwrap_err().code(), Code::Withdrawn);
    assert_eq!(promote(&promotion("1.0")).unwrap().release.index().version, "1.0");
}
