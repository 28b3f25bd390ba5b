//! Reads the parts of a Markdown page that the tests look at.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, LinkType, Options, Parser, Tag, TagEnd};

#[derive(Default)]
pub(crate) struct Page {
    pub(crate) path: PathBuf,
    pub(crate) headings: Vec<String>,
    pub(crate) links: Vec<Link>,
    pub(crate) rows: Vec<Row>,
    /// Everything in code font, outside code blocks.
    pub(crate) code: Vec<String>,
}

pub(crate) struct Link {
    pub(crate) text: String,
    /// Empty if the link refers to a label that the page does not define.
    pub(crate) target: String,
    /// The `LABEL` of `[text][LABEL]`.
    pub(crate) label: String,
}

/// A row of a table, and the heading that it stands under.
pub(crate) struct Row {
    pub(crate) heading: String,
    pub(crate) cells: Vec<Cell>,
}

#[derive(Default)]
pub(crate) struct Cell {
    pub(crate) text: String,
    pub(crate) code: Vec<String>,
}

impl Page {
    pub(crate) fn read(path: &Path) -> Self {
        Self::parse(path, &fs::read_to_string(path).unwrap())
    }

    pub(crate) fn parse(path: &Path, source: &str) -> Self {
        let undefined = |link: pulldown_cmark::BrokenLink| {
            (link.link_type == LinkType::Reference).then(|| ("".into(), "".into()))
        };
        let events =
            Parser::new_with_broken_link_callback(source, Options::ENABLE_TABLES, Some(undefined));
        let mut page = Self { path: path.into(), ..Self::default() };
        let (mut cell, mut cells, mut open_links) = (Cell::default(), Vec::new(), Vec::new());
        for event in events {
            match event {
                Event::Start(Tag::Heading { .. } | Tag::TableCell) => cell = Cell::default(),
                Event::Start(Tag::Link { dest_url, id, .. } | Tag::Image { dest_url, id, .. }) => {
                    open_links.push((cell.text.len(), dest_url.to_string(), id.to_string()));
                }
                Event::Text(text) => cell.text += &text,
                Event::Code(code) => {
                    cell.text += &code;
                    cell.code.push(code.to_string());
                    page.code.push(code.to_string());
                }
                Event::End(TagEnd::Link | TagEnd::Image) => {
                    let (start, target, label) = open_links.pop().unwrap();
                    page.links.push(Link { text: cell.text[start..].into(), target, label });
                }
                Event::End(TagEnd::Heading(_)) => page.headings.push(cell.text.clone()),
                Event::End(TagEnd::TableCell) => cells.push(std::mem::take(&mut cell)),
                Event::End(TagEnd::TableRow | TagEnd::TableHead) => {
                    let heading = page.headings.last().cloned().unwrap_or_default();
                    page.rows.push(Row { heading, cells: std::mem::take(&mut cells) });
                }
                _ => {}
            }
        }
        page
    }

    /// The file that a link leads to, if it exists.
    pub(crate) fn resolve(&self, link: &Link) -> Option<PathBuf> {
        match link.target.split('#').next().unwrap() {
            "" if link.target.is_empty() => None,
            "" => Some(self.path.clone()),
            file => self.path.parent()?.join(file).canonicalize().ok(),
        }
    }

    /// The headings' anchors, as GitHub makes them.
    pub(crate) fn anchors(&self) -> Vec<String> {
        let mut anchors = Vec::new();
        for heading in &self.headings {
            let mut plain = heading.to_lowercase().replace(' ', "-");
            plain.retain(|c| c.is_alphanumeric() || "-_".contains(c));
            let numbered = (1..).map(|number| format!("{plain}-{number}"));
            let free = [plain.clone()].into_iter().chain(numbered).find(|it| !anchors.contains(it));
            anchors.extend(free);
        }
        anchors
    }
}
