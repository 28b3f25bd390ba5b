//! A player's choice among a release's parts.

use std::collections::BTreeSet;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Which parts an install has, besides the files that are in none.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub enum Parts {
    /// Also those that later releases add.
    #[default]
    All,
    /// Those of these names. There may be none, and their order does not count.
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

impl PartialEq for Parts {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Only(ours), Self::Only(theirs)) => {
                BTreeSet::from_iter(ours) == BTreeSet::from_iter(theirs)
            }
            _ => matches!((self, other), (Self::All, Self::All)),
        }
    }
}

impl FromStr for Parts {
    type Err = &'static str;

    /// Reads `all`, or names with commas between them. Blank text, as from a setting that was lost, is
    /// refused, since a choice of no part deletes them all.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let names = text.split(',').map(str::trim).filter(|it| !it.is_empty());
        match text.trim() {
            "" => Err("give names, `all`, or `,` for none"),
            Self::ALL => Ok(Self::All),
            _ => Ok(Self::Only(names.map(String::from).collect())),
        }
    }
}

impl From<&str> for Parts {
    /// Text that does not [parse](Self::from_str) is taken for a name that no part has, so an update refuses it.
    fn from(text: &str) -> Self {
        text.parse().unwrap_or_else(|_| Self::Only(vec![text.into()]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_comma_chooses_no_part() {
        let is_none = |text| Parts::from(text) == Parts::Only(Vec::new());
        assert_eq!([",", "", " \r\n"].map(is_none), [true, false, false]);
    }
}
