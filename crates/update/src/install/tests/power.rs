//! A model of what a power cut leaves: a file's contents as of its last sync, and a folder's names
//! as of that folder's last sync. Either kind of loss may also come alone.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::{Node, Tree, read_at};
use crate::install::disk::Change;

/// A file system, by inode.
#[derive(Default)]
pub(super) struct Image {
    files: BTreeMap<u64, Node>,
    folders: BTreeMap<u64, Vec<(String, Name)>>,
    /// Held open, so that no inode's number is used again.
    held: BTreeMap<u64, File>,
}

#[derive(Clone)]
enum Name {
    File(u64),
    Folder(u64),
    Link(String),
}

impl Image {
    /// For a gate to call.
    pub(super) fn follow(&mut self, change: Change, path: &Path) {
        match change {
            // A link is synced with its folder.
            Change::Sync if !path.is_symlink() => self.sync(path),
            // A sync of the whole file system counts for nothing, as on FUSE.
            _ => {}
        }
    }

    /// The peer saves its download durably, and not through the gate.
    pub(super) fn follow_with_download(&mut self, change: Change, path: &Path, download: &Path) {
        self.follow(change, path);
        if change != Change::Write && download.join("objects").exists() {
            self.sync_all(&download.join("objects"));
            self.sync(download);
        }
    }

    fn sync(&mut self, path: &Path) {
        let inode = self.hold(path);
        if path.is_dir() {
            let children = fs::read_dir(path).unwrap().flatten();
            let names = children
                .map(|it| (it.file_name().display().to_string(), self.name(&it.path())))
                .collect();
            self.folders.insert(inode, names);
        } else {
            self.files.insert(inode, contents(&self.held[&inode]));
        }
    }

    pub(super) fn sync_all(&mut self, path: &Path) {
        if !path.is_symlink() {
            self.sync(path);
            fs::read_dir(path)
                .into_iter()
                .flatten()
                .flatten()
                .for_each(|it| self.sync_all(&it.path()));
        }
    }

    /// What a cut leaves of `root`, the updater's own folder included. The first is a plain kill.
    pub(super) fn cuts(&mut self, root: &Path) -> Vec<Tree> {
        let synced = (self.files.clone(), self.folders.clone());
        self.sync_all(root);
        // A name that was synced may lead to a file that has since been deleted.
        for (&inode, file) in self.held.iter().filter(|(_, it)| it.metadata().unwrap().is_file()) {
            self.files.insert(inode, contents(file));
        }
        let mut cuts = Vec::new();
        for (files, folders) in
            [&self.files, &synced.0].map(|it| [(it, &self.folders), (it, &synced.1)]).concat()
        {
            let (mut tree, mut unread) =
                (Tree::new(), vec![(String::new(), root.metadata().unwrap().ino())]);
            while let Some((prefix, folder)) = unread.pop() {
                for (name, what) in folders.get(&folder).into_iter().flatten() {
                    let node = match what {
                        Name::Folder(inode) => {
                            unread.push((format!("{prefix}{name}/"), *inode));
                            Node::Folder
                        }
                        Name::Link(target) => Node::Link(target.clone()),
                        Name::File(inode) => {
                            files.get(inode).cloned().unwrap_or(Node::File(Vec::new()))
                        }
                    };
                    tree.insert(format!("{prefix}{name}"), node);
                }
            }
            cuts.push(tree);
        }
        cuts
    }

    fn name(&mut self, path: &Path) -> Name {
        match fs::read_link(path) {
            Ok(target) => Name::Link(target.display().to_string()),
            Err(_) if path.is_dir() => Name::Folder(self.hold(path)),
            Err(_) => Name::File(self.hold(path)),
        }
    }

    fn hold(&mut self, path: &Path) -> u64 {
        let inode = path.metadata().unwrap().ino();
        self.held.entry(inode).or_insert_with(|| File::open(path).unwrap());
        inode
    }
}

fn contents(file: &File) -> Node {
    let found = file.metadata().unwrap();
    let mut bytes = vec![0; found.len() as usize];
    read_at(file, 0, &mut bytes).unwrap();
    if found.mode() & 0o100 == 0 { Node::File(bytes) } else { Node::Program(bytes) }
}
