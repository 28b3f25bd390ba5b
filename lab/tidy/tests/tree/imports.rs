//! Reads which modules of a crate use which. Code that only tests compile is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use syn::visit::{self, Visit};
use syn::{Attribute, ItemMod, ItemUse, UseTree};

/// The names that lead from the crate's root to a module or an item.
pub(crate) type Names = Vec<String>;

#[derive(Default)]
struct Crate {
    /// The module being read, and the folder that holds its children.
    here: Names,
    folder: PathBuf,
    modules: BTreeSet<Names>,
    /// What each name that a `use` brings into a module stands for, as it is written there.
    aliases: BTreeMap<(Names, String), Names>,
    /// Every path that a module mentions, as it is written.
    mentions: BTreeSet<(Names, Names)>,
}

/// That a module uses `item`, which `used` defines, whatever re-exports lie between them.
pub(crate) struct Use {
    pub(crate) user: Names,
    pub(crate) used: Names,
    pub(crate) item: String,
}

pub(crate) fn read(root_file: &Path) -> Vec<Use> {
    let mut read = Crate { folder: root_file.parent().unwrap().into(), ..Crate::default() };
    read.read_file(root_file);
    let defined = |(user, path): &(Names, Names)| {
        Some(Use { user: user.clone(), used: read.resolve(user, path)?, item: path.join("::") })
    };
    read.mentions.iter().filter_map(defined).collect()
}

impl Crate {
    fn read_file(&mut self, file: &Path) {
        let text = fs::read_to_string(file).unwrap_or_else(|error| panic!("{file:?}: {error}"));
        self.visit_file(&syn::parse_file(&text).unwrap());
    }

    /// The module that defines what `path` names. What another crate defines gives `None` or `from`.
    fn resolve(&self, from: &Names, path: &[String]) -> Option<Names> {
        let Some((name, rest)) = path.split_first() else { return Some(from.clone()) };
        let child = [from.as_slice(), std::slice::from_ref(name)].concat();
        match name.as_str() {
            "crate" => self.resolve(&Names::new(), rest),
            "self" => self.resolve(from, rest),
            "super" => self.resolve(&from.split_last()?.1.to_vec(), rest),
            // A module and a function may share a name, and the function lies in that module.
            _ if self.modules.contains(&child) => self.resolve(&child, rest),
            _ => match self.aliases.get(&(from.clone(), name.clone())) {
                Some(target) if target[0] == *name => None,
                Some(target) => self.resolve(from, &[target, rest].concat()),
                None => Some(from.clone()),
            },
        }
    }

    fn add_use(&mut self, mut path: Names, tree: &UseTree) {
        let (name, alias) = match tree {
            UseTree::Path(tree) => {
                path.push(tree.ident.to_string());
                return self.add_use(path, &tree.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.add_use(path.clone(), tree));
            }
            UseTree::Name(tree) => (tree.ident.to_string(), tree.ident.to_string()),
            UseTree::Rename(tree) => (tree.ident.to_string(), tree.rename.to_string()),
            UseTree::Glob(_) => ("self".into(), "*".into()),
        };
        let alias = if alias == "self" { path.last().unwrap().clone() } else { alias };
        path.push(name);
        self.aliases.insert((self.here.clone(), alias), path.clone());
        self.mentions.insert((self.here.clone(), path));
    }
}

impl Visit<'_> for Crate {
    fn visit_item_mod(&mut self, module: &ItemMod) {
        // Source that is borrowed by a path is read with the crate that owns it.
        if is_for_tests(&module.attrs) || module.attrs.iter().any(|it| it.path().is_ident("path")) {
            return;
        }
        let name = module.ident.to_string();
        self.folder.push(&name);
        self.here.push(name);
        self.modules.insert(self.here.clone());
        let file = self.folder.with_extension("rs");
        match module.content {
            Some(_) => visit::visit_item_mod(self, module),
            None if file.exists() => self.read_file(&file),
            None => self.read_file(&self.folder.join("mod.rs")),
        }
        self.folder.pop();
        self.here.pop();
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        if !is_for_tests(&item.attrs) {
            self.add_use(Names::new(), &item.tree);
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        // One name alone is a local variable, or has been imported.
        if path.segments.len() > 1 {
            let names = path.segments.iter().map(|it| it.ident.to_string()).collect();
            self.mentions.insert((self.here.clone(), names));
        }
        visit::visit_path(self, path);
    }

    /// `pub(in crate::a)` uses nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| {
        attribute.path().is_ident("cfg")
            && attribute.parse_args::<syn::Ident>().is_ok_and(|condition| condition == "test")
    })
}
