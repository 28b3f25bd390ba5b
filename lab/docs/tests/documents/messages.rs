//! docs/spec/messages.md has every message, with the number, lane and fields that the code gives it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use patchswarm_protocol::wire::{CloseReason, Message, Request};
use patchswarm_trust::{Change, Disclosed, NonceStep, Review, Scope};
use serde_reflection::{ContainerFormat, Format, Named, Registry, Tracer, VariantFormat};

use crate::markdown::{Cell, Page};
use crate::{assert_none, root};

/// What serde says of every type on the wire, and one sample of each message.
fn trace() -> (Registry, Vec<Message>) {
    let mut tracer = Tracer::new(Default::default());
    // The tracer tries every variant only of an enum that it is given by itself.
    tracer.trace_simple_type::<CloseReason>().unwrap();
    tracer.trace_simple_type::<patchswarm_trust::Grant>().unwrap();
    tracer.trace_simple_type::<SocketAddr>().unwrap();
    tracer.trace_simple_type::<NonceStep>().unwrap();
    tracer.trace_simple_type::<Change>().unwrap();
    tracer.trace_simple_type::<Disclosed>().unwrap();
    tracer.trace_simple_type::<Scope>().unwrap();
    tracer.trace_simple_type::<Review>().unwrap();
    let (_, samples) = tracer.trace_simple_type::<Message>().unwrap();
    (tracer.registry().expect("a new enum must be added above"), samples)
}

/// Spells out the code's types in the page's notation.
struct Speller<'a> {
    registry: &'a Registry,
    /// The named types that have come up.
    used: BTreeSet<String>,
}

impl Speller<'_> {
    fn format(&mut self, format: &Format) -> String {
        match format {
            Format::TypeName(name) => {
                self.used.insert(name.clone());
                name.clone()
            }
            Format::U8 => "u8".into(),
            Format::Bool => "bool".into(),
            Format::U16 => "var16".into(),
            Format::U32 => "var32".into(),
            Format::U64 => "var64".into(),
            Format::Bytes => "bytes".into(),
            Format::Str => "string".into(),
            Format::Option(inner) => format!("option<{}>", self.format(inner)),
            Format::Seq(inner) => format!("list<{}>", self.format(inner)),
            Format::Tuple(parts) if parts.is_empty() => "counted".into(),
            Format::Tuple(parts) if parts.len() == 1 => self.format(&parts[0]),
            Format::Tuple(parts) => format!("({})", self.unnamed(parts).join(", ")),
            _ => byte_count(format).map_or(format!("{format:?}"), |len| format!("byte[{len}]")),
        }
    }

    fn unnamed(&mut self, formats: &[Format]) -> Vec<String> {
        formats.iter().map(|format| self.format(format)).collect()
    }

    fn named(&mut self, fields: &[Named<Format>]) -> Vec<String> {
        fields.iter().map(|it| format!("{}: {}", it.name, self.format(&it.value))).collect()
    }

    fn variant(&mut self, variant: &VariantFormat) -> Vec<String> {
        match variant {
            VariantFormat::NewType(format) => vec![self.format(format)],
            VariantFormat::Tuple(formats) => self.unnamed(formats),
            VariantFormat::Struct(fields) => self.named(fields),
            _ => Vec::new(),
        }
    }

    /// A struct's fields, or an enum's alternatives.
    fn definition(&mut self, name: &str) -> Vec<String> {
        match &self.registry[name] {
            ContainerFormat::Struct(fields) => self.named(fields),
            ContainerFormat::Enum(variants) => {
                let spell = |(number, it): (_, &Named<_>)| match self.variant(&it.value) {
                    fields if fields.is_empty() => format!("{number} {}", it.name),
                    fields => format!("{number} {}({})", it.name, fields.join(", ")),
                };
                variants.iter().map(spell).collect()
            }
            ContainerFormat::NewTypeStruct(inner) => vec![self.format(inner)],
            other => vec![format!("{other:?}")],
        }
    }
}

fn byte_count(format: &Format) -> Option<usize> {
    match format {
        Format::U8 => Some(1),
        Format::TupleArray { content, size } => Some(byte_count(content)? * size),
        _ => None,
    }
}

