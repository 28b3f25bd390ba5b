//! A player's choice among a release's parts.

use serde::{Deserialize, Serialize};

/// Which parts an install has, besides the files that are in none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parts {
    /// Also those that later releases add.
    #[default]
    All,
    /// Those of these names. There may be none.
    Only(Vec<String>),
}

impl Parts {
    /// Stands for [`Self::All`], and so is no part's name.
    pub(crate) const ALL: &str = "all";

    pub(crate) fn names(&self) -> &[String] {
        match self {
            Self::All => &[],
            Self::Only(names) => names,
        }
    }
}

impl From<&str> for Parts {
    /// Reads `all`, or names with commas between them.
    fn from(text: &str) -> Self {
        let names = text.split(',').map(str::trim).filter(|it| !it.is_empty());
        match text.trim() {
            Self::ALL => Self::All,
            _ => Self::Only(names.map(String::from).collect()),
        }
    }
}
