//! Works out the values of the constants in a source file. Most are private, so a test cannot name them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{BinOp, Expr, ExprLit, Lit};

/// By name. A tuple's elements are `NAME.0`, `NAME.1` and so on.
#[derive(Default)]
pub(crate) struct Constants(pub(crate) BTreeMap<String, Expr>);

impl Constants {
    /// Leaves out what only tests compile.
    pub(crate) fn read(path: &Path) -> Self {
        let mut constants = Self::default();
        constants.visit_file(&syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap());
        constants
    }

    /// A duration is given in milliseconds. `None` if this is no plain arithmetic.
    pub(crate) fn value(&self, name: &str) -> Option<f64> {
        self.evaluate(self.0.get(name)?)
    }

    fn evaluate(&self, expression: &Expr) -> Option<f64> {
        match expression {
            Expr::Lit(ExprLit { lit: Lit::Int(number), .. }) => number.base10_parse().ok(),
            Expr::Lit(ExprLit { lit: Lit::Float(number), .. }) => number.base10_parse().ok(),
            Expr::Paren(inner) => self.evaluate(&inner.expr),
            Expr::Cast(inner) => self.evaluate(&inner.expr),
            Expr::MethodCall(call) if call.method == "unwrap" => self.evaluate(&call.receiver),
            Expr::Path(path) => {
                let name = path.path.segments.last()?.ident.to_string();
                self.value(&name).or_else(|| imported(&name))
            }
            Expr::Call(call) => {
                let Expr::Path(function) = &*call.func else { return None };
                let argument = || self.evaluate(call.args.first()?);
                match function.path.segments.last()?.ident.to_string().as_str() {
                    "from_secs" => Some(argument()? * 1e3),
                    "from_millis" | "new" => argument(),
                    "from_micros" => Some(argument()? / 1e3),
                    "size_of" => size_of_type(function.path.segments.last()?),
                    _ => None,
                }
            }
            Expr::Binary(binary) => {
                let (left, right) = (self.evaluate(&binary.left)?, self.evaluate(&binary.right)?);
                match binary.op {
                    BinOp::Add(_) => Some(left + right),
                    BinOp::Sub(_) => Some(left - right),
                    BinOp::Mul(_) => Some(left * right),
                    BinOp::Div(_) => Some((left / right).floor()),
                    BinOp::Shl(_) => Some(left * right.exp2()),
                    _ => None,
                }
            }
            _ => None,
        }
    }
}

/// A constant from another file, if all that have this name agree.
fn imported(name: &str) -> Option<f64> {
    if name == "CHUNK_LEN" {
        return Some(1024.0); // BLAKE3's
    }
    let mut files = crate::files("crates", "rs");
    files.retain(|it| fs::read_to_string(it).unwrap().contains(&format!("const {name}:")));
    let mut values = files.iter().filter_map(|it| Constants::read(it).value(name));
    values.next().filter(|first| values.all(|other| other == *first))
}

fn size_of_type(call: &syn::PathSegment) -> Option<f64> {
    let peer_id: syn::PathArguments =
        syn::PathArguments::AngleBracketed(syn::parse_quote!(::<PeerId>));
    (call.arguments == peer_id).then_some(size_of::<patchswarm_trust::PeerId>() as f64)
}

impl Constants {
    fn add(&mut self, name: &syn::Ident, expression: &Expr) {
        match expression {
            Expr::Tuple(syn::ExprTuple { elems, .. })
            | Expr::Array(syn::ExprArray { elems, .. }) => {
                let elements = elems.iter().cloned().enumerate();
                self.0.extend(elements.map(|(at, element)| (format!("{name}.{at}"), element)));
            }
            _ => _ = self.0.insert(name.to_string(), expression.clone()),
        }
    }
}

impl Visit<'_> for Constants {
    fn visit_item_const(&mut self, item: &syn::ItemConst) {
        self.add(&item.ident, &item.expr);
    }

    fn visit_impl_item_const(&mut self, item: &syn::ImplItemConst) {
        self.add(&item.ident, &item.expr);
    }

    fn visit_item_mod(&mut self, item: &syn::ItemMod) {
        if item.ident != "tests" {
            visit::visit_item_mod(self, item);
        }
    }
}