/// The page may name a field that the code does not.
fn is_same(written: &[String], coded: &[String]) -> bool {
    let fits = |(written, coded): (&String, &String)| {
        written == coded || written.split_once(": ").is_some_and(|(_, format)| format == coded)
    };
    written.len() == coded.len() && written.iter().zip(coded).all(fits)
}

fn differences(page: &Page) -> Vec<String> {
    let (registry, samples) = trace();
    let ContainerFormat::Enum(variants) = &registry["Message"] else { unreachable!() };
    let (types, messages): (Vec<_>, Vec<_>) = (page.rows.iter())
        .filter(|row| !row.cells[0].code.is_empty())
        .partition(|row| row.heading == "Types");
    let types: BTreeMap<&String, &Cell> =
        types.iter().map(|row| (&row.cells[0].text, &row.cells[1])).collect();
    let mut rows: BTreeMap<&String, &[Cell]> =
        messages.iter().map(|row| (&row.cells[0].text, &row.cells[1..])).collect();

    let (mut speller, mut problems) = (Speller { registry: &registry, used: [].into() }, vec![]);
    for ((number, Named { name, value }), sample) in variants.iter().zip(samples) {
        let Some([lane, fields, rules]) = rows.remove(&format!("{number} {name}")) else {
            problems.push(format!("`{number} {name}` needs a row with its lane, fields and rules"));
            continue;
        };
        let coded_lane = format!("{:?}", sample.lane()).to_lowercase();
        if lane.text != coded_lane {
            problems.push(format!("message {name} has the lane {coded_lane}"));
        }
        if rules.text.is_empty() {
            problems.push(format!("message {name} needs its rules"));
        }
        // A struct that the page does not define is spelled out in its message's row.
        let coded = match value {
            VariantFormat::NewType(inner) if matches!(&**inner, Format::TypeName(it) if !types.contains_key(it)) =>
            {
                let Format::TypeName(inner) = &**inner else { unreachable!() };
                speller.definition(inner)
            }
            _ => speller.variant(value),
        };
        if !is_same(&fields.code, &coded) {
            problems.push(format!("message {name} has the fields {coded:?}"));
        }
    }
    problems.extend(rows.keys().map(|name| format!("the code has no message {name}")));

    let mut checked = BTreeSet::new();
    while let Some(name) = speller.used.difference(&checked).next().cloned() {
        let coded = speller.definition(&name);
        if types.get(&name).is_none_or(|written| written.code != coded) {
            problems.push(format!("type {name} is {coded:?}"));
        }
        checked.insert(name);
    }
    let unused = types.keys().filter(|&&name| !checked.contains(name));
    problems.into_iter().chain(unused.map(|name| format!("no message uses type {name}"))).collect()
}

fn source() -> String {
    std::fs::read_to_string(root().join("docs/spec/messages.md")).unwrap()
}

#[test]
fn every_message_is_as_specified() {
    assert_none(&differences(&Page::parse(root(), &source())));
}

#[test]
fn a_wrong_number_lane_field_or_name_is_found() {
    for (right, wrong) in [
        ("`1 Ticket`", "`99 Ticket`"),
        ("| evidence |", "| control |"),
        ("`wall_ms: var64`", "`wall_ms: var32`"),
        ("`anchor: byte[16]`", "`anchor: byte[32]`"),
        ("`3 Banned`", "`5 Banned`"),
        ("`11 Cancel`", "`11 Revoke`"),
    ] {
        let page = Page::parse(root(), &source().replacen(right, wrong, 1));
        assert_ne!(differences(&page), differences(&Page::parse(root(), &source())), "{wrong}");
    }
}

#[test]
fn the_example_is_a_real_frame() {
    let frame = Message::Request(Request { generation: 300, blocks: 4, gaps: vec![] }).encode();
    let bytes: Vec<_> = frame.iter().map(|byte| format!("{byte:02x}")).collect();
    assert!(source().contains(&format!("`{}`", bytes.join(" "))), "the frame is {bytes:?}");
}
